package txn

import (
	_ "embed"
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
)

//go:embed testdata/escrow-blocks.txt
var storedBlocks string

// In each stored state, shard 1 has an escrow block of a counter of 98 on shard 0, which has had one addition. In all but
// "unspent" and "only-intent-commits" it has spent 2 units. An intent takes one more, and one from a counter of 10 on shard 2.
var expectedBlockResults = map[string]struct {
	counter, otherCounter int64
	hasIntent             bool
}{
	"unspent":             {98, 10, false},
	"spent":               {96, 10, false},
	"intent-commits":      {95, 9, true},
	"intent-aborts":       {96, 10, true},
	"only-intent-commits": {97, 9, true},
}

// restoreShards starts the next term on the metadata of each shard.
func (h *harness) restoreShards(metadata [][]byte) {
	h.t.Helper()
	for shard, engine := range h.engines {
		engine.SetLeader(h.now, 2, engine.env.Self.GetReplica(), false)
		if err := engine.Restore(metadata[shard]); err != nil {
			h.t.Fatal(err)
		}
		engine.SetLeader(h.now, 2, engine.env.Self.GetReplica(), true)
	}
}

func TestStoredEscrowBlocksAreSettled(t *testing.T) {
	for line := range strings.Lines(storedBlocks) {
		if fields := strings.Fields(line); fields[0] != "#" {
			t.Run("format "+fields[0]+" "+fields[1], func(t *testing.T) { checkStoredBlock(t, fields[1], fields[2:]) })
		}
	}
}

func checkStoredBlock(t *testing.T, stateName string, fields []string) {
	t.Helper()
	var stored [][]byte
	for _, field := range fields {
		decoded, err := hex.DecodeString(field)
		if err != nil {
			t.Fatal(err)
		}
		stored = append(stored, decoded)
	}
	h, expected, counter, other := newDefaultHarness(t), expectedBlockResults[stateName], getKey("counter", 0), getKey("other", 2)
	h.stores[0].Put(counter, stored[testShardCount])
	h.stores[2].Put(other, stored[testShardCount+1])
	h.restoreShards(stored)
	if expected.hasIntent {
		// The recovery needs shard 2, so the block is in doubt meanwhile.
		h.isDropped = func(message envelope) bool { return message.to.GetShard() == 2 }
		h.runFor(4 * time.Second)
		if status := h.engines[0].GetStatus(h.now); status.InDoubtCount != 1 {
			t.Fatalf("shard 0 has %d in-doubt attempts, expected the block", status.InDoubtCount)
		}
		h.expectStatus(h.sendCommit(getKey("f", 0), kv.Add(counter, 0)), kv.StatusCommitted)
		h.isDropped = func(envelope) bool { return false }
	}
	h.expectIdle()
	h.expectCounter(other, expected.otherCounter)
	value, _ := h.stores[0].Get(counter)
	expectedDeltaCount := uint64(1 + 98 - expected.counter)
	if expected.hasIntent {
		expectedDeltaCount++
	}
	if row, err := format.DecodeRow(value); err != nil || row.Counter != expected.counter || row.Version.DeltaCount != expectedDeltaCount {
		t.Errorf("the counter is %+v with error %v, expected %d after %d additions", row, err, expected.counter, expectedDeltaCount)
	}
}
