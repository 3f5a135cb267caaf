package session

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

var errSoldOut = errors.New("sold out")

// startPurchase reads a stock row on shard 1 and takes a seat, under an ID of shard 0.
func (h *harness) startPurchase(observe func(*AttemptRecord)) *outcomeResult {
	result, key := &outcomeResult{}, getKey(1, "stock")
	h.Transact(Options{Timeout: 5 * time.Second}, getKey(0, "id"), TransactCall{Observe: observe, Done: result.setResult, Run: func(a *Attempt) {
		a.Fetch([]string{key}, func(rows []kv.Row, err error) {
			if err == nil && rows[0].Counter == 0 {
				err = errSoldOut
			}
			a.Write(kv.Add(key, -1))
			a.Finish(err)
		})
	}})
	return result
}

func TestTransactRerunsWithPriorityAndPinsHotShard(t *testing.T) {
	h := newHarness(t, Config{})
	var records []*AttemptRecord
	result := h.startPurchase(func(record *AttemptRecord) { records = append(records, record) })
	first := h.takeRequest(wire.MethodFetch)
	h.sendResponse(first, newFetchResponse(5, 1, 0))
	commit := h.takeRequest(wire.MethodCommit)
	requireEqual(t, "coordinator without contention", commit.to.GetShard(), 0)
	h.advanceTime(time.Millisecond)
	h.sendResponse(commit, newRefusalResponse(kv.RefusalConflict))

	second := h.takeRequest(wire.MethodFetch)
	requireEqual(t, "owner", second.Owner, first.Owner)
	requireEqual(t, "abort count", second.AbortCount, 1)
	h.sendResponse(second, newFetchResponse(4, 2, 9))
	commit = h.takeRequest(wire.MethodCommit)
	if commit.to.GetShard() != 1 || !commit.IsPinned || !commit.IsInteractive || len(commit.Reads) != 1 || len(commit.Operations) != 1 {
		t.Fatalf("commit %+v, expected one read and one operation pinned to shard 1", commit)
	}
	h.sendResponse(commit, newOutcomeResponse(kv.StatusCommitted))
	result.requireStatus(t, kv.StatusCommitted, kv.RefusalNone)
	requireEqual(t, "attempt count", result.AttemptCount, 2)
	hash, _ := format.HashRequest(nil, commit.Operations, commit.Reads)
	requireEqual(t, "observed hash", records[1].RequestHash, hash)
	requireEqual(t, "first observed read", records[0].Reads[0].Row.Counter, 5)
}

func TestTransactErrorNeedsValidReadsAndNoOutcome(t *testing.T) {
	h := newHarness(t, Config{})
	result := h.startPurchase(nil)
	h.sendResponse(h.takeRequest(wire.MethodFetch), newFetchResponse(0, 10, 0))
	h.sendResponse(h.takeRequest(wire.MethodValidate), newRefusalResponse(kv.RefusalConflict))
	h.sendResponse(h.takeRequest(wire.MethodFetch), newFetchResponse(0, 20, 0))
	h.sendResponse(h.takeRequest(wire.MethodValidate), wire.Response{})
	h.sendResponse(h.takeRequest(wire.MethodGetOutcome), newOutcomeResponse(kv.StatusPending))
	h.advanceTime(minBackoff + sweepInterval)
	h.sendResponse(h.takeRequest(wire.MethodGetOutcome), newOutcomeResponse(kv.StatusNotFound))
	if !errors.Is(result.err, errSoldOut) || result.Status != kv.StatusNotFound || result.Timestamp != 21 {
		t.Fatalf("result %+v, expected errSoldOut at timestamp 21", result)
	}
}

// The first attempt takes the last seat, but its answer is lost. The rerun must not report "sold out".
func TestTransactErrorAfterUnknownCommit(t *testing.T) {
	for recorded, expected := range map[kv.Status]kv.Status{kv.StatusCommitted: kv.StatusCommitted, kv.StatusNotFound: kv.StatusUnknown} {
		h := newHarness(t, Config{})
		result := h.startPurchase(nil)
		h.sendResponse(h.takeRequest(wire.MethodFetch), newFetchResponse(1, 1, 0))
		h.HandleDisconnect(h.takeRequest(wire.MethodCommit).to)
		h.sendResponse(h.takeRequest(wire.MethodCommit), newRefusalResponse(kv.RefusalConflict))
		h.sendResponse(h.takeRequest(wire.MethodFetch), newFetchResponse(0, 2, 0))
		h.sendResponse(h.takeRequest(wire.MethodValidate), wire.Response{})
		h.sendResponse(h.takeRequest(wire.MethodGetOutcome), newOutcomeResponse(recorded))
		result.requireStatus(t, expected, kv.RefusalNone)
	}
}

func TestRefusedTransactReleasesLocks(t *testing.T) {
	h := newHarness(t, Config{})
	result := h.startPurchase(nil)
	fetch := h.takeRequest(wire.MethodFetch)
	h.sendResponse(fetch, newFetchResponse(5, 1, 1))
	h.sendResponse(h.takeRequest(wire.MethodCommit), newRefusalResponse(kv.RefusalOverloaded))
	requireEqual(t, "released owner", h.takeRequest(wire.MethodRelease).Owner, fetch.Owner)
	result.requireStatus(t, kv.StatusRefused, kv.RefusalOverloaded)
}

func TestAbandonedAttemptReleasesLockThatIsGrantedLater(t *testing.T) {
	h := newHarness(t, Config{})
	h.Transact(Options{}, "id", TransactCall{Run: func(a *Attempt) {
		a.Fetch([]string{"key"}, func([]kv.Row, error) {})
		a.Abandon()
	}})
	fetch := h.takeRequest(wire.MethodFetch)
	h.sendResponse(fetch, newFetchResponse(5, 1, 1))
	requireEqual(t, "released owner", h.takeRequest(wire.MethodRelease).Owner, fetch.Owner)
}

func TestAttemptReadsItsWritesWithoutFetchingAgain(t *testing.T) {
	h := newHarness(t, Config{})
	var attempt *Attempt
	h.Transact(Options{}, "id", TransactCall{Run: func(a *Attempt) { attempt = a }})
	var rows []kv.Row
	setRows := func(fetched []kv.Row, _ error) { rows = fetched }
	attempt.Write(kv.Add("key", -1))
	attempt.Fetch([]string{"key", "key"}, setRows)
	h.sendResponse(h.takeRequest(wire.MethodFetch), newFetchResponse(5, 1, 0))
	requireEqual(t, "counter", rows[1].Counter, 4)
	requireEqual(t, "version", rows[1].Version, kv.Version{})
	attempt.Write(kv.Add("key", -2))
	attempt.Fetch([]string{"key"}, setRows)
	h.takeRequests(wire.MethodFetch, 0)
	requireEqual(t, "counter", rows[0].Counter, 2)
}

func TestReadSetContinuesInAnotherSession(t *testing.T) {
	h, key, reads := newHarness(t, Config{}), getKey(2, "key"), &ReadSet{}
	h.Fetch(Options{}, reads, []string{key}, func([]kv.Row, error) {})
	fetch := h.takeRequest(wire.MethodFetch)
	h.sendResponse(fetch, newFetchResponse(5, 3, 8))
	decoded, err := DecodeReadSet(reads.Encode(testClusterID), testClusterID, testShardCount)
	if err != nil || !reflect.DeepEqual(decoded, reads) {
		t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, reads)
	}

	other := newHarness(t, Config{Seed: 1})
	other.Fetch(Options{}, decoded, []string{key}, func(_ []kv.Row, fetchErr error) { err = fetchErr })
	other.sendResponse(other.takeRequest(wire.MethodFetch), newFetchResponse(4, 4, 8))
	requireEqual(t, "refusal for a changed key", getRefusal(err), kv.RefusalConflict)
	if decoded.owner != fetch.Owner || decoded.abortCount != 1 || len(decoded.stamps) != 0 {
		t.Fatalf("read set %+v, expected a second attempt of owner %v", decoded, fetch.Owner)
	}
}

// The token is in the encoding of format 1, without a cluster ID: a fetch of "key" with contention on shard 47, in term 1.
func TestFormat1TokenHasOnlyStaleReads(t *testing.T) {
	token := []byte("\x01\x00\x00\x00\x00\x00\x00\x00\x02\x00\x01\x09\x08\x2f\x01\x2f\x01\x03key\x01\x05\x00")
	staleRead := lock.ReadStamp{Key: "key", Token: lock.ReadToken{Term: 1 | format.ForeignTermFlag, Timestamp: 5}}
	expected := &ReadSet{owner: lock.Owner{Priority: 1, Nonce: 2}, wasUnknown: true, stamps: []lock.ReadStamp{staleRead}}
	if actual, err := DecodeReadSet(token, testClusterID, testShardCount); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
}

func FuzzDecodeReadSet(f *testing.F) {
	f.Add((&ReadSet{contentionScore: 1, contendedShard: 2, stamps: []lock.ReadStamp{{Key: "key"}}}).Encode(testClusterID))
	f.Fuzz(func(t *testing.T, token []byte) {
		reads, err := DecodeReadSet(token, testClusterID, testShardCount)
		if err != nil {
			return
		}
		h, result := newHarness(t, Config{}), &outcomeResult{}
		h.CommitReadSet(Options{}, reads, "id", nil, result.setResult)
		h.Close()
		requireEqual(t, "callback count", result.callCount, 1)
	})
}

func TestSessionIsInLockQueueOnlyAfterAHandoff(t *testing.T) {
	h := newHarness(t, Config{})
	response := newFetchResponse(5, 1, 9)
	response.Fetched[0].Token = lock.ReadToken{Timestamp: 7, Count: 1}
	h.startPurchase(nil)
	h.sendResponse(h.takeRequest(wire.MethodFetch), response)
	h.takeRequest(wire.MethodCommit)
	requireEqual(t, "IsInLockQueue after a decided row", h.IsInLockQueue(), false)

	response.Fetched[0].Token.Timestamp = 0
	h.startPurchase(nil)
	h.sendResponse(h.takeRequest(wire.MethodFetch), response)
	requireEqual(t, "IsInLockQueue after a hand-off", h.IsInLockQueue(), true)
	h.advanceTime(lockQueuePeriod)
	requireEqual(t, "IsInLockQueue after lockQueuePeriod", h.IsInLockQueue(), false)
}
