package lock

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/puckett-rail/puckett/kv"
)

// mapSource has all its rows in memory.
type mapSource map[string]kv.Row

func (s mapSource) GetRow(key string) kv.Row { return s[key] }

func (s mapSource) GetCachedRow(key string) (kv.Row, bool) { return s[key], true }

func (mapSource) BeginLoad(string, func(kv.Row)) { panic("every row is cached") }

var coachKeys, fareKeys = []string{"{t}c0", "{t}c1"}, []string{"{t}f0", "{t}f1", "{t}f2"}

// newTrainFixture has coaches of unitCount free units of 8 bits, and fares with 2 of 4 units.
func newTrainFixture(unitCount int) (*fixture, mapSource) {
	rows := mapSource{}
	for _, key := range coachKeys {
		rows[key] = kv.Row{Kind: kv.RowBytes, Value: make([]byte, unitCount), Version: kv.Version{Timestamp: 1}}
	}
	for _, key := range fareKeys {
		rows[key] = kv.Row{Kind: kv.RowCounter, Counter: 2, Max: 4, Version: kv.Version{Timestamp: 1}}
	}
	return &fixture{Table: NewTable(1, maps.Clone(rows), getTestTraits), clock: 1}, rows
}

func (f *fixture) prepareTrainRequest(priority int64, operations ...kv.Operation) *testRequest {
	r := newTestRequest(priority, operations...)
	f.BuildClaims(&r.Request)
	f.LoadCachedRows(&r.Request)
	r.verdict = f.AcquireLocks(&r.Request, 0)
	return r
}

func claimSeats(count int) kv.Operation { return kv.ClaimBits(coachKeys, 8, 1, count, 0) }

func expectSelection(t *testing.T, r *testRequest, key string, units ...int) {
	t.Helper()
	expectVerdict(t, Granted, r)
	step := &r.Steps[slices.IndexFunc(r.Steps, func(step Step) bool { return step.HasSelection() })]
	if bits := step.GetBits(); step.Key != key || !slices.Equal(bits.GetUnits(), units) {
		t.Fatalf("request of priority %d has units %v of %s, expected %v of %s", r.Owner.Priority, bits.GetUnits(), step.Key, units, key)
	}
}

// executeExactly runs operations on rows with the search of kv.ClaimBits and kv.AddFirst, and returns the keys that they wrote.
func executeExactly(rows mapSource, operations []kv.Operation, timestamp uint64) (keys []string, hasFailed bool) {
	for _, operation := range operations {
		reason := kv.FailureNoCandidate
		for key := range operation.ListKeys() {
			row := rows[key]
			if reason = row.Apply(&operation, timestamp); reason == kv.FailureNone {
				rows[key], keys = row, append(keys, key)
			}
			if reason != kv.FailureNoCandidate {
				break
			}
		}
		if reason != kv.FailureNone {
			return nil, true
		}
	}
	return keys, false
}

func drawTrainOperation(t *rapid.T) kv.Operation {
	coach, fare := rapid.SampledFrom(coachKeys).Draw(t, "coach"), rapid.SampledFrom(fareKeys).Draw(t, "fare")
	mask, delta := rapid.Uint64Range(1, 3).Draw(t, "mask"), rapid.SampledFrom([]int64{-2, -1, -1, 1, 2}).Draw(t, "delta")
	units, limit := rapid.SliceOfNDistinct(rapid.IntRange(0, 2), 1, 2, rapid.ID).Draw(t, "units"), rapid.Int64Range(0, 4).Draw(t, "limit")
	return rapid.SampledFrom([]kv.Operation{
		kv.ClaimBits(coachKeys, 8, mask, len(units), 0), kv.ClaimBits(coachKeys, 8, mask, 1, 0), kv.ClaimBits([]string{coach}, 8, mask, len(units), 2),
		kv.ClaimUnits(coach, 8, mask, units), kv.ReleaseBits(coach, 8, mask, units), kv.ReleaseBits(coach, 8, mask, units[:1]),
		kv.AddFirst(fareKeys, delta), kv.AddFirst(fareKeys[1:], delta), kv.Add(fare, delta), kv.Add(fare, delta).WithResultMin(limit),
		kv.Add(fare, delta).WithResultMax(limit), kv.Put(coach, []byte{1, 0, 2}), kv.CheckExists(coach), kv.Delete(coach), kv.PutCounter(fare, limit, 0, 4),
		kv.Add(coach, delta), kv.ClaimUnits(fare, 8, mask, units),
	}).Draw(t, "operation")
}

// trainModel compares a table with the serial execution of its commits.
type trainModel struct {
	*fixture
	rows         mapSource
	operations   map[*testRequest][]kv.Operation
	requests     []*testRequest
	verdictCount int
}

func listWrites(r *testRequest) (writes []kv.Operation) {
	for _, step := range r.Steps {
		if step.Role == StepRequested || step.Role == StepSelected {
			writes = append(writes, step.Operation)
		}
	}
	return writes
}

// checkRejections verifies that each new failure holds whichever holders commit, and ends those requests.
func (m *trainModel) checkRejections(t *rapid.T) {
	for {
		m.DispatchLongQueues()
		index := slices.IndexFunc(m.requests, func(r *testRequest) bool { return r.verdict == Failed || r.verdict == Granted && r.HasFailed() })
		if index < 0 {
			return
		}
		rejected := m.requests[index]
		holders := slices.DeleteFunc(slices.Clone(m.requests), func(r *testRequest) bool { return !r.IsHolding() || r.HasFailed() })
		// A holder that was granted after the failure is not part of its outcomes.
		holders = slices.DeleteFunc(holders, func(r *testRequest) bool { return r.verdictNumber > rejected.verdictNumber })
		for subset := range 1 << len(holders) {
			rows := maps.Clone(m.rows)
			for position, holder := range holders {
				if subset>>position&1 == 1 {
					executeExactly(rows, listWrites(holder), m.clock+1)
				}
			}
			if _, hasFailed := executeExactly(rows, m.operations[rejected], m.clock+2); !hasFailed {
				t.Fatalf("%+v failed with %+v, but succeeds on %+v after the holders %b", m.operations[rejected], rejected.Failure, m.rows, subset)
			}
		}
		m.requests = slices.Delete(m.requests, index, index+1)
		m.abortRequest(rejected)
	}
}

func (m *trainModel) commitHolder(t *rapid.T, r *testRequest) {
	exactKeys, _ := executeExactly(maps.Clone(m.rows), slices.DeleteFunc(slices.Clone(m.operations[r]), func(o kv.Operation) bool { return o.Key[3] != 'f' }), m.clock+1)
	keys, hasFailed := executeExactly(m.rows, listWrites(r), m.clock+1)
	if keys = slices.DeleteFunc(keys, func(key string) bool { return key[3] != 'f' }); hasFailed || !slices.Equal(keys, exactKeys) {
		t.Fatalf("the steps %+v wrote the fares %v with failure %t, expected %v", r.Steps, keys, hasFailed, exactKeys)
	}
	m.commitRequest(r)
	for key, expected := range m.rows {
		if actual, _ := m.PeekRow(key); actual.Counter != expected.Counter || !bytes.Equal(actual.Value, expected.Value) || actual.Version != expected.Version {
			t.Fatalf("row %s is %+v, expected %+v", key, actual, expected)
		}
	}
}

// restoreHolders replaces the table with one that has only the steps of the holders, as under a new leader.
func (m *trainModel) restoreHolders() {
	holders := slices.DeleteFunc(m.requests, func(r *testRequest) bool { return !r.IsHolding() })
	m.Table, m.requests = NewTable(2, maps.Clone(m.rows), getTestTraits), nil
	for _, holder := range holders {
		r := newTestRequest(holder.Owner.Priority)
		r.Steps = slices.DeleteFunc(slices.Clone(holder.Steps), func(step Step) bool { return step.Role == StepUnused })
		m.BuildClaims(&r.Request)
		m.LoadCachedRows(&r.Request)
		m.RestoreLocks(&r.Request)
		m.requests, m.operations[r] = append(m.requests, r), m.operations[holder]
	}
}

func TestChoicesAndConditionsMatchASerialExecution(t *testing.T) {
	const maxRequestCount = 7
	rapid.Check(t, func(t *rapid.T) {
		m, now := &trainModel{operations: map[*testRequest][]kv.Operation{}}, time.Duration(0)
		m.fixture, m.rows = newTrainFixture(3)
		for priority := range int64(60) {
			holderIndex := slices.IndexFunc(m.requests[rapid.IntRange(0, len(m.requests)).Draw(t, "start"):], (*testRequest).IsHolding)
			switch action := rapid.IntRange(0, 19).Draw(t, "action"); {
			case action == 0:
				m.restoreHolders()
			case action < 3:
				now += 20 * time.Millisecond
				m.WoundHolders(now)
			case action < 12 && len(m.requests) < maxRequestCount:
				operations := rapid.SliceOfN(rapid.Custom(drawTrainOperation), 1, 3).Draw(t, "operations")
				if kv.ValidateOperations(operations) != nil {
					continue
				}
				r := newTestRequest(priority, operations...)
				r.Policy.OnFailure = rapid.SampledFrom([]FailurePolicy{FailureReleasesLocks, FailureKeepsLocks}).Draw(t, "policy")
				m.BuildClaims(&r.Request)
				m.LoadCachedRows(&r.Request)
				r.verdictCount = &m.verdictCount
				r.HandleVerdict(m.AcquireLocks(&r.Request, now))
				m.requests, m.operations[r] = append(m.requests, r), operations
			case holderIndex >= 0:
				holders := slices.DeleteFunc(slices.Clone(m.requests), func(r *testRequest) bool { return !r.IsHolding() })
				r := rapid.SampledFrom(holders).Draw(t, "holder")
				if m.requests = slices.DeleteFunc(m.requests, func(other *testRequest) bool { return other == r }); action%3 == 0 {
					m.abortRequest(r)
				} else {
					m.commitHolder(t, r)
				}
			}
			m.checkRejections(t)
			if err := m.CheckInvariants(); err != nil {
				t.Fatal(err)
			}
			isDraining := slices.ContainsFunc(m.queues, func(queue *waitQueue) bool { return queue.isDraining })
			if len(m.requests) > 0 && !slices.ContainsFunc(m.requests, (*testRequest).IsHolding) && !isDraining {
				t.Fatalf("%d requests wait without a holder; the first has %+v", len(m.requests), m.operations[m.requests[0]])
			}
		}
	})
}

func TestClaimPassesOverReservedUnitsAndWaitsForTheLastOnes(t *testing.T) {
	f, _ := newTrainFixture(3)
	first, second, third := f.prepareTrainRequest(1, claimSeats(2)), f.prepareTrainRequest(2, claimSeats(2)), f.prepareTrainRequest(3, claimSeats(2))
	expectSelection(t, first, coachKeys[0], 0, 1)
	expectSelection(t, second, coachKeys[1], 0, 1)
	expectVerdict(t, Waiting, third)
	expectSelection(t, f.prepareTrainRequest(4, claimSeats(1)), coachKeys[0], 2)
	expectVerdict(t, Failed, f.prepareTrainRequest(5, claimSeats(4)))
	fourth := f.prepareTrainRequest(6, claimSeats(2))
	f.abortRequest(second)
	expectSelection(t, third, coachKeys[1], 0, 1)
	f.commitRequest(first)
	expectVerdict(t, Waiting, fourth)
	f.commitRequest(third)
	expectVerdict(t, Failed, fourth)
}

func TestReleaseWaitsForReservedBitsAndSeesItsOwnChanges(t *testing.T) {
	f, _ := newTrainFixture(1)
	release := kv.ReleaseBits(coachKeys[0], 8, 1, []int{0})
	f.commitRequest(f.prepareTrainRequest(1, claimSeats(1), claimSeats(1)))
	exchange, repeated := f.prepareTrainRequest(2, release, claimSeats(1)), f.prepareTrainRequest(3, release)
	expectSelection(t, exchange, coachKeys[0], 0)
	expectVerdict(t, Waiting, repeated)
	f.commitRequest(exchange)
	last := f.prepareTrainRequest(4, release)
	expectVerdict(t, Granted, repeated)
	expectVerdict(t, Waiting, last)
	f.commitRequest(repeated)
	expectVerdict(t, Failed, last)
}

// The first claim prefers unit 1 only because unit 0 is reserved.
func TestPreferredUnitsRejectNoLaterOperation(t *testing.T) {
	f, _ := newTrainFixture(2)
	holder := f.prepareTrainRequest(1, claimSeats(1))
	r := f.prepareTrainRequest(2, claimSeats(1), kv.ClaimUnits(coachKeys[0], 8, 1, []int{1}))
	expectVerdict(t, Waiting, r)
	f.abortRequest(holder)
	expectSelection(t, r, coachKeys[0], 0)
}

func TestLockedCandidateCausesAWaitAndNoRejection(t *testing.T) {
	f, _ := newTrainFixture(1)
	f.commitRequest(f.prepareTrainRequest(1, claimSeats(1)))
	put := f.prepareTrainRequest(2, kv.Put(coachKeys[0], []byte{0}))
	passing := f.prepareTrainRequest(3, claimSeats(1))
	expectSelection(t, passing, coachKeys[1], 0)
	f.commitRequest(passing)
	waiting := f.prepareTrainRequest(4, claimSeats(1))
	expectVerdict(t, Waiting, waiting)
	f.commitRequest(put)
	expectSelection(t, waiting, coachKeys[0], 0)
}

func TestClaimIsRefusedOnlyIfAllUnitsThatItAwaitsAreInDoubt(t *testing.T) {
	f, _ := newTrainFixture(1)
	first, second := f.prepareTrainRequest(1, claimSeats(1)), f.prepareTrainRequest(2, claimSeats(1))
	f.SetDoubt(&first.Request, kv.RefusalInDoubt)
	r := f.prepareTrainRequest(3, claimSeats(1))
	expectVerdict(t, Waiting, r)
	f.commitRequest(second)
	expectVerdict(t, InDoubt, r)
}

// Each release could complete a pair of free units, so a stream of them would leave the claim undecided.
func TestDrainStopsBitReleasesForAWaitingClaim(t *testing.T) {
	f, _ := newTrainFixture(2)
	f.commitRequest(f.prepareTrainRequest(1, kv.ClaimUnits(coachKeys[0], 8, 3, []int{0, 1}), kv.ClaimUnits(coachKeys[1], 8, 3, []int{0, 1})))
	holder := f.prepareTrainRequest(2, kv.ReleaseBits(coachKeys[0], 8, 1, []int{0}))
	claim := f.prepareTrainRequest(3, claimSeats(1))
	f.WoundHolders(minCommitTime)
	release := f.prepareTrainRequest(4, kv.ReleaseBits(coachKeys[0], 8, 1, []int{1}))
	expectVerdict(t, Waiting, claim, release)
	f.abortRequest(holder)
	expectVerdict(t, Failed, claim)
}

// A stream of younger choices that abort could keep the units of a waiter reserved forever.
func TestStrictDrainStopsChoicesBehindALastingWaiter(t *testing.T) {
	for name, operations := range map[string][3]kv.Operation{
		"bits":  {kv.ClaimUnits(coachKeys[0], 8, 1, []int{0}), kv.ClaimBits(coachKeys[:1], 8, 1, 2, 0), kv.ClaimBits(coachKeys[:1], 8, 1, 1, 0)},
		"fares": {kv.Add(fareKeys[0], -1), kv.AddFirst(fareKeys, -2), kv.AddFirst(fareKeys, -1)},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newTrainFixture(2)
			holder, waiter := f.prepareTrainRequest(1, operations[0]), f.prepareTrainRequest(3, operations[1])
			submitChoice := func(priority int64, expected Verdict) {
				t.Helper()
				r := f.prepareTrainRequest(priority, operations[2])
				expectVerdict(t, expected, r)
				f.abortRequest(r)
			}
			f.WoundHolders(minCommitTime)
			submitChoice(4, Granted)
			f.WoundHolders((1 + lenientCommitCount) * minCommitTime)
			submitChoice(2, Granted)
			younger := f.prepareTrainRequest(5, operations[2])
			expectVerdict(t, Waiting, waiter, younger)
			f.abortRequest(holder)
			expectVerdict(t, Granted, waiter)
			f.abortRequest(waiter)
			expectVerdict(t, Granted, younger)
		})
	}
}

func TestConditionDelaysOnlyTheAdditionsThatCouldCrossIt(t *testing.T) {
	f := newFixture(10, math.MaxInt64)
	agency := f.prepareRequest(1, kv.Add("a", -2).WithResultMin(5))
	expectVerdict(t, Granted, agency, f.prepareRequest(2, kv.Add("a", -2)))
	if _, isReserved := f.ReserveAddition("a", -2, 0); isReserved {
		t.Fatal("a reservation has crossed the floor of 5")
	}
	expectVerdict(t, Granted, f.prepareRequest(3, kv.Add("a", -1)))
	buyer := f.prepareRequest(4, kv.Add("a", -1))
	expectVerdict(t, Waiting, buyer)
	expectVerdict(t, Failed, f.prepareRequest(5, kv.Add("a", -6).WithResultMin(5)))
	f.commitRequest(agency)
	expectVerdict(t, Granted, buyer)
}

func TestRowAboveTheBitLimitIsRejectedWithoutItsValue(t *testing.T) {
	f, _ := newTrainFixture(kv.MaxBitRowBytes + 1)
	r := f.prepareTrainRequest(1, claimSeats(1))
	if r.verdict != Failed || r.Failure.Reason != kv.FailureRowTooLarge || len(f.ListPartialKeys()) != len(coachKeys) {
		t.Fatalf("verdict is %d with %+v and the partial keys %v, expected row_too_large without values", r.verdict, r.Failure, f.ListPartialKeys())
	}
	f, _ = newTrainFixture(kv.MaxBitRowBytes)
	expectSelection(t, f.prepareTrainRequest(1, kv.ClaimUnits(coachKeys[0], 8, 1, []int{kv.MaxBitRowBytes - 1})), coachKeys[0], kv.MaxBitRowBytes-1)
}

// BenchmarkClaim is a claim of four seats on a train of 13 coaches of 80 seats, of which soldCoachCount are sold out.
func BenchmarkClaim(b *testing.B) {
	for name, soldCoachCount := range map[string]int{"half sold": 6, "sold out": 13} {
		b.Run(name, func(b *testing.B) {
			rows, keys := mapSource{}, make([]string, 13)
			f := &fixture{Table: NewTable(1, rows, getTestTraits)}
			for index := range keys {
				keys[index] = "seats/{train-100}/" + string(rune('a'+index))
				rows[keys[index]] = kv.Row{Kind: kv.RowBytes, Value: bytes.Repeat([]byte{byte(min(max(soldCoachCount-index, 0), 1))}, 160)}
				f.PinKey(keys[index])
			}
			operation, r := kv.ClaimBits(keys, 16, 0x0f1, 4, 4), newTestRequest(1)
			b.ReportAllocs()
			for b.Loop() {
				r.Reset()
				r.Handler, r.Steps = r, append(r.Steps, Step{Operation: operation})
				f.BuildClaims(&r.Request)
				f.LoadCachedRows(&r.Request)
				f.AcquireLocks(&r.Request, 0)
				f.ReleaseRequest(&r.Request)
			}
		})
	}
}

// The end of a waiter wakes the others only if the counter has units left, so a delta that needs none must not be behind it.
func TestAdditionOfZeroPassesAWaiterForUnits(t *testing.T) {
	f := newFixture(5, 8)
	f.prepareRequest(1, kv.Add("a", 3))
	expectVerdict(t, Waiting, f.prepareRequest(2, kv.Add("a", 1)))
	expectVerdict(t, Granted, f.prepareRequest(3, kv.Add("a", 0)))
}

// BenchmarkWaitingClaims is one change of a coach while 1,000 claims wait for the reserved units of a train of 13 coaches.
func BenchmarkWaitingClaims(b *testing.B) {
	rows, keys := mapSource{}, make([]string, 13)
	f := &fixture{Table: NewTable(1, rows, getTestTraits)}
	for index := range keys {
		keys[index] = "seats/{train-100}/" + string(rune('a'+index))
		rows[keys[index]] = kv.Row{Kind: kv.RowBytes, Value: make([]byte, 160)}
	}
	for priority := range int64(13*80/4 + 1000) {
		f.prepareTrainRequest(priority, kv.ClaimBits(keys, 16, 0x0f1, 4, 4))
	}
	for b.Loop() {
		f.markQueueChanged(f.queues[0])
		f.DispatchLongQueues()
	}
}

// BenchmarkDeferredWaiters is one pass over 10,000 additions to a scarce counter that await the votes of other shards.
func BenchmarkDeferredWaiters(b *testing.B) {
	f := newFixture(2, math.MaxInt64)
	f.prepareRequest(0, kv.Add("a", -1))
	for priority := range int64(10_000) {
		r := newTestRequest(1+priority, kv.Add("a", -2+min(priority, 1)))
		r.Policy.Deferral = DeferScarceUnits
		f.submitRequest(r)
	}
	for b.Loop() {
		f.markQueueChanged(f.queues[0])
		f.DispatchLongQueues()
	}
}
