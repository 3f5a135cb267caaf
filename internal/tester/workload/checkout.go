package workload

import (
	"cmp"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/kv"
)

// HoldEnd is how the buyer of a checkout ends its hold.
type HoldEnd uint8

// The ends of a hold.
const (
	EndByExpiry HoldEnd = iota
	EndByConfirmation
	EndByRelease
)

// Checkout is the part of a Request that only KindCheckout has.
type Checkout struct {
	// Request.ID is HoldID, and after BeginHoldEnd it is EndID.
	HoldID, EndID TransactionID
	End           HoldEnd
	// PaymentDelay passes between the answer to the hold and its confirmation or release.
	PaymentDelay time.Duration
}

// BeginHoldEnd turns the hold of a checkout into its confirmation or release.
func (r *Request) BeginHoldEnd() { r.ID = r.Checkout.EndID }

// IsHoldEnd reports whether BeginHoldEnd has been called.
func (r *Request) IsHoldEnd() bool { return r.Stream.Kind == KindCheckout && r.ID == r.Checkout.EndID }

// GetHoldTimeout returns the timeout of a hold that arrives at that time since the start of the streams.
func (s *Stream) GetHoldTimeout(arrival time.Duration) time.Duration {
	if s.HoldDeadline == 0 {
		return s.HoldTimeout
	}
	return max(s.HoldDeadline-arrival, kv.MinHoldTimeout).Truncate(time.Millisecond)
}

// CreatesOrder reports whether the request stores an order, with its ID, if it commits.
func (r *Request) CreatesOrder() bool {
	return r.Stream.Kind.isPurchase() || r.IsHoldEnd() && r.Checkout.End == EndByConfirmation
}

// drawCheckout follows drawID, which selects the first variant because the stream has no constraint on shards.
func (g *Generator) drawCheckout() {
	checkout := &g.request.Checkout
	checkout.PaymentDelay = time.Duration(g.random.Int64N(int64(g.stream.PaymentDelay) + 1))
	endTime := g.request.ArrivalTime + UnixMilli(checkout.PaymentDelay.Milliseconds())
	checkout.HoldID, checkout.EndID = g.request.ID, g.plan.newID(endTime, g.run, g.request.Number, 1)
	switch {
	case g.stream.HoldDeadline != 0:
	case g.random.Float64() < g.stream.ConfirmFraction:
		checkout.End = EndByConfirmation
	case g.random.IntN(2) == 0:
		checkout.End = EndByRelease
	}
}

// BuildHold returns the operations of the hold of a checkout, even after BeginHoldEnd. After AssignSeats they are resolved.
func (b *Builder) BuildHold(request *Request) []kv.Operation {
	b.buildOrder(request)
	return b.buildHold(request)
}

// cartValue is the row of a hold of assigned seats, which only its confirmation keeps.
var cartValue = []byte("cart")

func (b *Builder) buildHold(request *Request) []kv.Operation {
	timeout := request.Stream.GetHoldTimeout(request.Arrival)
	if !request.HasAssignedSeats() {
		return b.rail.BuildOrderHold(&b.order, timeout)
	}
	return b.rail.BuildOrderHold(&b.order, timeout, kv.PutHeld(b.rail.FormatCartKey(b.formatID(request.Checkout.HoldID)), cartValue))
}

func (b *Builder) buildCheckout(request *Request, transactionID string) []kv.Operation {
	switch {
	case !request.IsHoldEnd():
		return b.buildHold(request)
	case request.Checkout.End == EndByConfirmation:
		return b.rail.BuildConfirmation(transactionID, b.formatID(request.Checkout.HoldID), &b.order, b.layout.OrderBytes)
	default:
		return b.rail.BuildRelease(b.formatID(request.Checkout.HoldID))
	}
}

func (s *Stream) validateCheckout() error {
	if s.Kind == KindCheckout && s.ShardCount != 0 {
		return fmt.Errorf("shards is %d, but kind %s has several transactions", s.ShardCount, s.Kind)
	}
	if legCount := s.Legs.getMax(); s.Kind == KindCheckout && legCount > kv.MaxHoldAdditionCount {
		return fmt.Errorf("legs allows %d legs, but a hold has at most %d", legCount, kv.MaxHoldAdditionCount)
	}
	if s.HoldDeadline != 0 {
		if err := checkRange("hold_deadline", s.HoldDeadline, s.GetEnd()+kv.MinHoldTimeout, maxDuration); err != nil {
			return err
		}
	}
	return cmp.Or(
		checkRange("hold_timeout", s.HoldTimeout, kv.MinHoldTimeout, maxDuration),
		checkRange("payment_delay", s.PaymentDelay, 0, maxDuration),
		checkRange("confirm_fraction", s.ConfirmFraction, 0, 1),
	)
}

// GetCallsPerRequest returns the mean number of calls that one arrival causes, if its hold commits.
func (s *Stream) GetCallsPerRequest() float64 {
	if s.Kind != KindCheckout || s.HoldDeadline != 0 {
		return 1
	}
	return 1 + (1+s.ConfirmFraction)/2
}
