package txn

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/kv"
)

func TestPacedRequestsShareALogThatSmallOnesSaturate(t *testing.T) {
	h := newHarness(t)
	h.runFor(10 * time.Millisecond)
	engine, putCount := h.engines[0], 0
	// One round applies one batch, and small puts refill the log up to the limit of admission.
	runRound := func() {
		for ; putCount%500 != 499; putCount++ {
			h.sendPinnedCommit(0, fmt.Sprint("small", putCount), kv.Put(getKey(fmt.Sprint("row", putCount, "-"), 0), make([]byte, 3000)))
		}
		putCount, h.now = putCount+1, h.now+5*time.Millisecond
		if engine.Advance(h.now); engine.HasBatch() {
			engine.Apply(h.now, bytes.Clone(engine.TakeBatch()))
		}
		engine.Advance(h.now)
	}
	for range 20 {
		runRound()
	}
	if batchCount := engine.leader.log.CountQueuedBatches(); batchCount < 2 {
		t.Fatalf("%d queued batches, expected a busy log", batchCount)
	}
	key := getKey("large", 0)
	h.sendPinnedCommit(0, "large", kv.Put(key, make([]byte, 100<<10)))
	for range 40 {
		runRound()
	}
	if _, isFound := h.stores[0].Get(key); !isFound {
		t.Error("the large put has not been applied after 40 rounds")
	}
}

func TestPacedRequestsWaitForALogThatAppliesNothing(t *testing.T) {
	const extensionBytes = 64 * wideHoldBytes
	h := newHarness(t)
	var extensions []kv.Operation
	for _, holdID := range h.createWideHolds(extensionBytes / wideHoldBytes) {
		extensions = append(extensions, kv.ExtendHold(holdID, 2*time.Hour))
	}
	h.runFor(10 * time.Millisecond)
	engine := h.engines[0]
	for index := range 12 {
		h.sendPinnedCommit(0, fmt.Sprint("extend", index), extensions...)
	}
	for range 100 {
		h.now += 10 * time.Millisecond
		for engine.Advance(h.now); engine.HasBatch(); {
			engine.TakeBatch()
		}
	}
	if byteCount := engine.leader.log.CountSealedBytes(); byteCount < 8<<20 || byteCount > 8<<20+2*extensionBytes {
		t.Errorf("%d unapplied bytes, expected 8 MiB and at most two extensions of %d", byteCount, extensionBytes)
	}
}
