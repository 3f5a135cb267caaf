package workload

import (
	"time"
	"unsafe"

	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

// noRoute is the Request.Route of a request without a route counter.
const noRoute = -1

// RequestKey determines a request of a run.
type RequestKey struct {
	Number RequestNumber
	// ArrivalTime is the scheduled arrival. It affects only the transaction IDs.
	ArrivalTime UnixMilli
	// Arrival is that time since the start of the streams. It affects only departures, and the holds of a stream with a HoldDeadline.
	Arrival time.Duration
	// Assignments is set for the end of a checkout, and for a refund and its order.
	Assignments Assignments
}

// Request is the content of one request in numbers. The stream's kind determines which fields apply.
type Request struct {
	Stream *Stream
	RequestKey
	// ID is set unless the request is a read. OrderID is the purchase that a refund reverses.
	ID, OrderID TransactionID
	// IsDuplicated is true if a second copy is to follow after DuplicateDelay.
	IsDuplicated   bool
	DuplicateDelay time.Duration

	Legs []Leg
	// Wallet is the source of a transfer, and DestinationWallet receives it.
	Wallet, DestinationWallet int64
	Route                     int64
	Amount                    int64
	ListSteps                 []ListStep
	Checkout                  Checkout
}

// Leg is a number of seats in one stock row or, with a Journey, on that row's train.
type Leg struct {
	Row, SeatCount int64
	Journey
	// hasFare is true if the leg also takes its seats from a fare.
	hasFare bool
}

// ListStep reads a list, and appends Element to it unless that is empty.
type ListStep struct{ Key, Element string }

// IsInteractive reports whether the request reads inside its transaction.
func (r *Request) IsInteractive() bool {
	return r.Stream.Kind == KindListAppend || r.Stream.Mode != rail.ModeDelta
}

// GetInflow returns the seats and money that enter the store if the request commits. Held seats
// are in no row, so they leave with the hold and enter with its end.
func (r *Request) GetInflow() (seatCount, money int64) {
	switch kind := r.Stream.Kind; {
	case kind == KindTopUp:
		return 0, r.Amount
	case kind == KindRestock, r.IsHoldEnd():
		return r.CountSeats(), 0
	case kind == KindCheckout:
		return -r.CountSeats(), 0
	default:
		return 0, 0
	}
}

// CountSeats returns the rail.Order.GetInventoryCount of the legs.
func (r *Request) CountSeats() (seatCount int64) {
	for _, leg := range r.Legs {
		if seatCount += leg.SeatCount * max(int64(leg.ToStop-leg.FromStop), 1); leg.hasFare {
			seatCount += leg.SeatCount
		}
	}
	return seatCount
}

// Builder converts requests to keys and operations in reused memory. Each call invalidates the
// results of the previous one.
type Builder struct {
	workload *Workload
	layout   *Layout
	rail     rail.Builder
	order    rail.Order
	seatLegs [maxSeatLegCount]rail.SeatLeg
	ids      []byte
	keys     []string
}

// NewBuilder returns a builder for the requests of the plan.
func (p *Plan) NewBuilder() *Builder { return &Builder{workload: p.Workload, layout: p.Layout} }

// BuildTransaction returns the ID of a request that is not a read, and its operations in ModeDelta.
// A list_append has none, because they depend on what it reads.
func (b *Builder) BuildTransaction(request *Request) (transactionID string, operations []kv.Operation) {
	order := b.buildOrder(request)
	transactionID = b.formatID(request.ID)
	switch request.Stream.Kind {
	case KindPurchase, KindSeatPurchase:
		operations = b.rail.BuildPurchase(transactionID, order, b.layout.OrderBytes)
	case KindCheckout:
		operations = b.buildCheckout(request, transactionID)
	case KindRefund:
		operations = b.rail.BuildRefund(b.formatID(request.OrderID), order, 0)
	case KindTopUp:
		operations = b.rail.BuildTopUp(order.WalletKey, request.Amount)
	case KindTransfer:
		operations = b.rail.BuildTransfer(order.WalletKey, b.rail.FormatWalletKey(int(request.DestinationWallet)), request.Amount)
	case KindRestock:
		operations = b.rail.BuildRestock(order.Legs)
	case KindListAppend, KindAvailability, KindStrictRead, KindAudit, KindWatch:
	}
	if request.CreatesOrder() {
		b.randomizePadding(operations, request.Number)
	}
	return transactionID, operations
}

// BuildReadKeys returns the keys of an availability or strict_read request.
func (b *Builder) BuildReadKeys(request *Request) []string {
	b.rail.Reset()
	b.keys = b.keys[:0]
	for _, leg := range request.Legs {
		if request.HasAssignedSeats() {
			b.addSeatKeys(&leg, request.Stream.Kind)
		} else {
			b.keys = append(b.keys, b.layout.formatStockKey(&b.rail, leg.Row))
		}
	}
	if request.Stream.Kind == KindStrictRead {
		b.keys = append(b.keys, b.rail.FormatWalletKey(int(request.Wallet)))
		if request.Route != noRoute {
			b.keys = append(b.keys, b.rail.FormatRouteKey(int(request.Route)))
		}
	}
	return b.keys
}

func (b *Builder) buildOrder(request *Request) *rail.Order {
	b.rail.Reset()
	b.ids = b.ids[:0]
	b.order = rail.Order{WalletKey: b.rail.FormatWalletKey(int(request.Wallet)), Amount: request.Amount, Legs: b.order.Legs[:0]}
	if request.Route != noRoute {
		b.order.RouteKey = b.rail.FormatRouteKey(int(request.Route))
	}
	if request.HasAssignedSeats() {
		b.order.SeatLegs = b.seatLegs[:len(request.Legs)]
		for index := range request.Legs {
			b.buildSeatLeg(&b.seatLegs[index], request, index)
		}
		return &b.order
	}
	for _, leg := range request.Legs {
		b.order.Legs = append(b.order.Legs, rail.Leg{StockKey: b.layout.formatStockKey(&b.rail, leg.Row), SeatCount: leg.SeatCount})
	}
	return &b.order
}

func (b *Builder) formatID(id TransactionID) string {
	b.ids = id.Append(b.ids)
	return unsafe.String(&b.ids[len(b.ids)-idLength], idLength)
}
