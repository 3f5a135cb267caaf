package rail

import (
	"time"
	"unsafe"

	"github.com/puckett-rail/puckett/kv"
)

// Builder builds keys and the operations of transactions in reused memory, for callers of the
// asynchronous client API. Its results are valid until Reset. It does not validate its arguments;
// Service does. The zero value is ready to use.
type Builder struct {
	buffer     []byte
	operations []kv.Operation
}

// Reset invalidates every earlier result and reuses its memory.
func (b *Builder) Reset() { b.buffer, b.operations = b.buffer[:0], b.operations[:0] }

// takeAppendedBytes replaces b.buffer with extended, and returns the bytes that were appended.
func (b *Builder) takeAppendedBytes(extended []byte) []byte {
	appended := extended[len(b.buffer):len(extended):len(extended)]
	b.buffer = extended
	return appended
}

func (b *Builder) takeAppendedString(extended []byte) string {
	appended := b.takeAppendedBytes(extended)
	return unsafe.String(unsafe.SliceData(appended), len(appended))
}

// FormatStockKey is the function FormatStockKey without an allocation.
func (b *Builder) FormatStockKey(train, row int) string {
	return b.takeAppendedString(appendStockKey(b.buffer, train, row))
}

// FormatCoachKey is the function FormatCoachKey without an allocation.
func (b *Builder) FormatCoachKey(train, departure, coach int) string {
	return b.takeAppendedString(appendNumberedKey(appendDeparturePrefix(b.buffer, CoachPrefix, train, departure), "", coach))
}

// AppendCoachKeys appends the keys of the first coachCount coaches of a departure to keys.
func (b *Builder) AppendCoachKeys(keys []string, train, departure, coachCount int) []string {
	prefix := b.takeAppendedString(appendDeparturePrefix(b.buffer, CoachPrefix, train, departure))
	for coach := range coachCount {
		keys = append(keys, b.takeAppendedString(appendNumberedKey(b.buffer, prefix, coach)))
	}
	return keys
}

// FormatFareKey is the function FormatFareKey without an allocation.
func (b *Builder) FormatFareKey(train, departure, tier int) string {
	return b.takeAppendedString(appendNumberedKey(appendDeparturePrefix(b.buffer, FarePrefix, train, departure), "", tier))
}

// FormatCartKey is the function FormatCartKey without an allocation.
func (b *Builder) FormatCartKey(holdID string) string { return b.formatTaggedKey(CartPrefix, holdID) }

// FormatWalletKey is the function FormatWalletKey without an allocation.
func (b *Builder) FormatWalletKey(wallet int) string {
	return b.takeAppendedString(appendNumberedKey(b.buffer, WalletPrefix, wallet))
}

// FormatRouteKey is the function FormatRouteKey without an allocation.
func (b *Builder) FormatRouteKey(route int) string {
	return b.takeAppendedString(appendNumberedKey(b.buffer, RoutePrefix, route))
}

func (b *Builder) formatTaggedKey(prefix, tag string) string {
	return b.takeAppendedString(appendTaggedKey(b.buffer, prefix, tag))
}

func (b *Builder) addOperations(operations ...kv.Operation) {
	b.operations = append(b.operations, operations...)
}

// addLegs adds sign times each leg's SeatCount to its stock row.
func (b *Builder) addLegs(legs []Leg, sign int64) {
	for _, leg := range legs {
		b.addOperations(kv.Add(leg.StockKey, sign*leg.SeatCount))
	}
}

func (b *Builder) addRoute(order *Order, sign int64) {
	switch {
	case order.RouteKey == "":
	case len(order.Legs) > 0:
		b.addOperations(kv.Add(order.RouteKey, sign*order.Legs[0].SeatCount))
	default:
		b.addOperations(kv.Add(order.RouteKey, sign*int64(order.SeatLegs[0].SeatCount)))
	}
}

// getOperations returns the operations from index start on.
func (b *Builder) getOperations(start int) []kv.Operation {
	return b.operations[start:len(b.operations):len(b.operations)]
}

// BuildPurchase takes the seats of each leg, debits the wallet, stores the order padded to
// orderBytes, and adds to the route counter. The order needs no absence check, because
// transactionID commits at most once.
func (b *Builder) BuildPurchase(transactionID string, order *Order, orderBytes int) []kv.Operation {
	start := len(b.operations)
	b.addLegs(order.Legs, -1)
	b.addClaims(order.SeatLegs)
	b.addPayment(transactionID, order, orderBytes, !order.IsAssigned())
	return b.getOperations(start)
}

// BuildHold decrements each leg's stock until timeout.
func (b *Builder) BuildHold(legs []Leg, timeout time.Duration) []kv.Operation {
	return b.BuildOrderHold(&Order{Legs: legs}, timeout)
}

// BuildOrderHold takes the seats of all legs of order until timeout. The transaction ends with extraOperations.
func (b *Builder) BuildOrderHold(order *Order, timeout time.Duration, extraOperations ...kv.Operation) []kv.Operation {
	start := len(b.operations)
	b.addLegs(order.Legs, -1)
	b.addClaims(order.SeatLegs)
	b.addOperations(kv.Hold(timeout))
	b.addOperations(extraOperations...)
	return b.getOperations(start)
}

// BuildConfirmation confirms a hold on the legs of an assigned order, with the rest of a purchase.
func (b *Builder) BuildConfirmation(transactionID, holdID string, order *Order, orderBytes int) []kv.Operation {
	start := len(b.operations)
	b.addOperations(kv.ConfirmHold(holdID))
	b.addPayment(transactionID, order, orderBytes, false)
	return b.getOperations(start)
}

// BuildRelease returns the seats of a hold.
func (b *Builder) BuildRelease(holdID string) []kv.Operation {
	start := len(b.operations)
	b.addOperations(kv.ReleaseHold(holdID))
	return b.getOperations(start)
}

// addPayment adds the operations of a purchase besides those on stock.
func (b *Builder) addPayment(transactionID string, order *Order, orderBytes int, storesSelections bool) {
	put := kv.Put(b.formatTaggedKey(OrderPrefix, transactionID), b.takeAppendedBytes(appendOrder(b.buffer, order, orderBytes)))
	put.StoresSelections = storesSelections
	b.addOperations(kv.Add(order.WalletKey, -order.Amount), put)
	b.addRoute(order, 1)
}

// BuildRefund cancels an assigned order: it returns the seats, and the amount less refundedAmount, which
// partial refunds have already returned. A second cancellation is rejected with kv.FailureRowExists.
func (b *Builder) BuildRefund(orderID string, order *Order, refundedAmount int64) []kv.Operation {
	start := len(b.operations)
	cancellationKey, seatCount := b.formatTaggedKey(CancellationPrefix, orderID), order.GetInventoryCount()
	b.addOperations(kv.CheckAbsent(cancellationKey), kv.PutCounter(cancellationKey, seatCount, seatCount, seatCount))
	b.BuildPartialRefund(orderID, order, order.Amount-refundedAmount)
	b.addLegs(order.Legs, 1)
	b.addReleases(order.SeatLegs)
	b.addRoute(order, -1)
	return b.getOperations(start)
}

// BuildPartialRefund returns amount to the order's wallet. It is rejected with
// kv.FailureAboveMaximum if the order's refunds would exceed its amount.
func (b *Builder) BuildPartialRefund(orderID string, order *Order, amount int64) []kv.Operation {
	start := len(b.operations)
	b.addOperations(
		kv.CheckExists(b.formatTaggedKey(OrderPrefix, orderID)),
		kv.AddOrCreate(b.formatTaggedKey(RefundPrefix, orderID), amount, 0, order.Amount),
		kv.Add(order.WalletKey, amount),
	)
	return b.getOperations(start)
}

// BuildTopUp credits an existing wallet.
func (b *Builder) BuildTopUp(walletKey string, amount int64) []kv.Operation {
	start := len(b.operations)
	b.addOperations(kv.Add(walletKey, amount))
	return b.getOperations(start)
}

// BuildTransfer moves amount between two existing wallets.
func (b *Builder) BuildTransfer(sourceKey, destinationKey string, amount int64) []kv.Operation {
	start := len(b.operations)
	b.addOperations(kv.Add(sourceKey, -amount), kv.Add(destinationKey, amount))
	return b.getOperations(start)
}

// BuildRestock adds seats to existing stock rows.
func (b *Builder) BuildRestock(legs []Leg) []kv.Operation {
	start := len(b.operations)
	b.addLegs(legs, 1)
	return b.getOperations(start)
}
