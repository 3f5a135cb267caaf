package workload

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

func planSeats(t *testing.T, seating, stream string) *Plan {
	t.Helper()
	plan, err := NewPlan(parseWorkload(t, fmt.Sprintf(`
name: seats
dataset: {trains: 20, rows_per_train: 2, wallets: 100, routes: 5, hot_trains: 5, seating: {%s}}
streams: [{name: buyers, duration: 10s, count: 20000, %s}]`, seating, stream)), 4)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func loadSeatRows(plan *Plan) map[string]kv.Row {
	rows := map[string]kv.Row{}
	for index := range plan.Layout.GetSeatRowCount() {
		key, row := plan.Layout.GetInitialRow(new(rail.Builder), plan.Layout.GetRowCount()+index)
		rows[key] = row
	}
	return rows
}

// applyToFirstKey executes operation on the first of its keys that permits it.
func applyToFirstKey(rows map[string]kv.Row, operation *kv.Operation) bool {
	for key := range operation.ListKeys() {
		if row := rows[key]; row.Apply(operation, 1) == kv.FailureNone {
			rows[strings.Clone(key)] = row
			return true
		}
	}
	return false
}

func TestDeparturesLastTheRunAtALowOccupancy(t *testing.T) {
	for occupancy, expectsSellOut := range map[float64]bool{0.4: false, 2: true} {
		plan := planSeats(t, fmt.Sprint("fare_tiers: 2, occupancy: ", occupancy), "kind: seat_purchase, hot_fraction: 0.9")
		rows, generator, builder, soldOutCount := loadSeatRows(plan), plan.NewGenerator(0), plan.NewBuilder(), 0
		var request Request
		for arrivals := plan.NewArrivals(0, Partition{Count: 1}); arrivals.Time != Never; arrivals.AdvanceToNext() {
			if err := generator.GenerateRequest(RequestKey{Number: arrivals.Number, Arrival: arrivals.Time}, &request); err != nil {
				t.Fatal(err)
			}
			_, operations := builder.BuildTransaction(&request)
			if err := kv.ValidateOperations(operations); err != nil {
				t.Fatal(err)
			}
			for _, operation := range operations[:2*len(request.Legs)] {
				if !plan.Layout.HasSeatRow(operation.Key) {
					t.Fatalf("key %q is not loaded", operation.Key)
				} else if !applyToFirstKey(rows, &operation) {
					soldOutCount++
				}
			}
		}
		if (soldOutCount > 0) != expectsSellOut {
			t.Errorf("occupancy %v: %d operations found no seats, expected some: %t", occupancy, soldOutCount, expectsSellOut)
		}
	}
}

func TestOnlyLoadedKeysAreSeatRows(t *testing.T) {
	layout := planSeats(t, "coaches: 2, fare_tiers: 1", "kind: seat_purchase").Layout
	for key, expected := range map[string]bool{
		"c/{19}/0/1": true, "f/{0}/0/0": true, "c/{20}/0/0": false, "c/{0}/1/0": false, "c/{0}/0/2": false, "f/{0}/0/1": false, "c/{00}/0/0": false, "c/0/0/0": false, "s/0/0": false,
	} {
		if layout.HasSeatRow(key) != expected {
			t.Errorf("HasSeatRow(%q) is %t", key, !expected)
		}
	}
}

func TestConfirmationAndRefundNameTheAssignedSeats(t *testing.T) {
	plan := planSeats(t, "fare_tiers: 3", "kind: checkout, assigned_seats: true, confirm_fraction: 1, legs: {1: 1}, seats: {2: 1}, segments: {10: 1}")
	generator, key := plan.NewGenerator(0), RequestKey{Arrival: time.Second}
	var hold, confirmation Request
	refund := Request{Stream: &Stream{Kind: KindRefund}}
	if err := generator.GenerateRequest(key, &hold); err != nil {
		t.Fatal(err)
	}
	train := int(plan.Layout.getTrain(hold.Legs[0].Row))
	coachKey, fareKey := rail.FormatCoachKey(train, 0, 12), rail.FormatFareKey(train, 0, 2)
	key.Assignments = ParseAssignments([]kv.Selection{{Key: coachKey, Units: []int{7, 8}}, {OperationIndex: 1, Key: fareKey}})
	if err := generator.GenerateRequest(key, &confirmation); err != nil || generator.AttachOrder(&refund, key) != nil {
		t.Fatal(err)
	}
	confirmation.BeginHoldEnd()
	_, operations := plan.NewBuilder().BuildTransaction(&confirmation)
	order, err := rail.ParseOrder(operations[2].Value)
	if err != nil || !order.IsAssigned() || order.Amount <= hold.Amount || order.Amount != refund.Amount || order.GetInventoryCount() != hold.CountSeats() {
		t.Errorf("order is %+v with error %v, expected the seats of %+v and a surcharge", order, err, hold)
	}
	_, operations = plan.NewBuilder().BuildTransaction(&refund)
	for _, expected := range []kv.Operation{kv.ReleaseBits(coachKey, 16, 1<<10-1, []int{7, 8}), kv.Add(fareKey, 2)} {
		if !slices.ContainsFunc(operations, func(operation kv.Operation) bool { return fmt.Sprint(operation) == fmt.Sprint(expected) }) {
			t.Errorf("refund is %v, expected it to have %v", operations, expected)
		}
	}
}

func TestInvalidSeatSettingsNameTheirField(t *testing.T) {
	for settings, expected := range map[[2]string]string{
		{"segments: 65", "kind: seat_purchase"}:          "dataset.seating.segments is 65",
		{"seats_per_coach: 9000", "kind: seat_purchase"}: "dataset.seating.seats_per_coach is 9000, expected 1 to 8192",
		{"group_size: 4", "kind: seat_purchase"}:         "a key of seats is 5, expected 1 to 4",
		{"", "kind: seat_purchase, legs: {4: 1}"}:        "a key of legs is 4",
		{"", "kind: seat_purchase, segments: {11: 1}"}:   "a key of segments is 11",
		{"", "kind: seat_purchase, same_train: true"}:    "same_train and shards do not apply",
		{"", "kind: availability, assigned_seats: true"}: "fare_tiers is 0",
		{"", "kind: purchase, assigned_seats: true"}:     "has kind seat_purchase",
		{"", "kind: checkout, exact_fraction: 0.5"}:      "assigned_seats: true",
	} {
		_, err := Parse(fmt.Appendf(nil, "{name: s, dataset: {seating: {%s}}, streams: [{name: s, count: 1, %s}]}", settings[0], settings[1]))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected %q", settings, err, expected)
		}
	}
}
