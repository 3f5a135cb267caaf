package lock

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/puckett-rail/puckett/kv"
)

// fixture is a table over the counters "a" and "b", whose entries stay pinned as unapplied writes would.
type fixture struct {
	*Table
	clock uint64
}

// counterSource has the counters "a" and "b". A row is cached unless loads is set.
type counterSource struct {
	value, maximum int64
	// loads has the completion of each load that has begun.
	loads map[string]func()
}

func (s *counterSource) GetRow(key string) kv.Row {
	if key != "a" && key != "b" {
		return kv.Row{}
	}
	return kv.Row{Kind: kv.RowCounter, Counter: s.value, Max: s.maximum, Version: kv.Version{Timestamp: 1}}
}

func (s *counterSource) GetCachedRow(key string) (kv.Row, bool) { return s.GetRow(key), s.loads == nil }

func (s *counterSource) BeginLoad(key string, onDone func(kv.Row)) {
	s.loads[key] = func() { onDone(s.GetRow(key)) }
}

const controlKey = "control"

func getTestTraits(key string) RowTraits { return RowTraits{IsControlRow: key == controlKey} }

func newFixture(value, maximum int64) *fixture {
	return &fixture{Table: NewTable(1, &counterSource{value: value, maximum: maximum}, getTestTraits), clock: 1}
}

type testRequest struct {
	Request
	verdict     Verdict
	woundCount  int
	loadedCount int
	// verdictNumber orders the last verdict among those of the requests that share verdictCount, which may be nil.
	verdictNumber int
	verdictCount  *int
}

func (r *testRequest) HandleVerdict(verdict Verdict) {
	if r.verdict = verdict; r.verdictCount != nil {
		*r.verdictCount++
		r.verdictNumber = *r.verdictCount
	}
}

func (*testRequest) HandleWaiter() {}

func (r *testRequest) HandleWound() { r.woundCount++ }

func (r *testRequest) HandleLoaded() { r.loadedCount++ }

func newTestRequest(priority int64, operations ...kv.Operation) *testRequest {
	r := &testRequest{}
	r.Handler, r.Owner, r.Policy.AllowsHandoff = r, Owner{Priority: priority}, true
	for index, operation := range operations {
		r.Steps = append(r.Steps, Step{Operation: operation, Index: index})
	}
	return r
}

func (f *fixture) submitRequest(r *testRequest) *testRequest {
	f.BuildClaims(&r.Request)
	r.verdict = f.AcquireLocks(&r.Request, 0)
	return r
}

func (f *fixture) prepareRequest(priority int64, operations ...kv.Operation) *testRequest {
	return f.submitRequest(newTestRequest(priority, operations...))
}

func (f *fixture) fetchRow(priority int64, scope Scope) *testRequest {
	r := newTestRequest(priority)
	r.Purpose = PurposeFetch
	f.BuildFetch(&r.Request, []string{"a"}, ModeExclusive, scope)
	r.verdict = f.AcquireLocks(&r.Request, 0)
	return r
}

// decrementCounter rewrites "a" from the value that a granted fetch read.
func (f *fixture) decrementCounter(fetch *testRequest) *testRequest {
	fetched, _ := f.FetchRow(&fetch.Request, "a")
	r := newTestRequest(fetch.Owner.Priority, kv.PutCounter("a", fetched.Row.Counter-1, 0, math.MaxInt64))
	r.Reads, r.Policy.OnFailure = []ReadStamp{{Key: "a", Token: fetched.Token}}, FailureKeepsLocks
	f.submitRequest(r)
	f.abortRequest(fetch)
	return r
}

func (f *fixture) commitRequest(r *testRequest) {
	f.clock++
	f.CommitWrites(&r.Request, f.clock, func(write Write, _ uint64) { f.PinEntry(write.GetEntry()) })
	f.DispatchEvents()
}

func (f *fixture) abortRequest(r *testRequest) {
	f.ReleaseRequest(&r.Request)
	f.DispatchEvents()
}

func expectVerdict(t *testing.T, expected Verdict, requests ...*testRequest) {
	t.Helper()
	for _, r := range requests {
		if r.verdict != expected {
			t.Fatalf("request of priority %d has verdict %d, expected %d", r.Owner.Priority, r.verdict, expected)
		}
	}
}

func TestReservedUnitsCauseAWaitAndNoRejection(t *testing.T) {
	f := newFixture(3, math.MaxInt64)
	first, second := f.prepareRequest(1, kv.Add("a", -2)), f.prepareRequest(2, kv.Add("a", -1))
	third, fourth := f.prepareRequest(3, kv.Add("a", -2)), f.prepareRequest(4, kv.Add("a", -1))
	expectVerdict(t, Granted, first, second)
	expectVerdict(t, Waiting, third, fourth)
	expectVerdict(t, Failed, f.prepareRequest(5, kv.Add("a", -4)))
	f.abortRequest(first)
	expectVerdict(t, Granted, third)
	f.commitRequest(second)
	expectVerdict(t, Waiting, fourth)
	f.commitRequest(third)
	expectVerdict(t, Failed, fourth)
}

func TestFreedUnitsGoToTheOlderWaiter(t *testing.T) {
	f := newFixture(2, math.MaxInt64)
	holder, older := f.prepareRequest(2, kv.Add("a", -1)), f.prepareRequest(1, kv.Add("a", -2))
	expectVerdict(t, Waiting, older, f.prepareRequest(3, kv.Add("a", -1)))
	expectVerdict(t, Granted, f.prepareRequest(4, kv.Add("a", 1)))
	f.abortRequest(holder)
	expectVerdict(t, Granted, older)
}

func TestDrainEndsAtItsTimeLimit(t *testing.T) {
	f := newFixture(1, math.MaxInt64)
	f.prepareRequest(1, kv.Add("a", -1))
	buyer := f.prepareRequest(2, kv.Add("a", -1))
	f.WoundHolders(minCommitTime)
	refund := f.prepareRequest(3, kv.Add("a", 1))
	expectVerdict(t, Waiting, buyer, refund)
	f.WoundHolders((1 + maxDrainCommitCount) * minCommitTime)
	f.DispatchEvents()
	expectVerdict(t, Granted, refund)
}

func TestDrainStopsRefundsUntilTheWaitersAreAnswered(t *testing.T) {
	f := newFixture(2, math.MaxInt64)
	holder, older := f.prepareRequest(2, kv.Add("a", -1)), f.prepareRequest(1, kv.Add("a", -2))
	buyer, earlyRefund := f.prepareRequest(3, kv.Add("a", -1)), f.prepareRequest(4, kv.Add("a", 1))
	expectVerdict(t, Granted, earlyRefund)
	f.abortRequest(earlyRefund)
	f.WoundHolders(minCommitTime)
	refund := f.prepareRequest(5, kv.Add("a", 1))
	expectVerdict(t, Waiting, older, buyer, refund)
	f.abortRequest(holder)
	expectVerdict(t, Granted, older)
	f.commitRequest(older)
	expectVerdict(t, Failed, buyer)
	f.WoundHolders(minCommitTime)
	f.DispatchEvents()
	expectVerdict(t, Granted, refund)
}

func TestPendingPutPreventsARejectionAndWidensBounds(t *testing.T) {
	f := newFixture(0, math.MaxInt64)
	put, buyer := f.prepareRequest(1, kv.PutCounter("a", 9, 0, 9)), f.prepareRequest(2, kv.Add("a", -1))
	expectVerdict(t, Waiting, buyer)
	if bounds, _ := f.GetBounds("a"); bounds != (kv.Bounds{MayBeCounter: true, Highest: 9}) {
		t.Errorf("bounds %+v, expected 0 to 9", bounds)
	}
	f.commitRequest(put)
	expectVerdict(t, Granted, buyer)
}

func TestFailedRequestWithReadsKeepsItsControlRowLocked(t *testing.T) {
	f := newFixture(3, math.MaxInt64)
	failed := newTestRequest(1, kv.Delete(controlKey), kv.Delete("b"), kv.Add("a", -4))
	failed.Policy.OnFailure = FailureKeepsLocks
	expectVerdict(t, Granted, f.submitRequest(failed), f.prepareRequest(2, kv.Delete("b")))
	expiry := f.prepareRequest(3, kv.Delete(controlKey))
	expectVerdict(t, Waiting, expiry)
	f.abortRequest(failed)
	expectVerdict(t, Granted, expiry)
}

func TestSetBoundsExcludesDeltasAndChangesTheVersion(t *testing.T) {
	f := newFixture(5, 9)
	refund, lowering := f.prepareRequest(1, kv.Add("a", 2)), f.prepareRequest(2, kv.SetMax("a", 6))
	expectVerdict(t, Waiting, lowering)
	f.commitRequest(refund)
	expectVerdict(t, Failed, lowering)
	f.abortRequest(lowering)

	row, _ := f.PeekRow("a")
	raising, buyer := f.prepareRequest(3, kv.SetMin("a", 7)), f.prepareRequest(4, kv.Add("a", -1))
	expectVerdict(t, Granted, raising)
	expectVerdict(t, Waiting, buyer)
	f.commitRequest(raising)
	expectVerdict(t, Failed, buyer, f.prepareRequest(5, kv.CheckVersion("a", row.Version)))
}

func TestDeltasQueueBehindAnOlderWaiterThatWoundsYoungerHolders(t *testing.T) {
	f := newFixture(9, math.MaxInt64)
	older, younger := f.prepareRequest(1, kv.Add("a", -1)), f.prepareRequest(3, kv.Add("a", -1))
	waiter, latecomer := f.prepareRequest(2, kv.CheckExists("a")), f.prepareRequest(4, kv.Add("a", -1))
	expectVerdict(t, Waiting, waiter, latecomer)
	f.WoundHolders(WoundGrace)
	f.WoundHolders(time.Second)
	if older.woundCount != 0 || younger.woundCount != 1 {
		t.Errorf("wound counts %d and %d, expected 0 and 1", older.woundCount, younger.woundCount)
	}
	f.commitRequest(older)
	f.abortRequest(younger)
	expectVerdict(t, Granted, waiter)
	expectVerdict(t, Waiting, latecomer)
}

func TestInDoubtDeltaBlocksOnlyItsOwnUnits(t *testing.T) {
	f := newFixture(3, math.MaxInt64)
	stranded, reader := f.prepareRequest(1, kv.Add("a", -2)), f.fetchRow(2, ScopeAll)
	buyer := f.prepareRequest(3, kv.Add("a", -1))
	f.SetDoubt(&stranded.Request, kv.RefusalInDoubt)
	f.DispatchEvents()
	expectVerdict(t, InDoubt, reader)
	expectVerdict(t, Granted, buyer)
	f.commitRequest(buyer)
	expectVerdict(t, InDoubt, f.prepareRequest(4, kv.Add("a", -1)))
}

func TestHandoffChainCommitsInOrderAndAbortsTogether(t *testing.T) {
	f := newFixture(9, math.MaxInt64)
	var chain []*testRequest
	for priority := range int64(4) {
		chain = append(chain, f.decrementCounter(f.fetchRow(priority, ScopeAll)))
	}
	expectVerdict(t, Granted, chain...)
	f.commitRequest(chain[0])
	if chain[1].HasPredecessor() || !chain[2].HasPredecessor() {
		t.Error("expected only the second request to be free to commit")
	}
	f.commitRequest(chain[1])
	f.abortRequest(chain[2])
	expectVerdict(t, Conflict, chain[3])
	if row, _ := f.PeekRow("a"); row.Counter != 7 {
		t.Errorf("counter is %d, expected 7", row.Counter)
	}
}

func TestAbsentReadDetectsInsertAndDelete(t *testing.T) {
	f := newFixture(0, 0)
	reads := []ReadStamp{{Key: "new", Token: f.getToken(f.PinKey("new"))}}
	if !f.ValidateReads(reads) {
		t.Fatal("a fresh read is not current")
	}
	f.commitRequest(f.prepareRequest(1, kv.Put("new", nil)))
	f.commitRequest(f.prepareRequest(2, kv.Delete("new")))
	if f.ValidateReads(reads) {
		t.Error("the read is current after an insert and a delete")
	}
}

func TestKeySwitchesToItsLockQueueAndBack(t *testing.T) {
	f := newFixture(9, math.MaxInt64)
	for range hotThreshold {
		f.ValidateReads([]ReadStamp{{Key: "a"}})
	}
	locked := f.fetchRow(1, ScopeContended)
	if !locked.HasLocks() {
		t.Fatal("a fetch of a hot key took no lock")
	}
	f.abortRequest(locked)
	for now := time.Duration(0); now < 5*time.Second; now += DecayInterval {
		f.DecayContention(now)
	}
	if f.entries.Len() != 0 || f.fetchRow(2, ScopeContended).HasLocks() {
		t.Error("the key did not return to optimistic mode")
	}
}

func TestStatusHasTheWriteRateOfAHotKey(t *testing.T) {
	const writesPerInterval, expectedRate = 90, 900
	f := newFixture(math.MaxInt32, math.MaxInt64)
	for now := time.Duration(0); now < 5*time.Second; now += DecayInterval {
		f.ValidateReads([]ReadStamp{{Key: "a"}})
		for range writesPerInterval {
			f.commitRequest(f.prepareRequest(1, kv.Add("a", -1)))
		}
		f.DecayContention(now)
	}
	if rate := f.GetStatus(1).HotKeys[0].WritesPerSecond; rate < 0.9*expectedRate || rate > 1.1*expectedRate {
		t.Errorf("write rate is %v, expected about %v", rate, expectedRate)
	}
}

// modelTest compares the table with a brute-force model that tries every subset of the holders.
type modelTest struct {
	*fixture
	rows             map[string]kv.Row
	holders, waiters []*testRequest
}

// applyRequest runs those operations of r that name key, and returns the first failure.
func applyRequest(r *testRequest, key string, row *kv.Row, timestamp uint64) kv.Failure {
	for _, step := range r.Steps {
		if step.Key != key {
			continue
		}
		if reason := row.Apply(&step.Operation, timestamp); reason != kv.FailureNone {
			return kv.Failure{Reason: reason, OperationIndex: step.Index, Key: key}
		}
	}
	return kv.Failure{}
}

func (m *modelTest) visitOutcomes(t *rapid.T, key string, visit func(kv.Row)) {
	for subset := range 1 << len(m.holders) {
		row := m.rows[key]
		for index, holder := range m.holders {
			if subset>>index&1 == 1 && applyRequest(holder, key, &row, kv.UndecidedTimestamp).Reason != kv.FailureNone {
				t.Fatalf("holder %d fails on key %q in outcome %b", index, key, subset)
			}
		}
		visit(row)
	}
}

func (m *modelTest) checkState(t *rapid.T) {
	var settled []*testRequest
	m.waiters = slices.DeleteFunc(m.waiters, func(r *testRequest) bool {
		if r.verdict == Failed {
			m.visitOutcomes(t, r.Failure.Key, func(row kv.Row) {
				if failure := applyRequest(r, r.Failure.Key, &row, kv.UndecidedTimestamp); failure != r.Failure {
					t.Fatalf("rejected with %+v, but one outcome gives %+v", r.Failure, failure)
				}
			})
		}
		if r.verdict != Waiting {
			settled = append(settled, r)
		}
		return r.verdict != Waiting
	})
	for _, r := range settled {
		if r.verdict == Granted {
			m.holders = append(m.holders, r)
		} else {
			m.abortRequest(r)
		}
	}
	for _, r := range m.waiters {
		if m.evaluateRequest(&r.Request) == Granted {
			t.Fatalf("request of priority %d waits, but its locks are available", r.Owner.Priority)
		}
	}
	for key := range m.rows {
		var expected kv.Bounds
		m.visitOutcomes(t, key, func(row kv.Row) { includeRow(&expected, row) })
		if actual, _ := m.GetBounds(key); actual != expected {
			t.Fatalf("bounds of %q are %+v, expected %+v", key, actual, expected)
		}
	}
	if err := m.CheckInvariants(); err != nil || len(m.holders) == 0 && len(m.waiters) > 0 {
		t.Fatalf("%d waiters behind %d holders, invariant error %v", len(m.waiters), len(m.holders), err)
	}
}

func drawOperation(t *rapid.T) kv.Operation {
	key, number := rapid.SampledFrom([]string{"a", "b"}).Draw(t, "key"), rapid.Int64Range(-4, 4).Draw(t, "number")
	return rapid.SampledFrom([]kv.Operation{
		kv.Add(key, number), kv.Add(key, number), kv.Add(key, -1), kv.AddOrCreate(key, number, 0, 8),
		kv.PutCounter(key, number, 0, 8), kv.Delete(key), kv.CheckExists(key), kv.Put(key, nil),
		kv.CheckAbsent(key), kv.CheckVersion(key, kv.Version{Timestamp: 1, DeltaCount: uint64(number+4) / 3}),
		kv.SetMin(key, number), kv.SetMax(key, number+4), kv.SetCounter(key, number+4),
	}).Draw(t, "operation")
}

func TestTableMatchesBruteForceModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &modelTest{fixture: newFixture(5, 8)}
		m.rows = map[string]kv.Row{"a": m.Table.rows.GetRow("a"), "b": m.Table.rows.GetRow("b")}
		t.Repeat(map[string]func(*rapid.T){
			"": m.checkState,
			"prepare": func(t *rapid.T) {
				if len(m.holders)+len(m.waiters) == 7 {
					t.Skip("the model is exponential in the number of holders")
				}
				operations := rapid.SliceOfN(rapid.Custom(drawOperation), 1, 3).Draw(t, "operations")
				m.waiters = append(m.waiters, m.prepareRequest(rapid.Int64Range(0, 9).Draw(t, "priority"), operations...))
			},
			"decide": func(t *rapid.T) {
				if len(m.holders) == 0 {
					t.Skip("no holder")
				}
				index := rapid.IntRange(0, len(m.holders)-1).Draw(t, "holder")
				holder := m.holders[index]
				m.holders = slices.Delete(m.holders, index, index+1)
				if rapid.Bool().Draw(t, "aborts") {
					m.abortRequest(holder)
					return
				}
				for key, row := range m.rows {
					applyRequest(holder, key, &row, m.clock+1)
					m.rows[key] = row
				}
				m.commitRequest(holder)
			},
		})
	})
}
