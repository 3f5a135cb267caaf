package rail

import (
	"errors"
	"math"
	"reflect"
	"testing"

	"github.com/puckett-rail/puckett/kv"
)

func newTestOrder() Order {
	return Order{WalletKey: "w/7", Amount: 4500, RouteKey: "r/3", Legs: []Leg{{"s/1/2", 2}, {"s/9/0", 1}}}
}

func TestPurchaseStoresPaddedOrder(t *testing.T) {
	order := newTestOrder()
	operations := new(Builder).BuildPurchase("id", &order, 200)
	value := operations[3].Value
	expected := []kv.Operation{kv.Add("s/1/2", -2), kv.Add("s/9/0", -1), kv.Add("w/7", -4500), kv.Put("order/{id}", value), kv.Add("r/3", 2)}
	if !reflect.DeepEqual(operations, expected) {
		t.Errorf("operations %v, expected %v", operations, expected)
	}
	if parsed, err := ParseOrder(value); err != nil || len(value) != 200 || !reflect.DeepEqual(parsed, order) {
		t.Errorf("value %q gives %+v with error %v, expected 200 bytes for %+v", value, parsed, err, order)
	}
}

func TestPurchaseAndRefundsConserveTotals(t *testing.T) {
	var b Builder
	order, rows := newTestOrder(), map[string]kv.Row{}
	for _, key := range []string{"w/7", "r/3", "s/1/2", "s/9/0"} {
		rows[key] = kv.Row{Kind: kv.RowCounter, Counter: 5000, Max: math.MaxInt64}
	}
	for step, operations := range [][]kv.Operation{b.BuildPurchase("id", &order, 0), b.BuildPartialRefund("id", &order, 60), b.BuildRefund("id", &order, 60)} {
		for _, operation := range operations {
			row := rows[operation.Key]
			if failure := row.Apply(&operation, 1); failure != kv.FailureNone {
				t.Fatalf("step %d: key %q fails with %v", step, operation.Key, failure)
			}
			rows[operation.Key] = row
		}
		var seatCount, money int64
		for key, row := range rows {
			rowSeatCount, rowMoney := GetRowTotals(key, row)
			seatCount, money = seatCount+rowSeatCount, money+rowMoney
		}
		if seatCount != 10000 || money != 5000 {
			t.Errorf("step %d: %d seats and %d cents, expected 10000 and 5000", step, seatCount, money)
		}
	}
}

func TestBuilderDoesNotAllocate(t *testing.T) {
	var b Builder
	order := newTestOrder()
	allocationCount := testing.AllocsPerRun(100, func() {
		b.Reset()
		order.WalletKey, order.RouteKey, order.Legs[0].StockKey = b.FormatWalletKey(123456), b.FormatRouteKey(1234), b.FormatStockKey(1234, 123)
		b.BuildPurchase("id", &order, 96)
		b.BuildRefund("id", &order, 0)
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}

func TestReadModifyWriteKeepsOperationsThatFail(t *testing.T) {
	operations := new(Builder).BuildRestock([]Leg{{"s/0", 5}, {"s/1", 5}, {"s/2", 5}})
	rows := []kv.Row{{Kind: kv.RowCounter, Counter: 8, Max: 10}, {Kind: kv.RowCounter, Counter: math.MaxInt64, Max: math.MaxInt64}, {}}
	expected := []kv.Operation{kv.PutCounter("s/0", 13, 0, 10), kv.Add("s/1", 5), kv.Add("s/2", 5)}
	if actual := ApplyMode(operations, ModeReadModifyWrite, rows); !reflect.DeepEqual(actual, expected) {
		t.Errorf("operations %v, expected %v", actual, expected)
	}
}

func TestInvalidOrders(t *testing.T) {
	for name, modifyOrder := range map[string]func(*Order){
		"negative seats":      func(o *Order) { o.Legs[0].SeatCount = -1 },
		"zero seats":          func(o *Order) { o.Legs[1].SeatCount = 0 },
		"lowest amount":       func(o *Order) { o.Amount = math.MinInt64 },
		"seat count overflow": func(o *Order) { o.Legs[0].SeatCount = math.MaxInt64 },
		"no legs":             func(o *Order) { o.Legs = nil },
		"repeated leg":        func(o *Order) { o.Legs[1] = o.Legs[0] },
		"stock row as wallet": func(o *Order) { o.WalletKey = "s/1/2" },
		"whitespace in a key": func(o *Order) { o.WalletKey = "w/7 1" },
	} {
		order := newTestOrder()
		modifyOrder(&order)
		if err := order.Validate(); !errors.Is(err, kv.ErrInvalid) {
			t.Errorf("%s: error %v, expected ErrInvalid", name, err)
		}
	}
}

func FuzzParseOrder(f *testing.F) {
	f.Add([]byte("w/7 4500 - s/1/2 2   "))
	f.Add([]byte("w/7 4500 r/1 c/{1}/0/3 10,2,5,2,7,8 f/{1}/0/0 0"))
	f.Fuzz(func(t *testing.T, value []byte) {
		order, err := ParseOrder(value)
		if err != nil {
			return
		}
		if decoded, err := ParseOrder(appendOrder(nil, &order, 96)); err != nil || !reflect.DeepEqual(decoded, order) {
			t.Fatalf("order %+v reads back as %+v with error %v", order, decoded, err)
		}
	})
}
