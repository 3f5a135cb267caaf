package rail

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode"

	"github.com/puckett-rail/puckett/kv"
)

// MaxLegCount limits the legs of an order or a restock.
const MaxLegCount = 1000

// CommentSeparator ends the fields of an encoded order. Any text may follow it, and the selections of a choice are the last line.
const CommentSeparator = '\n'

// noRoute encodes an empty RouteKey in an encoded order.
const noRoute = "-"

// Leg is a number of seats in one stock row.
type Leg struct {
	StockKey  string
	SeatCount int64
}

// Order is what a purchase buys and how it is paid.
type Order struct {
	WalletKey string
	// Amount is the total price in cents.
	Amount int64
	// RouteKey names the counter that receives the first leg's SeatCount. It may be empty.
	RouteKey string
	// An order has Legs, SeatLegs or both. Legs come first.
	Legs     []Leg
	SeatLegs []SeatLeg
}

// Validate returns an error that wraps kv.ErrInvalid unless the order can be purchased.
func (o *Order) Validate() error {
	if o.Amount < 0 {
		return fmt.Errorf("%w: amount is %d, expected 0 to %d", kv.ErrInvalid, o.Amount, int64(math.MaxInt64))
	}
	if o.RouteKey != "" {
		if err := validateKey(o.RouteKey, RoutePrefix); err != nil {
			return err
		}
	}
	if err := validateKey(o.WalletKey, WalletPrefix); err != nil {
		return err
	}
	if len(o.Legs) > 0 || len(o.SeatLegs) == 0 {
		if err := validateLegs(o.Legs); err != nil {
			return err
		}
	}
	return o.validateSeatLegs()
}

// GetSeatCount returns the seats of all legs.
func (o *Order) GetSeatCount() (seatCount int64) {
	for _, leg := range o.Legs {
		seatCount += leg.SeatCount
	}
	for index := range o.SeatLegs {
		seatCount += int64(o.SeatLegs[index].SeatCount)
	}
	return seatCount
}

// GetInventoryCount is GetSeatCount, except that an assigned seat counts once for each segment and once for its fare.
func (o *Order) GetInventoryCount() int64 {
	count := o.GetSeatCount()
	for index := range o.SeatLegs {
		count += o.SeatLegs[index].getInventoryCount() - int64(o.SeatLegs[index].SeatCount)
	}
	return count
}

// GetRowTotals returns what a row contributes to the sums of seats and money. A row that is not
// part of this package's model contributes nothing.
func GetRowTotals(key string, row kv.Row) (seatCount, money int64) {
	switch {
	case strings.HasPrefix(key, StockPrefix), strings.HasPrefix(key, FarePrefix):
		return row.Counter, 0
	case strings.HasPrefix(key, CoachPrefix):
		return countClearBits(row.Value), 0
	case strings.HasPrefix(key, WalletPrefix):
		return 0, row.Counter
	case strings.HasPrefix(key, CancellationPrefix):
		return -row.Counter, 0
	case strings.HasPrefix(key, RefundPrefix):
		return 0, -row.Counter
	case strings.HasPrefix(key, OrderPrefix):
		if order, err := parseOrderFields(row.Value); err == nil {
			return order.GetInventoryCount(), order.Amount
		}
	}
	return 0, 0
}

func validateKey(key, prefix string) error {
	if name, found := strings.CutPrefix(key, prefix); !found || name == "" || strings.ContainsFunc(name, unicode.IsSpace) {
		return fmt.Errorf("%w: key is %q, expected %q followed by a name without whitespace", kv.ErrInvalid, key, prefix)
	}
	return nil
}

func validatePositive(name string, value int64) error {
	if value <= 0 {
		return fmt.Errorf("%w: %s is %d, expected at least 1", kv.ErrInvalid, name, value)
	}
	return nil
}

func validateLegs(legs []Leg) error {
	if len(legs) == 0 || len(legs) > MaxLegCount {
		return fmt.Errorf("%w: %d legs, expected 1 to %d", kv.ErrInvalid, len(legs), MaxLegCount)
	}
	stockKeys := map[string]bool{}
	var seatCount int64
	for index, leg := range legs {
		if err := validateKey(leg.StockKey, StockPrefix); err != nil {
			return fmt.Errorf("legs[%d]: %w", index, err)
		}
		if err := validatePositive("seat count", leg.SeatCount); err != nil {
			return fmt.Errorf("legs[%d]: %w", index, err)
		}
		if seatCount += leg.SeatCount; seatCount < 0 {
			return fmt.Errorf("legs[%d]: %w: the sum of the seat counts exceeds %d", index, kv.ErrInvalid, int64(math.MaxInt64))
		}
		if stockKeys[leg.StockKey] {
			return fmt.Errorf("legs[%d]: %w: stock key %q repeats an earlier leg", index, kv.ErrInvalid, leg.StockKey)
		}
		stockKeys[leg.StockKey] = true
	}
	return nil
}

// appendOrder appends "WALLET AMOUNT ROUTE [STOCK SEATS ...]" and the assigned seats, padded with spaces to
// minimumBytes.
func appendOrder(buffer []byte, order *Order, minimumBytes int) []byte {
	end := len(buffer) + minimumBytes
	buffer = appendKeyAndNumber(buffer, order.WalletKey, order.Amount)
	buffer = append(buffer, ' ')
	if order.RouteKey == "" {
		buffer = append(buffer, noRoute...)
	}
	buffer = append(buffer, order.RouteKey...)
	for _, leg := range order.Legs {
		buffer = appendKeyAndNumber(append(buffer, ' '), leg.StockKey, leg.SeatCount)
	}
	for index := range order.SeatLegs {
		buffer = appendSeatLeg(buffer, &order.SeatLegs[index])
	}
	const padding = "                                                                "
	for len(buffer) < end {
		buffer = append(buffer, padding[:min(len(padding), end-len(buffer))]...)
	}
	return buffer
}

func appendKeyAndNumber(buffer []byte, key string, number int64) []byte {
	return strconv.AppendInt(append(append(buffer, key...), ' '), number, 10)
}

// ParseOrder decodes the value of an order row or a cart, with the seats and fares that the store has assigned.
func ParseOrder(value []byte) (Order, error) {
	order, err := parseOrderFields(value)
	if err != nil || order.IsAssigned() {
		return order, err
	}
	var selections []kv.Selection
	if err := json.Unmarshal(value[bytes.LastIndexByte(value, '\n')+1:], &selections); err != nil {
		return Order{}, fmt.Errorf("parse the selections in the order's last line: %w", err)
	}
	return order.Assign(selections)
}

// parseOrderFields is the inverse of appendOrder.
func parseOrderFields(value []byte) (Order, error) {
	const headerFieldCount = 3
	value, _, _ = bytes.Cut(value, []byte{CommentSeparator})
	fields := strings.Fields(string(value))
	if len(fields) <= headerFieldCount || len(fields)%2 == 0 {
		return Order{}, fmt.Errorf("parse order: %d fields, expected WALLET AMOUNT ROUTE and pairs of STOCK SEATS", len(fields))
	}
	amount, err := strconv.ParseInt(fields[1], 10, 64)
	if err != nil {
		return Order{}, fmt.Errorf("parse order amount: %w", err)
	}
	order := Order{WalletKey: fields[0], Amount: amount}
	if fields[2] != noRoute {
		order.RouteKey = fields[2]
	}
	for index := headerFieldCount; index < len(fields); index += 2 {
		if err := order.parsePair(fields[index], fields[index+1]); err != nil {
			return Order{}, err
		}
	}
	return order, order.Validate()
}

// parsePair adds a leg, or a fare of the last leg.
func (o *Order) parsePair(key, text string) error {
	if strings.HasPrefix(key, CoachPrefix) {
		leg, err := parseSeatLeg(key, text)
		o.SeatLegs = append(o.SeatLegs, leg)
		return err
	}
	number, err := strconv.ParseInt(text, 10, 64)
	switch lastIndex := len(o.SeatLegs) - 1; {
	case err != nil:
		return fmt.Errorf("parse order seat count or price: %w", err)
	case lastIndex >= 0:
		o.SeatLegs[lastIndex].Fares = append(o.SeatLegs[lastIndex].Fares, Fare{Key: key, Price: number})
	default:
		o.Legs = append(o.Legs, Leg{StockKey: key, SeatCount: number})
	}
	return nil
}
