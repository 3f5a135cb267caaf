package lock

import (
	"fmt"
	"math"
	"testing"

	"github.com/puckett-rail/puckett/kv"
)

// findBucketNeighbor returns another key with the delete counter of key.
func findBucketNeighbor(key string) string {
	for index := 0; ; index++ {
		if other := fmt.Sprint("other", index); hashKey(other)%deleteBucketCount == hashKey(key)%deleteBucketCount {
			return other
		}
	}
}

// commitUnpinned commits operation, and lets the table drop its entry.
func (f *fixture) commitUnpinned(t *testing.T, operation kv.Operation) {
	t.Helper()
	r := f.prepareRequest(1, operation)
	expectVerdict(t, Granted, r)
	f.CommitWrites(&r.Request, 2, func(Write, uint64) {})
}

func (f *fixture) fetchKey(priority int64, key string, mode Mode, scope Scope) *testRequest {
	r := newTestRequest(priority)
	r.Purpose = PurposeFetch
	f.BuildFetch(&r.Request, []string{key}, mode, scope)
	r.verdict = f.AcquireLocks(&r.Request, 0)
	return r
}

func TestLockedAbsentRowIgnoresDeletesOfOtherKeys(t *testing.T) {
	f := newFixture(1, math.MaxInt64)
	fetched, _ := f.FetchRow(&f.fetchKey(1, "absent", ModeExclusive, ScopeAll).Request, "absent")
	f.commitUnpinned(t, kv.Delete(findBucketNeighbor("absent")))
	if !f.ValidateReads([]ReadStamp{{Key: "absent", Token: fetched.Token}}) {
		t.Error("the read of a locked absent row is stale after a delete of another key")
	}
}

func TestAbsentRowDetectsItsOwnDelete(t *testing.T) {
	for _, keepsEntry := range []bool{false, true} {
		f := newFixture(1, math.MaxInt64)
		fetch := f.fetchKey(1, "absent", ModeExclusive, ScopeNone)
		fetched, _ := f.FetchRow(&fetch.Request, "absent")
		if !keepsEntry {
			f.abortRequest(fetch)
		}
		f.commitUnpinned(t, kv.Put("absent", nil))
		f.commitUnpinned(t, kv.Delete("absent"))
		if f.ValidateReads([]ReadStamp{{Key: "absent", Token: fetched.Token}}) {
			t.Errorf("keepsEntry %t: the read is current after an insert and a delete", keepsEntry)
		}
	}
}

// evaluationCounter counts the evaluations of a waiter with a Deferral. Each resets Failures to nil, and
// HandleFreeUnits follows each visit of the waiter in a queue.
type evaluationCounter struct {
	testRequest
	evaluationCount int
}

func (r *evaluationCounter) HandleFreeUnits() {
	if r.Failures == nil {
		r.evaluationCount++
		r.Failures = []kv.Failure{}
	}
}

func TestWideWaiterIsEvaluatedOncePerRelease(t *testing.T) {
	const keyCount = 200
	f := newFixture(1, math.MaxInt64)
	var operations []kv.Operation
	for index := range keyCount {
		operations = append(operations, kv.Put(fmt.Sprint("key", index), nil))
	}
	first, second := f.prepareRequest(1, operations...), f.prepareRequest(2, operations...)
	third := &evaluationCounter{testRequest: *newTestRequest(3, operations...)}
	third.Handler, third.Policy.Deferral = third, DeferScarceUnits
	f.submitRequest(&third.testRequest)
	f.commitRequest(first)
	expectVerdict(t, Granted, second)
	if third.evaluationCount != 1 {
		t.Errorf("one release of %d keys evaluated the next waiter %d times, expected 1", keyCount, third.evaluationCount)
	}
	f.commitRequest(second)
	expectVerdict(t, Granted, &third.testRequest)
}

// A fetch must not visit the other holders of its key. Their claims are detached here, so a visit panics.
func TestSharedFetchVisitsNoOtherHolder(t *testing.T) {
	f := newFixture(1, math.MaxInt64)
	var readers []*testRequest
	for index := range int64(100) {
		readers = append(readers, f.fetchKey(index, "a", ModeShared, ScopeAll))
	}
	for _, reader := range readers {
		reader.claims[0].request = nil
	}
	last := f.fetchKey(100, "a", ModeShared, ScopeAll)
	if fetched, _ := f.FetchRow(&last.Request, "a"); last.verdict != Granted || !fetched.IsLocked {
		t.Fatalf("verdict %d and IsLocked %t, expected a granted lock", last.verdict, fetched.IsLocked)
	}
	for _, reader := range readers {
		reader.claims[0].request = &reader.Request
	}
	// The owner of the last lock waits for all other owners, but not for itself.
	writer := f.prepareRequest(100, kv.Put("a", nil))
	for _, reader := range readers {
		expectVerdict(t, Waiting, writer)
		f.abortRequest(reader)
	}
	expectVerdict(t, Granted, writer)
}
