package verify

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

type deltas = map[string]int64

// fixture is a valid record with named parts. A step with number n runs from n to n+1 seconds, at timestamp n.
type fixture struct {
	Record
	purchase, soldOut, refused, hold, confirmation, lateRelease, expiredHold, refund, secondRefund, staleUpdate *Transaction
	claim, fullCoach, agency                                                                                    *Transaction
	watch                                                                                                       *Observation
	read, bounds, scan, snapshot, restore, final                                                                *Observation
}

func getStepInterval(step uint64) Interval {
	return Interval{time.Duration(step) * time.Second, time.Duration(step+1) * time.Second}
}

func newSet(ids ...string) map[string]bool {
	set := map[string]bool{}
	for _, id := range ids {
		set[id] = true
	}
	return set
}

func (f *fixture) addTransaction(step uint64, t Transaction, call Call) *Transaction {
	call.Interval, call.Method, call.Timestamp, call.Digest = getStepInterval(step), MethodCommit, step, step
	t.Calls, f.Transactions = []Call{call}, append(f.Transactions, &t)
	return &t
}

func (f *fixture) addCommit(step uint64, t Transaction) *Transaction {
	f.addDelivery(Delivery{ID: t.ID, Timestamp: step, Digest: step}, t.Deltas)
	f.final.Orders[t.ID] = true
	return f.addTransaction(step, t, Call{Status: StatusCommitted})
}

func (f *fixture) addDelivery(delivery Delivery, effect deltas) {
	f.FeedPartitions[0] = append(f.FeedPartitions[0], delivery)
	for key, delta := range effect {
		f.final.Counters[key] += delta
	}
}

func (f *fixture) addRejection(step uint64, t Transaction, key, reason string) *Transaction {
	return f.addTransaction(step, t, Call{Status: StatusRejected, FailureKey: key, FailureReason: reason})
}

func (f *fixture) addObservation(step uint64, o Observation) *Observation {
	o.Interval, o.Timestamp, f.Observations = getStepInterval(step), step, append(f.Observations, &o)
	return &o
}

// repeatCall appends a copy of the first call of t, and returns it.
func repeatCall(t *Transaction, step uint64, method Method) *Call {
	call := t.Calls[0]
	call.Interval, call.Method, call.IsDuplicate = getStepInterval(step), method, true
	t.Calls = append(t.Calls, call)
	return &t.Calls[len(t.Calls)-1]
}

func newFixture() *fixture {
	f := &fixture{Record: Record{FeedPartitions: make([][]Delivery, 2)}}
	f.final = f.addObservation(1000, Observation{Kind: KindFinal, Counters: deltas{}, Orders: newSet(), ActiveHolds: map[string]deltas{}})
	f.addCommit(2, Transaction{ID: "setup", Deltas: deltas{"seats": 5, "wallet": 100}})
	f.purchase = f.addCommit(4, Transaction{ID: "purchase", Deltas: deltas{"seats": -2, "wallet": -30}})
	f.soldOut = f.addRejection(6, Transaction{ID: "sold-out", Deltas: deltas{"seats": -4}}, "seats", "below_minimum")
	f.refused = f.addTransaction(6, Transaction{ID: "refused"}, Call{Status: StatusRefused})
	f.read = f.addObservation(6, Observation{Kind: KindRead, Counters: deltas{"seats": 3, "wallet": 70}})
	f.bounds = f.addObservation(6, Observation{Kind: KindBounds, Bounds: map[string]Range{"seats": {2, 3}}})
	f.scan = f.addObservation(6, Observation{Kind: KindScan, Counters: deltas{"seats": 3}, Orders: newSet("setup", "purchase")})
	f.hold = f.addCommit(8, Transaction{ID: "hold", Deltas: deltas{"seats": -1}, HoldTimeout: time.Minute})
	observeHold := func(kind Kind) *Observation {
		return f.addObservation(10, Observation{
			Kind: kind, Counters: deltas{"seats": 2, "wallet": 70}, Orders: newSet("setup", "purchase", "hold"), ActiveHolds: map[string]deltas{"hold": {"seats": 1}},
		})
	}
	f.snapshot, f.restore = observeHold(KindSnapshot), observeHold(KindRestore)
	f.confirmation = f.addCommit(12, Transaction{ID: "confirmation", Deltas: deltas{"wallet": -10}, EndedHoldID: "hold", EndState: HoldConfirmed})
	f.lateRelease = f.addRejection(14, Transaction{ID: "release", EndedHoldID: "hold", EndState: HoldReleased}, "hold", "hold_confirmed")
	f.expiredHold = f.addCommit(16, Transaction{ID: "abandoned", Deltas: deltas{"seats": -1}, HoldTimeout: 5 * time.Second})
	f.addDelivery(Delivery{ID: ExpiryPrefix + "abandoned", Timestamp: 22, Deltas: deltas{"seats": 1}}, deltas{"seats": 1})
	repeatCall(f.expiredHold, 24, MethodGet).HoldState = HoldExpired
	f.refund = f.addCommit(26, Transaction{ID: "refund", Deltas: deltas{"unique": 1}, UniqueKey: "unique"})
	f.secondRefund = f.addRejection(28, Transaction{ID: "second-refund", Deltas: deltas{"unique": 1}, UniqueKey: "unique"}, "unique", "row_exists")
	f.staleUpdate = f.addRejection(30, Transaction{ID: "stale-update", VersionTimestamp: 6}, "wallet", "version_mismatch")
	repeatCall(f.purchase, 32, MethodCommit)
	f.addSeatSale()
	return f
}

// addSeatSale sells the first segment of all seats but the last, at the second fare.
func (f *fixture) addSeatSale() {
	train := deltas{"saver": 1, "full": 50}
	SetCoachCounters(train, "coach", make([]byte, SeatCount))
	f.addCommit(33, Transaction{ID: "train", Deltas: train})
	claim := Claim{CoachKeys: []string{"coach"}, FareKeys: []string{"saver", "full"}, Mask: 1, Count: SeatCount - 1}
	seats, sale := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, deltas{"full": -int64(claim.Count)}
	AddBitDeltas(sale, "coach", claim.Mask, seats, 1)
	f.claim = f.addCommit(35, Transaction{ID: "claim", Deltas: sale, Claim: new(claim)})
	f.claim.Calls[0].Selections = []Selection{{"coach", seats}, {Key: "full"}}
	f.final.OrderSelections = map[string]string{"claim": `[{"key":"coach","units":[0,1,2,3,4,5,6,7,8,9,10]},{"key":"full"}]`}
	claim.Count = 2
	f.fullCoach = f.addRejection(37, Transaction{ID: "full-coach", Claim: &claim}, "coach", "no_candidate")
	f.agency = f.addCommit(37, Transaction{ID: "agency", Deltas: deltas{"full": -1}, ResultMinimums: deltas{"full": 38}})
	f.watch = f.addObservation(1001, Observation{Kind: KindWatch, Counters: deltas{"full": 38}})
}

// addFailedResolutions makes ResolveOutcome fail from 40 to 60 seconds.
func (f *fixture) addFailedResolutions() {
	t := f.addTransaction(38, Transaction{ID: "unresolved"}, Call{Status: StatusUnknown})
	repeatCall(t, 40, MethodResolve)
	repeatCall(t, 60, MethodResolve)
}

var invalidRecords = []struct {
	name     string
	expected Property
	corrupt  func(f *fixture)
}{
	{"lost commit", PropertyDurability, func(f *fixture) { delete(f.final.Orders, "refund") }},
	{"applied rejection", PropertyDurability, func(f *fixture) { f.final.Orders["sold-out"] = true }},
	{"double charge", PropertyAtomicity, func(f *fixture) { f.final.Counters["wallet"] -= 30 }},
	{"partial commit", PropertyAtomicity, func(f *fixture) { f.final.Counters["seats"] += 2 }},
	{"lost counter", PropertyAtomicity, func(f *fixture) { delete(f.final.Counters, "unique") }},
	{"oversold row", PropertyCounterBounds, func(f *fixture) { f.addCommit(40, Transaction{ID: "x", Deltas: deltas{"seats": -3}}) }},
	{"double refund", PropertyCounterBounds, func(f *fixture) {
		f.addCommit(40, Transaction{ID: "x", Deltas: deltas{"unique": 1}, UniqueKey: "unique"})
	}},
	{"seat sold twice", PropertyCounterBounds, func(f *fixture) { f.addCommit(40, Transaction{ID: "x", Deltas: f.claim.Deltas}) }},
	{"ignored result_min", PropertyCounterBounds, func(f *fixture) { f.agency.ResultMinimums["full"]++ }},
	{"skipped fare", PropertySelections, func(f *fixture) { f.addCommit(3, Transaction{ID: "x", Deltas: deltas{"saver": SeatCount}}) }},
	{"separate seats", PropertySelections, func(f *fixture) { f.claim.Calls[0].Selections[0].Units[10]++ }},
	{"order without its seats", PropertySelections, func(f *fixture) { clear(f.final.OrderSelections) }},
	{"changed selection", PropertyFinalOutcomes, func(f *fixture) { repeatCall(f.claim, 40, MethodGet).Selections = nil }},
	{"false no_candidate for the last seat", PropertyTrueRejections, func(f *fixture) { f.fullCoach.Claim.Count = 1 }},
	{"false no_candidate for another segment", PropertyTrueRejections, func(f *fixture) { f.fullCoach.Claim.Mask = 2 }},
	{"false no_candidate for a fare", PropertyTrueRejections, func(f *fixture) { f.fullCoach.Calls[0].FailureKey = "saver" }},
	{"stale seat map", PropertyWatches, func(f *fixture) { f.watch.Counters["full"]++ }},
	{"applied refusal", PropertyRefusals, func(f *fixture) { f.final.Orders[f.refused.ID] = true }},
	{"changed outcome", PropertyFinalOutcomes, func(f *fixture) { repeatCall(f.purchase, 40, MethodResolve).Status = StatusAborted }},
	{"pending after committed", PropertyFinalOutcomes, func(f *fixture) { repeatCall(f.purchase, 40, MethodGet).Status = StatusPending }},
	{"unmarked duplicate", PropertyDuplicates, func(f *fixture) { f.purchase.Calls[1].IsDuplicate = false }},
	{"accepted reuse", PropertyDuplicates, func(f *fixture) { repeatCall(f.purchase, 40, MethodReuse) }},
	{"false sold out", PropertyTrueRejections, func(f *fixture) { f.soldOut.Deltas["seats"] = -3 }},
	{"sold out before the sale", PropertyTrueRejections, func(f *fixture) { f.purchase.Calls[0].Interval = getStepInterval(8) }},
	{"false row_exists", PropertyTrueRejections, func(f *fixture) { f.secondRefund.Calls[0].Interval = getStepInterval(20) }},
	{"false version_mismatch", PropertyTrueRejections, func(f *fixture) { f.staleUpdate.VersionTimestamp = 14 }},
	{"false hold_expired", PropertyTrueRejections, func(f *fixture) { f.lateRelease.Calls[0].FailureReason = "hold_expired" }},
	{"false hold_not_found", PropertyTrueRejections, func(f *fixture) { f.lateRelease.Calls[0].FailureReason = "hold_not_found" }},
	{"stale read", PropertyReads, func(f *fixture) { f.read.Timestamp, f.read.Counters = 3, deltas{"seats": 5} }},
	{"fractured read", PropertyReads, func(f *fixture) { f.read.Start, f.read.Counters["seats"] = 0, 5 }},
	{"existing row may be missing", PropertyBounds, func(f *fixture) { f.bounds.MissingKeys = []string{"seats"} }},
	{"leaked reservation", PropertyBounds, func(f *fixture) {
		f.final.Bounds = map[string]Range{"seats": {f.final.Counters["seats"] - 1, f.final.Counters["seats"]}}
	}},
	{"stale bounds", PropertyBounds, func(f *fixture) { f.bounds.Bounds["seats"] = Range{4, 5} }},
	{"scan without a commit", PropertyScans, func(f *fixture) { delete(f.scan.Orders, "purchase") }},
	{"scan of an uncommitted row", PropertyScans, func(f *fixture) { f.scan.Orders["sold-out"] = true }},
	{"snapshot with a later commit", PropertySnapshots, func(f *fixture) { f.snapshot.End, f.snapshot.Orders["refund"] = time.Hour, true }},
	{"snapshot without a hold", PropertySnapshots, func(f *fixture) { clear(f.snapshot.ActiveHolds) }},
	{"hold with two ends", PropertyHolds, func(f *fixture) { f.addCommit(40, Transaction{ID: "x", EndedHoldID: "hold", EndState: HoldReleased}) }},
	{"hold without an end", PropertyHolds, func(f *fixture) { f.confirmation.EndedHoldID = "" }},
	{"active after its end", PropertyHolds, func(f *fixture) { repeatCall(f.hold, 40, MethodGet).HoldState = HoldActive }},
	{"wrong hold state", PropertyHolds, func(f *fixture) { repeatCall(f.hold, 40, MethodGet).HoldState = HoldExpired }},
	{"early expiry", PropertyHolds, func(f *fixture) { f.expiredHold.HoldTimeout = time.Minute }},
	{"ignored extension", PropertyHolds, func(f *fixture) {
		f.addCommit(18, Transaction{ID: "x", ExtendedHoldID: "abandoned", ExtendedTimeout: time.Minute})
	}},
	{"extension after the end", PropertyHolds, func(f *fixture) { f.addCommit(40, Transaction{ID: "x", ExtendedHoldID: "hold"}) }},
	{"incomplete deletion", PropertyDeletions, func(f *fixture) { f.Deletions = []Deletion{{RowCount: 2, RemainingCount: 1, RewrittenCount: 2}} }},
	{"deletion of a later row", PropertyDeletions, func(f *fixture) { f.Deletions = []Deletion{{RowCount: 2, RewrittenCount: 1}} }},
	{"feed with a gap", PropertyFeeds, func(f *fixture) { f.FeedPartitions[0] = f.FeedPartitions[0][1:] }},
	{"feed with a repeat", PropertyFeeds, func(f *fixture) { f.FeedPartitions[1] = f.FeedPartitions[0][:1] }},
	{"feed out of order", PropertyFeeds, func(f *fixture) { slices.Reverse(f.FeedPartitions[0]) }},
	{"feed with other operations", PropertyFeeds, func(f *fixture) { f.FeedPartitions[0][1].Digest++ }},
	{"feed with a rejection", PropertyFeeds, func(f *fixture) { f.FeedPartitions[1] = []Delivery{{ID: "sold-out"}} }},
	{"partial restore", PropertyRestores, func(f *fixture) { f.restore.Counters["wallet"] = 100 }},
	{"restore that loses a hold", PropertyRestores, func(f *fixture) { clear(f.restore.ActiveHolds) }},
	{"restore of older data", PropertyRestores, func(f *fixture) { f.restore.Interval = getStepInterval(14) }},
	{"restore without an outcome", PropertyRestores, func(f *fixture) { f.restore.Outcomes = map[string]Status{"purchase": StatusNotFound} }},
	{"restore that is no prefix", PropertyStrictOrder, func(f *fixture) {
		f.restore.End, f.restore.Orders[f.refund.ID], f.restore.Counters["unique"] = time.Hour, true, 1
	}},
	{"read of only the later of two commits", PropertyStrictOrder, func(f *fixture) {
		f.addCommit(40, Transaction{ID: "later", Deltas: deltas{"b": 1}}).Calls[0].Interval = getStepInterval(46)
		f.addCommit(44, Transaction{ID: "earlier", Deltas: deltas{"a": 1}})
		f.addObservation(42, Observation{Kind: KindRead, Counters: deltas{"a": 0, "b": 1}}).End = time.Minute
	}},
	{"slow resolution", PropertyResolution, (*fixture).addFailedResolutions},
	{"outage of all shards", PropertyIsolation, func(f *fixture) {
		f.Faults = []Fault{{Interval: Interval{40 * time.Second, 50 * time.Second}, IsolatesOneShard: true}}
		for index := range minProbeCount {
			f.addTransaction(47, Transaction{ID: fmt.Sprint("probe-", index)}, Call{Status: StatusRefused})
		}
	}},
}

func TestInvalidRecordsViolateTheirProperty(t *testing.T) {
	for _, invalid := range invalidRecords {
		f := newFixture()
		invalid.corrupt(f)
		if violated := CheckRecord(&f.Record).ListViolated(); !slices.Contains(violated, invalid.expected) {
			t.Errorf("%s: violated properties are %v, expected %s", invalid.name, violated, invalid.expected)
		}
	}
}

func TestValidRecordPasses(t *testing.T) {
	f := newFixture()
	f.addFailedResolutions()
	f.Faults = []Fault{{Interval: Interval{45 * time.Second, 55 * time.Second}}}
	if result := CheckRecord(&f.Record); len(result.ListViolated()) > 0 {
		t.Errorf("unexpected violations:\n%v", result)
	}
}
