package rail

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/kv"
)

func newSeatOrder() Order {
	return Order{WalletKey: "w/a", Amount: 100, RouteKey: "r/1", Legs: []Leg{{StockKey: "s/1/0", SeatCount: 1}}, SeatLegs: []SeatLeg{
		{CoachKeys: []string{"c/{1}/0/0"}, SegmentCount: 10, FromStop: 3, ToStop: 7, SeatCount: 2, Fares: []Fare{{"f/{1}/0/0", 5}, {"f/{1}/0/1", 20}}},
		{CoachKeys: []string{"c/{2}/0/4"}, SegmentCount: 64, ToStop: 64, SeatCount: 2, Seats: []int{9, 3}},
	}}
}

func TestSeatLegsSurviveTheEncodingOfAnOrder(t *testing.T) {
	order := newSeatOrder()
	if parsed, err := parseOrderFields(appendOrder(nil, &order, 200)); err != nil || !reflect.DeepEqual(parsed, order) {
		t.Errorf("parsed order is %+v with error %v, expected %+v", parsed, err, order)
	}
	if seatCount, inventoryCount := order.GetSeatCount(), order.GetInventoryCount(); seatCount != 5 || inventoryCount != 1+2*5+2*64 {
		t.Errorf("order has %d seats and an inventory of %d", seatCount, inventoryCount)
	}
}

func TestAssignChargesTheSelectedFareOnce(t *testing.T) {
	order := newSeatOrder()
	selections := []kv.Selection{{Key: "c/{1}/0/7", Units: []int{4, 5}}, {Key: "f/{1}/0/1"}, {Key: "c/{2}/0/4", Units: []int{9, 3}}}
	assigned, err := order.Assign(selections)
	if err != nil || order.IsAssigned() || !assigned.IsAssigned() || assigned.Amount != 140 || !reflect.DeepEqual(order, newSeatOrder()) {
		t.Fatalf("assigned order is %+v with error %v", assigned, err)
	}
	operations := new(Builder).BuildRefund("order", &assigned, 0)
	expected := []kv.Operation{kv.ReleaseBits("c/{1}/0/7", 16, 0b1111000, []int{4, 5}), kv.Add("f/{1}/0/1", 2), kv.ReleaseBits("c/{2}/0/4", 64, math.MaxUint64, []int{9, 3})}
	if actual := operations[len(operations)-4 : len(operations)-1]; !reflect.DeepEqual(actual, expected) {
		t.Errorf("refund has %+v, expected %+v", actual, expected)
	}
	for count := range selections {
		if _, err := order.Assign(selections[:count]); err == nil {
			t.Errorf("%d of %d selections were accepted", count, len(selections))
		}
	}
}

func TestBuilderEncodesChoicesAsPackageKVDoes(t *testing.T) {
	var builder Builder
	keys := builder.AppendCoachKeys(nil, 1, 2, 3)
	order := Order{SeatLegs: []SeatLeg{{CoachKeys: keys, SegmentCount: 3, FromStop: 1, ToStop: 3, SeatCount: 2, GroupSize: 4, Fares: []Fare{{Key: "f/{1}a"}, {Key: "f/{1}b"}}}}}
	expected := []kv.Operation{kv.ClaimBits([]string{"c/{1}/2/0", "c/{1}/2/1", "c/{1}/2/2"}, 8, 6, 2, 4), kv.AddFirst([]string{"f/{1}a", "f/{1}b"}, -2), kv.Hold(1)}
	if actual := builder.BuildOrderHold(&order, 1); !reflect.DeepEqual(actual, expected) {
		t.Errorf("hold is %+v, expected %+v", actual, expected)
	}
}

func TestFreeSeatsDependOnTheSegments(t *testing.T) {
	leg := SeatLeg{SegmentCount: 8, FromStop: 1, ToStop: 3}
	if seats := leg.ListFreeSeats([]byte{0b0001, 0b0010, 0b1000, 0b0100}); !slices.Equal(seats, []int{0, 2}) {
		t.Errorf("free seats are %v, expected [0 2]", seats)
	}
}

func TestInvalidSeatLegsAreRefused(t *testing.T) {
	for expected, change := range map[string]func(*SeatLeg){
		"the number of coach keys is 0": func(leg *SeatLeg) { leg.CoachKeys = nil },
		"segment count is 65":           func(leg *SeatLeg) { leg.SegmentCount = 65 },
		"from stop is -1":               func(leg *SeatLeg) { leg.FromStop = -1 },
		"to stop is 3":                  func(leg *SeatLeg) { leg.ToStop = 3 },
		"to stop is 11":                 func(leg *SeatLeg) { leg.ToStop = 11 },
		"seat count is 0":               func(leg *SeatLeg) { leg.SeatCount = 0 },
		"1 exact seats":                 func(leg *SeatLeg) { leg.Seats = []int{1} },
		`key is "w/a"`:                  func(leg *SeatLeg) { leg.CoachKeys[0] = "w/a" },
		`key is "f/a b"`:                func(leg *SeatLeg) { leg.Fares[0].Key = "f/a b" },
		"fare price is -1":              func(leg *SeatLeg) { leg.Fares[0].Price = -1 },
		"fare price is 46116860":        func(leg *SeatLeg) { leg.Fares[0].Price = math.MaxInt64 / 2 },
	} {
		order := newSeatOrder()
		change(&order.SeatLegs[0])
		if err := order.Validate(); !errors.Is(err, kv.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
	if _, err := (Service{}).Purchase(t.Context(), "id", newSeatOrder()); !errors.Is(err, kv.ErrInvalid) {
		t.Errorf("a purchase with a priced fare has the error %v", err)
	}
}
