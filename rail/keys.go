// Package rail implements ticketing on top of package client: purchases, holds, refunds, top-ups,
// transfers, restocking and availability.
//
// Stock rows, fares, wallets and route totals are counters, and a coach is a row of bits. An order is an immutable bytes row on the
// shard of its transaction ID. Two sums change only through TopUp and Restock:
//
//	money = wallet balances + order amounts - refund counters
//	seats = stock rows + fares + clear bits of coaches + inventory of active holds and orders - cancellation counters
package rail

import "strconv"

// The key prefixes. Any text without whitespace may follow the first five, as in "w/alice".
// They are short because every purchase logs and replicates its keys.
const (
	StockPrefix  = "s/"
	WalletPrefix = "w/"
	RoutePrefix  = "r/"
	CoachPrefix  = "c/"
	FarePrefix   = "f/"
	// OrderPrefix starts the key of an encoded Order.
	OrderPrefix = "order/"
	// CartPrefix starts the key of the encoded Order of a hold. It counts in neither sum.
	CartPrefix = "cart/"
	// RefundPrefix starts the key of the counter of cents refunded for an order.
	RefundPrefix = "refund/"
	// CancellationPrefix starts the key of the counter of seats returned by an order's cancellation.
	CancellationPrefix = "cancel/"
)

// FormatStockKey returns the key of a train's seat-inventory row.
func FormatStockKey(train, row int) string { return string(appendStockKey(nil, train, row)) }

// FormatCoachKey returns the key of a coach, "c/{TRAIN}/DEPARTURE/COACH".
func FormatCoachKey(train, departure, coach int) string {
	return new(Builder).FormatCoachKey(train, departure, coach)
}

// FormatTrainPrefix returns the prefix of the keys of a train's coaches, for client.Client.Watch.
func FormatTrainPrefix(train int) string { return CoachPrefix + "{" + strconv.Itoa(train) + "}/" }

// FormatFareKey returns the key of a fare, "f/{TRAIN}/DEPARTURE/TIER".
func FormatFareKey(train, departure, tier int) string {
	return new(Builder).FormatFareKey(train, departure, tier)
}

// FormatWalletKey returns the key of a wallet's balance in cents.
func FormatWalletKey(wallet int) string { return WalletPrefix + strconv.Itoa(wallet) }

// FormatRouteKey returns the key of a route's count of sold seats.
func FormatRouteKey(route int) string { return RoutePrefix + strconv.Itoa(route) }

// FormatOrderKey returns the key of an order. The order's ID is the transaction ID of its purchase.
func FormatOrderKey(orderID string) string { return string(appendTaggedKey(nil, OrderPrefix, orderID)) }

// FormatCartKey returns the key of the order that a hold is for.
func FormatCartKey(holdID string) string { return string(appendTaggedKey(nil, CartPrefix, holdID)) }

// FormatRefundKey returns the key of an order's refund counter.
func FormatRefundKey(orderID string) string {
	return string(appendTaggedKey(nil, RefundPrefix, orderID))
}

// FormatCancellationKey returns the key of an order's cancellation row.
func FormatCancellationKey(orderID string) string {
	return string(appendTaggedKey(nil, CancellationPrefix, orderID))
}

func appendNumberedKey(buffer []byte, prefix string, number int) []byte {
	// The numbers of coaches and fares are small, and a purchase has many.
	switch buffer = append(buffer, prefix...); {
	case number < 0 || number >= 100:
		return strconv.AppendInt(buffer, int64(number), 10)
	case number >= 10:
		buffer = append(buffer, '0'+byte(number/10))
	}
	return append(buffer, '0'+byte(number%10))
}

func appendStockKey(buffer []byte, train, row int) []byte {
	return appendNumberedKey(appendNumberedKey(buffer, StockPrefix, train), "/", row)
}

// appendDeparturePrefix appends "PREFIX{TRAIN}/DEPARTURE/".
func appendDeparturePrefix(buffer []byte, prefix string, train, departure int) []byte {
	return append(appendNumberedKey(appendNumberedKey(append(buffer, prefix...), "{", train), "}/", departure), '/')
}

func appendTaggedKey(buffer []byte, prefix, tag string) []byte {
	buffer = append(append(buffer, prefix...), '{')
	return append(append(buffer, tag...), '}')
}
