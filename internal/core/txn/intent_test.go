package txn

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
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
		"large":                            {valueBytes: env.MaxPooledBytes, expectedCount: 1},
		"bulk":                             {valueBytes: flow.BulkBytes},
		"after a failed vote":              {prepare: rejectRemotely, expectedCount: 1},
		"participant's clock is far ahead": {prepare: func(h *harness) { h.engines[1].leader.log.AdvanceClock(2 * protocol.MaxVoteDistance) }},
		"another shard is silent": {expectedCount: 1, prepare: func(h *harness) {
			h.isDropped = func(message envelope) bool { return message.to.GetShard() == 2 }
			h.expectStatus(h.sendCommit(getKey("refused", 0), kv.Delete(getKey("row", 2))), kv.StatusRefused)
		}},
		"busy": {expectedCount: 2000, prepare: func(h *harness) {
			for range 1999 {
				h.sendRemotePut(nil)
			}
		}},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			if h.engines[0].env.Options.CommitRounds = cmp.Or(c.commitRounds, 1); c.prepare != nil {
				c.prepare(h)
			}
			h.expectStatus(h.sendRemotePut(make([]byte, c.valueBytes)), kv.StatusCommitted)
			h.isDropped = func(envelope) bool { return false }
			if h.expectIdle(); h.engines[0].env.Counters.OneRoundCommits != c.expectedCount {
				t.Errorf("%d commits took one round, expected %d", h.engines[0].env.Counters.OneRoundCommits, c.expectedCount)
			}
		})
	}
}

// The deadline of a hold is part of its decision, which an intent lacks.
func TestHoldsTakeTwoRoundsAndTheirEndsOne(t *testing.T) {
	h, stock := newHarness(t), getKey("stock", 1)
	for _, engine := range h.engines {
		engine.env.GetWallClock = func() time.Time { return time.Unix(0, int64(h.now)) }
	}
	h.expectStatus(h.sendCommit(getKey("load", 1), kv.PutCounter(stock, 5, 0, 5)), kv.StatusCommitted)
	for name, newEnd := range map[string]func(holdID string) kv.Operation{"confirmation": kv.ConfirmHold, "release": kv.ReleaseHold} {
		holdID := getKey("hold-"+name, 0)
		h.expectStatus(h.sendCommit(holdID, kv.Add(stock, -1), kv.Hold(time.Minute)), kv.StatusCommitted)
		h.expectStatus(h.sendCommit(getKey(name, 2), newEnd(holdID)), kv.StatusCommitted)
	}
	h.expectCounter(stock, 4)
	if holdCount, endCount := h.engines[0].env.Counters.OneRoundCommits, h.engines[2].env.Counters.OneRoundCommits; holdCount != 0 || endCount != 2 {
		t.Errorf("%d holds and %d ends took one round, expected 0 and 2", holdCount, endCount)
	}
}

func TestRejectionWaitsForOneEntryAfterTheIntent(t *testing.T) {
	h := newHarness(t)
	h.runFor(time.Second)
	counters, batchCount := &h.engines[0].env.Counters, h.engines[0].env.Counters.Batches
	h.expectStatus(h.sendCommit(getKey("rejected", 0), kv.CheckExists(getKey("absent", 1))), kv.StatusRejected)
	if batchCount = counters.Batches - batchCount; batchCount != 2 || counters.Withdrawals != 1 {
		t.Errorf("the rejection took %d batches and %d withdrawals, expected 2 and 1", batchCount, counters.Withdrawals)
	}
	h.expectIdle()
}

func TestValueIsLoggedOnce(t *testing.T) {
	value := make([]byte, 4096)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	h, keys := newHarness(t), []string{getKey("own", 0), getKey("remote", 1)}
	h.expectStatus(h.sendCommit(getKey("put", 0), kv.Put(keys[0], value), kv.Put(keys[1], value)), kv.StatusCommitted)
	if h.expectIdle(); h.loggedBytes > len(keys)*len(value)+1024 {
		t.Errorf("%d bytes were logged for %d values of %d bytes", h.loggedBytes, len(keys), len(value))
	}
	for shard, key := range keys {
		response := h.waitForResponse(h.sendRequest(keyspace.ShardID(shard), wire.Request{Body: &wire.FetchRequest{Keys: []string{key}, IsConfirmed: true}}))
		if !bytes.Equal(response.Fetched[0].Row.Value, value) {
			t.Errorf("row %q has %d other bytes", key, len(response.Fetched[0].Row.Value))
		}
	}
}

// Format 2 has the coordinator's branch in a prepare record of its own.
func TestFormat2IntentIsRecovered(t *testing.T) {
	for _, isPrepared := range []bool{true, false} {
		h, id, counter := newHarness(t), protocol.NewAttemptID(0, 1, 1000), getKey("counter", 0)
		h.expectStatus(h.sendCommit(getKey("load", 0), kv.PutCounter(counter, 5, 0, 5)), kv.StatusCommitted)
		addition, header := kv.Add(counter, -1), codec.AppendFlags(format.AppendOwner(protocol.AppendPrepareHeader(nil, id, 1, &kv.Failure{}), lock.Owner{}))
		own := codec.AppendBytes(append(slices.Clone(header), protocol.ElementOutcomeRow), keyspace.OutcomePrefix+getKey("debit", 0))
		h.engines[0].leader.log.AddRecord(protocol.RecordPrepare, protocol.AppendStep(own, 0, &addition))
		h.engines[0].leader.log.AddRecord(protocol.RecordIntent, append(format.AppendOutcome(id.AppendTo(nil), &kv.Outcome{Status: kv.StatusCommitted, Timestamp: 1}), 1))
		expected := int64(5)
		if isPrepared {
			h.engines[1].leader.log.AdvanceClock(1)
			h.engines[1].leader.log.AddRecord(protocol.RecordPrepare, header)
			expected--
		}
		h.runFor(time.Second)
		for _, engine := range h.engines {
			engine.SetLeader(h.now, 2, engine.env.Self.GetReplica(), true)
		}
		h.expectCounter(counter, expected)
		h.expectIdle()
	}
}

func TestCutIsNotArmedDuringARecovery(t *testing.T) {
	h := newHarness(t)
	h.isDropped = func(message envelope) bool { return wire.Kind(message.payload[0]) == protocol.KindVote }
	h.sendCommit(getKey("put", 1), kv.Put(getKey("row", 0), nil))
	h.runFor(5 * time.Millisecond)
	h.engines[1].SetLeader(h.now, 2, h.engines[1].env.Self.GetReplica(), true)
	h.expectCutStep(wire.MethodCutArm, wire.CodeRefused)
	h.isDropped = func(envelope) bool { return false }
	h.runFor(time.Second)
	h.expectCutStep(wire.MethodCutArm, wire.CodeOK)
}
