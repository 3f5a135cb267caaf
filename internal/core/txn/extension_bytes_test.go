package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

func TestConcurrentExtensionsRespectTheAdmissionLimit(t *testing.T) {
	// maxUnappliedBytes is four times the requests that a coordinator admits.
	const holdCount, transactionCount, maxUnappliedBytes = 16, 160, 32 << 20
	h := newHarness(t)
	// A new leader refuses holds until it has sampled the clocks of its followers.
	h.runFor(time.Second)
	var puts, extensions []kv.Operation
	holdOperations := []kv.Operation{kv.Hold(time.Hour)}
	for _, key := range listKeys(0, 60, 1000) {
		puts, holdOperations = append(puts, kv.PutCounter(key, 0, 0, holdCount)), append(holdOperations, kv.Add(key, 1))
	}
	h.expectStatus(h.sendCommit(getKey("create", 0), puts...), kv.StatusCommitted)
	for index := range holdCount {
		holdID := getKey(fmt.Sprint("hold", index, "-"), 0)
		h.expectStatus(h.sendCommit(holdID, holdOperations...), kv.StatusCommitted)
		extensions = append(extensions, kv.ExtendHold(holdID, 2*time.Hour))
	}
	// The transactions are admitted while an undecided one has the lock of the first hold.
	h.blockVotes()
	h.sendCommit(getKey("blocker", 0), extensions[0], kv.Put(getKey("row", 1), nil))
	for index := range transactionCount {
		h.sendCommit(getKey(fmt.Sprint("extend", index, "-"), 0), extensions...)
		h.runFor(time.Millisecond)
	}
	h.isDropped = func(envelope) bool { return false }
	largestStepBytes := 0
	for range 1000 {
		initialBytes := h.loggedBytes
		h.runFor(time.Millisecond)
		largestStepBytes = max(largestStepBytes, h.loggedBytes-initialBytes)
	}
	t.Logf("the largest step logged %d bytes", largestStepBytes)
	var violation error
	if largestStepBytes > maxUnappliedBytes {
		violation = fmt.Errorf("one step logged %d bytes, expected at most %d", largestStepBytes, maxUnappliedBytes)
	}
	knownbug.ExpectFailure(t, "Concurrent extensions of wide holds exceed the memory limits", violation)
}
