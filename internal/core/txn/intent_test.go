package txn

import (
	"strconv"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// sendRemotePut has shard 0 coordinate a put on shard 1.
func (h *harness) sendRemotePut(value []byte) uint64 {
	name := strconv.FormatUint(h.lastID, 10) + "-"
	return h.sendCommit(getKey("put"+name, 0), kv.Put(getKey("row"+name, 1), value))
}

func TestCoordinatorChoosesTheNumberOfRounds(t *testing.T) {
	rejectRemotely := func(h *harness) {
		h.expectStatus(h.sendCommit(getKey("rejected", 0), kv.CheckExists(getKey("absent", 1))), kv.StatusRejected)
	}
	cases := map[string]struct {
		prepare       func(h *harness)
		valueBytes    int
		commitRounds  int
		expectedCount uint64
	}{
		"idle":                             {expectedCount: 1},
		"two rounds forced":                {commitRounds: 2},
		"large":                            {valueBytes: maxPooledBytes},
		"large, one round forced":          {valueBytes: maxPooledBytes, commitRounds: 1, expectedCount: 1},
		"saturated host":                   {prepare: func(h *harness) { h.engines[0].SetHostSaturated(true) }},
		"format 1":                         {prepare: func(h *harness) { h.startWithFormat1(0) }, commitRounds: 1},
		"just after a failed vote":         {prepare: rejectRemotely},
		"long after a failed vote":         {prepare: func(h *harness) { rejectRemotely(h); h.runFor(withdrawalBackoff) }, expectedCount: 1},
		"participant's clock is far ahead": {prepare: func(h *harness) { h.engines[1].leader.log.advanceClock(2 * maxVoteDistance) }},
		"another shard is silent": {prepare: func(h *harness) {
			h.isDropped = func(message envelope) bool { return message.to.GetShard() == 2 }
			h.expectStatus(h.sendCommit(getKey("refused", 0), kv.Delete(getKey("row", 2))), kv.StatusRefused)
		}},
		"busy": {expectedCount: maxOneRoundCount, prepare: func(h *harness) {
			// The last put starts at once only if the limit of its participant has room.
			h.engines[0].peers.getPeer(1).voteLimit = flow.Limit{}
			for range maxOneRoundCount {
				h.sendRemotePut(nil)
			}
		}},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			if h.engines[0].options.CommitRounds = c.commitRounds; c.prepare != nil {
				c.prepare(h)
			}
			h.expectStatus(h.sendRemotePut(make([]byte, c.valueBytes)), kv.StatusCommitted)
			h.isDropped = func(envelope) bool { return false }
			if h.expectIdle(); h.engines[0].counters.OneRoundCommits != c.expectedCount {
				t.Errorf("%d commits took one round, expected %d", h.engines[0].counters.OneRoundCommits, c.expectedCount)
			}
		})
	}
}

func TestCutIsNotArmedDuringARecovery(t *testing.T) {
	h := newHarness(t)
	h.isDropped = func(message envelope) bool { return wire.Kind(message.payload[0]) == kindVote }
	h.sendCommit(getKey("put", 1), kv.Put(getKey("row", 0), nil))
	h.runFor(5 * time.Millisecond)
	h.engines[1].SetLeader(h.now, 2, h.engines[1].self.GetReplica(), true)
	h.expectCutStep(wire.MethodCutArm, wire.CodeRefused)
	h.isDropped = func(envelope) bool { return false }
	h.runFor(time.Second)
	h.expectCutStep(wire.MethodCutArm, wire.CodeOK)
}
