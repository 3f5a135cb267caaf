package workload

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

const (
	testShardCount  = 12
	testArrivalTime = 1_800_000_000_000
)

// planStream returns a plan with one stream of 20,000 requests that has the given fields.
func planStream(t *testing.T, fields string) *Plan {
	t.Helper()
	plan, err := NewPlan(parseWorkload(t, "name: test\nstreams: [{name: a, count: 20000, "+fields+"}]"), testShardCount)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func generateRequests(t *testing.T, plan *Plan) []Request {
	t.Helper()
	var requests []Request
	generator := plan.NewGenerator(0)
	for arrivals := plan.NewArrivals(0, Partition{Count: 1}); arrivals.Time != Never; arrivals.AdvanceToNext() {
		var request Request
		if err := generator.GenerateRequest(RequestKey{Number: arrivals.Number, ArrivalTime: testArrivalTime}, &request); err != nil {
			t.Fatal(err)
		}
		requests = append(requests, request)
	}
	return requests
}

// getRequestShards validates the keys and operations of request, and returns their shards.
func getRequestShards(t *testing.T, plan *Plan, request *Request) map[keyspace.ShardID]bool {
	t.Helper()
	shards := map[keyspace.ShardID]bool{}
	var keys []string
	if request.Stream.Kind.IsRead() {
		keys = plan.NewBuilder().BuildReadKeys(request)
	} else {
		transactionID, operations := plan.NewBuilder().BuildTransaction(request)
		if err := kv.ValidateOperations(operations); err != nil {
			t.Fatal(err)
		}
		shards[plan.Keyspace.GetTransactionShard(transactionID)] = true
		for _, operation := range operations {
			keys = append(keys, operation.Key)
		}
		for _, step := range request.ListSteps {
			keys = append(keys, step.Key)
		}
	}
	for _, key := range keys {
		shards[plan.Keyspace.GetShard(key)] = true
	}
	return shards
}

// checkFraction compares a count with its expectation, allowing five standard deviations.
func checkFraction(t *testing.T, name string, count, totalCount int, expectedFraction float64) {
	t.Helper()
	expected := expectedFraction * float64(totalCount)
	if math.Abs(float64(count)-expected) > 5*math.Sqrt(expected) {
		t.Errorf("%s: %d of %d, expected about %.0f", name, count, totalCount, expected)
	}
}

func getHarmonicNumber(count int) (sum float64) {
	for rank := range count {
		sum += 1 / float64(rank+1)
	}
	return sum
}

func TestPurchasesFollowTheirDistributions(t *testing.T) {
	plan := planStream(t, "kind: purchase, hot_fraction: 0.9, hot_offset: -1, hot_wallets: {count: 5, fraction: 0.2}")
	layout, requests := plan.Layout, generateRequests(t, plan)
	var hotCount, hottestCount, threeLegCount, fourSeatCount, hotWalletCount int
	countIf := func(count *int, condition bool) {
		if condition {
			*count++
		}
	}
	for _, request := range requests {
		var amount int64
		trains, isHot := map[int64]bool{}, true
		for _, leg := range request.Legs {
			amount += leg.SeatCount * layout.getPrice(leg.Row)
			trains[layout.getTrain(leg.Row)] = true
			isHot = isHot && layout.isHotTrain[layout.getTrain(leg.Row)] && leg.Row%layout.RowsPerTrain < layout.HotRowsPerTrain
		}
		if len(trains) != len(request.Legs) || amount != request.Amount || request.Route != request.Legs[0].Row/400%2000 {
			t.Fatalf("inconsistent request %+v", request)
		}
		countIf(&hotCount, isHot)
		countIf(&hottestCount, request.Legs[0].Row == layout.hotTrains[299]*400)
		countIf(&threeLegCount, len(request.Legs) == 3)
		countIf(&fourSeatCount, request.Legs[0].SeatCount == 4)
		countIf(&hotWalletCount, request.Wallet < 5)
	}
	checkFraction(t, "hot requests", hotCount, len(requests), 0.9)
	checkFraction(t, "first legs on the hottest row", hottestCount, len(requests), 0.9/getHarmonicNumber(300)/getHarmonicNumber(10))
	checkFraction(t, "three legs", threeLegCount, len(requests), 0.1)
	checkFraction(t, "four seats", fourSeatCount, len(requests), 0.1)
	checkFraction(t, "hot wallets", hotWalletCount, len(requests), 0.2)
}

func TestHotRowLimitBoundsTheRows(t *testing.T) {
	for fields, expectedCount := range map[string]int{
		"hot_row_limit: 1, legs: {1: 1}":     1,
		"hot_row_limit: 3":                   3,
		"hot_row_limit: 20, hot_zipf: 0":     20,
		"hot_row_limit: 3, same_train: true": 3,
		"hot_zipf: 100":                      3,
	} {
		rows := map[int64]bool{}
		for _, request := range generateRequests(t, planStream(t, "kind: restock, hot_fraction: 1, "+fields)) {
			for _, leg := range request.Legs {
				rows[leg.Row] = true
			}
		}
		if len(rows) != expectedCount {
			t.Errorf("%s: %d distinct rows, expected %d", fields, len(rows), expectedCount)
		}
	}
}

func TestSameTrainLegsAreConsecutive(t *testing.T) {
	for _, request := range generateRequests(t, planStream(t, "kind: purchase, same_train: true, hot_fraction: 0.5, legs: {4: 1}")) {
		if first, last := request.Legs[0].Row, request.Legs[3].Row; last != first+3 || first/400 != last/400 {
			t.Fatalf("legs are %v", request.Legs)
		}
	}
}

func TestRequestsSpanTheGivenShardCount(t *testing.T) {
	for _, fields := range []string{
		"kind: purchase, shards: 1, hot_fraction: 0.5, hot_wallets: {count: 3, fraction: 0.5}",
		"kind: purchase, shards: 6, hot_fraction: 0.5",
		"kind: transfer, shards: 1", "kind: top_up, shards: 1", "kind: restock, shards: 1",
		"kind: strict_read, shards: 1", "kind: list_append, shards: 1",
	} {
		plan := planStream(t, fields)
		for _, request := range generateRequests(t, plan) {
			if shards := getRequestShards(t, plan, &request); len(shards) != request.Stream.ShardCount {
				t.Fatalf("%s: request %+v spans shards %v", fields, request, shards)
			}
		}
	}
}

func TestTransferHasTwoWallets(t *testing.T) {
	for _, request := range generateRequests(t, planStream(t, "kind: transfer, hot_wallets: {count: 1, fraction: 1}")) {
		if request.Wallet != 0 || request.DestinationWallet == 0 {
			t.Fatalf("transfer is from wallet %d to wallet %d", request.Wallet, request.DestinationWallet)
		}
	}
}

func TestRefundReversesItsPurchase(t *testing.T) {
	plan := planStream(t, "kind: purchase, hot_fraction: 0.5")
	purchase := generateRequests(t, plan)[7]
	var refund Request
	if err := plan.NewGenerator(0).AttachOrder(&refund, purchase.RequestKey); err != nil {
		t.Fatal(err)
	}
	expected := Request{OrderID: purchase.ID, Legs: purchase.Legs, Wallet: purchase.Wallet, Route: purchase.Route, Amount: purchase.Amount}
	if !reflect.DeepEqual(refund, expected) {
		t.Errorf("refund is %+v, expected %+v", refund, expected)
	}
}

func TestPartitionsAreDisjointAndComplete(t *testing.T) {
	parsed := parseWorkload(t, `
name: arrivals
streams:
  - {name: counted, kind: top_up, start: 1s, duration: 4s, count: 10001}
  - {name: poisson, kind: top_up, start: 1s, duration: 4s, rate: 2500}`)
	first, second := Partition{Index: 0, Count: 2}, Partition{Index: 1, Count: 2}
	partitions := []Partition{first.GetSubpartition(0, 3), first.GetSubpartition(1, 3), first.GetSubpartition(2, 3), second.GetSubpartition(0, 2), second.GetSubpartition(1, 2)}
	numbers := map[RequestNumber]bool{}
	for streamIndex, stream := range parsed.Streams {
		var count, firstQuarterCount int
		for _, partition := range partitions {
			previous := stream.Start
			for arrivals := parsed.NewArrivals(streamIndex, partition); arrivals.Time != Never; arrivals.AdvanceToNext() {
				if arrivals.Time < previous || arrivals.Time > stream.GetEnd() || numbers[arrivals.Number] || arrivals.Number.GetStreamIndex() != streamIndex {
					t.Fatalf("%s: arrival %d at %v follows %v", stream.Name, arrivals.Number, arrivals.Time, previous)
				}
				previous, numbers[arrivals.Number] = arrivals.Time, true
				if count++; arrivals.Time < 2*time.Second {
					firstQuarterCount++
				}
			}
		}
		if stream.Count > 0 && int64(count) != stream.Count {
			t.Errorf("%s: %d arrivals, expected %d", stream.Name, count, stream.Count)
		}
		checkFraction(t, stream.Name, count, 10_000, 1)
		checkFraction(t, stream.Name+" in the first quarter", firstQuarterCount, count, 0.25)
	}
}

func TestTransactionIDsAreUniqueAndUnordered(t *testing.T) {
	var texts []string
	ascendingCount := 0
	for index := range 20_000 {
		run := RunNumber(index % 2 * MaxRunNumber)
		id := newTransactionID(testArrivalTime, run, RequestNumber(index/2*maxStreamCount), 0)
		if parsed, isValid := ParseTransactionID(id.String()); !isValid || parsed != id || id.GetRun() != run {
			t.Fatalf("ID %v of run %d parses as %v, %t and has run %d", id, run, parsed, isValid, id.GetRun())
		}
		if idTime, isUUIDv7 := format.GetIDTime(string(id.Append(nil))); !isUUIDv7 || idTime != testArrivalTime {
			t.Fatalf("ID %v is not a UUIDv7 with the time %d", id, testArrivalTime)
		}
		if texts = append(texts, id.String()); index >= 2 && texts[index] > texts[index-2] {
			ascendingCount++
		}
	}
	checkFraction(t, "IDs above their predecessor", ascendingCount, len(texts), 0.5)
	if distinctCount := len(slices.Compact(slices.Sorted(slices.Values(texts)))); distinctCount != len(texts) {
		t.Errorf("%d distinct IDs among %d", distinctCount, len(texts))
	}
	for _, text := range []string{"", "0123456789abi", "01a3185c-5000-4000-8000-000000000000", "01a3185c-5000-7ff0-8000-000000000000"} {
		if _, isValid := ParseTransactionID(text); isValid {
			t.Errorf("%q parses as an ID", text)
		}
	}
}

func TestOrderPaddingIsRandomAndRepeatable(t *testing.T) {
	plan := planStream(t, "kind: purchase, legs: {1: 1}")
	var padding []byte
	for _, request := range generateRequests(t, plan) {
		_, operations := plan.NewBuilder().BuildTransaction(&request)
		_, repeated := plan.NewBuilder().BuildTransaction(&request)
		value := operations[2].Value
		order, err := rail.ParseOrder(value)
		if err != nil || order.Amount != request.Amount || len(value) != plan.Layout.OrderBytes || !reflect.DeepEqual(operations, repeated) {
			t.Fatalf("order %q parses as %+v with error %v, and is rebuilt as %q", value, order, err, repeated[2].Value)
		}
		padding = append(padding, value[bytes.IndexByte(value, rail.CommentSeparator)+1:]...)
	}
	for _, character := range []byte(paddingAlphabet) {
		checkFraction(t, "character "+string(character), bytes.Count(padding, []byte{character}), len(padding), 1/float64(len(paddingAlphabet)))
	}
}

func TestPurchaseDoesNotAllocate(t *testing.T) {
	plan := planStream(t, "kind: purchase, hot_fraction: 0.9")
	generator, builder, arrivals := plan.NewGenerator(0), plan.NewBuilder(), plan.NewArrivals(0, Partition{Count: 1})
	var request Request
	allocationCount := testing.AllocsPerRun(1000, func() {
		if err := generator.GenerateRequest(RequestKey{Number: arrivals.Number, ArrivalTime: testArrivalTime}, &request); err != nil {
			t.Fatal(err)
		}
		builder.BuildTransaction(&request)
		arrivals.AdvanceToNext()
	})
	if allocationCount != 0 {
		t.Errorf("%v allocations per purchase, expected 0", allocationCount)
	}
}

func BenchmarkGeneratePurchase(b *testing.B) {
	parsed, _ := Parse(readStandardFiles(b)["crush.yaml"])
	plan, err := NewPlan(parsed, 48)
	if err != nil {
		b.Fatal(err)
	}
	generator, builder, arrivals := plan.NewGenerator(0), plan.NewBuilder(), plan.NewArrivals(0, Partition{Count: 1})
	var request Request
	for b.Loop() {
		if err := generator.GenerateRequest(RequestKey{Number: arrivals.Number, ArrivalTime: testArrivalTime}, &request); err != nil {
			b.Fatal(err)
		}
		builder.BuildTransaction(&request)
		arrivals.AdvanceToNext()
	}
}
