package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

func TestLeaderListsItsBusiestSlotFirst(t *testing.T) {
	for _, commitRounds := range []int{1, 2} {
		h, hotKey := newHarness(t), getKey("train", 1)
		for _, engine := range h.engines {
			engine.env.Options.CommitRounds = commitRounds
		}
		h.expectStatus(h.sendCommit("load", kv.PutCounter(hotKey, 0, 0, 1<<30)), kv.StatusCommitted)
		for number := range 2000 {
			h.sendCommit(fmt.Sprint("purchase", number), kv.Add(hotKey, 1), kv.Put(fmt.Sprint("order", number), nil))
			h.runFor(time.Millisecond)
		}
		h.expectCounter(hotKey, 2000)
		loads := h.engines[1].ListSlotLoads(h.now)
		if len(loads) < 2 || loads[0].Slot != keyspace.GetSlot(hotKey) || loads[0].AccessesPerSecond < 5*loads[1].AccessesPerSecond {
			t.Errorf("commit_rounds=%d: loads are %+v, expected slot %d far above the others", commitRounds, loads, keyspace.GetSlot(hotKey))
		}
		if h.engines[1].SetLeader(h.now, 2, 0, false); h.engines[1].ListSlotLoads(h.now) != nil {
			t.Errorf("commit_rounds=%d: a follower lists loads, expected none", commitRounds)
		}
	}
}
