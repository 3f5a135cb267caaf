package txn

import (
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/txn/commit"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

func newDefaultHarness(t *testing.T) *harness {
	t.Helper()
	h := newHarness(t)
	for _, engine := range h.engines {
		engine.env.Options = Options{}
	}
	return h
}

// encodeMemberPrepares returns count prepares of operations from the leader of shard 0.
func encodeMemberPrepares(firstSequence uint64, count int, operations ...kv.Operation) []byte {
	var steps []byte
	for index := range operations {
		steps = protocol.AppendStep(steps, index, &operations[index])
	}
	message := codec.AppendUint(protocol.NewAttemptID(0, 1, firstSequence).AppendTo([]byte{byte(protocol.KindMemberPrepares)}), 0)
	for range count {
		message = protocol.AppendMemberPrepare(message, 1, protocol.BranchHeader{}.AppendTo(codec.AppendUint(nil, 600)), steps)
	}
	return message
}

func TestGroupsStayWithinTheBranchBudget(t *testing.T) {
	h, key := newDefaultHarness(t), getKey(strings.Repeat("k", 900), 1)
	h.stores[1].Put(key, format.AppendRow(nil, &kv.Row{Kind: kv.RowCounter, Max: 1 << 40}))
	h.isDropped = func(envelope) bool { return true }
	const listCount, prepareCount = 20, 1000
	for list := range uint64(listCount) {
		h.engines[1].HandleMessage(h.now, h.engines[0].env.Self, encodeMemberPrepares(list*prepareCount, prepareCount, kv.Add(key, 1)))
		h.runFor(time.Millisecond)
	}
	if byteCount := len(h.engines[1].EncodeMetadata()); byteCount > commit.MaxBranchBytes || byteCount < commit.MaxBranchBytes*9/10 {
		t.Errorf("the records have %d bytes, expected nearly %d", byteCount, commit.MaxBranchBytes)
	}
}

func TestGroupsHaveOnlyTheAdditionsThatFit(t *testing.T) {
	counter, bytesRow := getKey("counter", 1), getKey("bytes", 1)
	for name, c := range map[string]struct {
		operations          []kv.Operation
		expectedStatus      kv.Status
		expectedMemberCount uint64
	}{
		"all units":        {[]kv.Operation{kv.Add(counter, -2), kv.Add(counter, -3)}, kv.StatusCommitted, 1},
		"existing counter": {[]kv.Operation{kv.AddOrCreate(counter, 4, 0, 0)}, kv.StatusCommitted, 1},
		"below minimum":    {[]kv.Operation{kv.Add(counter, -3), kv.Add(counter, -3)}, kv.StatusRejected, 0},
		"above maximum":    {[]kv.Operation{kv.Add(counter, 5)}, kv.StatusRejected, 0},
		"both signs":       {[]kv.Operation{kv.Add(counter, -1), kv.Add(counter, 1)}, kv.StatusCommitted, 0},
		"new counter":      {[]kv.Operation{kv.Add(counter, -1), kv.AddOrCreate(getKey("absent", 1), 1, 0, 1)}, kv.StatusCommitted, 0},
		"bytes row":        {[]kv.Operation{kv.Add(counter, -1), kv.Add(bytesRow, 0)}, kv.StatusRejected, 0},
		"put":              {[]kv.Operation{kv.Add(counter, -1), kv.Put(bytesRow, nil)}, kv.StatusCommitted, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newDefaultHarness(t)
			h.expectStatus(h.sendCommit(getKey("load", 1), kv.PutCounter(counter, 5, 0, 9), kv.Put(bytesRow, nil)), kv.StatusCommitted)
			h.expectStatus(h.sendCommit(getKey("id", 0), c.operations...), c.expectedStatus)
			if memberCount := h.engines[1].GetCounters().Members; memberCount != c.expectedMemberCount {
				t.Errorf("shard 1 granted %d members, expected %d", memberCount, c.expectedMemberCount)
			}
			h.expectIdle()
		})
	}
}

func TestGroupsRejectAtTheMinTimestampOfEachPrepare(t *testing.T) {
	const minTimestamp = 1000
	h, counter := newDefaultHarness(t), getKey("counter", 1)
	h.expectStatus(h.sendCommit(getKey("load", 1), kv.PutCounter(counter, 0, 0, 9)), kv.StatusCommitted)
	// Both prepares are in one list.
	firstID := h.sendCommit(getKey("first", 0), kv.Add(counter, -1))
	secondID := h.sendRequest(0, wire.Request{MinTimestamp: minTimestamp, Body: &wire.CommitRequest{TransactionID: getKey("second", 0), Operations: []kv.Operation{kv.Add(counter, -1)}}})
	h.expectStatus(firstID, kv.StatusRejected)
	if outcome := h.expectStatus(secondID, kv.StatusRejected); outcome.Timestamp < minTimestamp {
		t.Errorf("the timestamp is %d, expected at least %d", outcome.Timestamp, minTimestamp)
	}
}

// FuzzGroupMessages gives a participant that has members arbitrary messages of groups. The harness checks its invariants.
func FuzzGroupMessages(f *testing.F) {
	key := getKey("counter", 1)
	prepares := encodeMemberPrepares(0, 3, kv.Add(key, -1))
	commits := []protocol.MemberCommit{{MemberAddress: protocol.MemberAddress{Group: 1, Index: 1}, Timestamp: 9}}
	f.Add(prepares)
	f.Add(protocol.AppendMemberCommits(codec.AppendUint(protocol.NewAttemptID(0, 1, 1).AppendTo([]byte{byte(protocol.KindGroupCommits)}), 9), commits, 9))
	f.Add(protocol.AppendGroupMask([]byte{byte(protocol.KindGroupAborts)}, 1, 0b1101))
	f.Add(append((&protocol.GroupVote{Origin: protocol.NewAttemptID(1, 1, 0).Origin, Timestamp: 4, Undecided: 5}).AppendTo([]byte{byte(protocol.KindGroupVote)}), 2, 0, 2, 0))
	f.Fuzz(func(t *testing.T, message []byte) {
		if len(message) == 0 || message[0] < byte(protocol.KindMemberPrepares) || message[0] > byte(protocol.KindGroupAborts) {
			t.Skip("not a message of groups")
		}
		h := newDefaultHarness(t)
		h.stores[1].Put(key, format.AppendRow(nil, &kv.Row{Kind: kv.RowCounter, Counter: 5, Max: 9}))
		h.isDropped = func(envelope) bool { return true }
		for _, payload := range [][]byte{prepares, message} {
			h.engines[1].HandleMessage(h.now, h.engines[0].env.Self, payload)
			h.runFor(2 * time.Millisecond)
		}
	})
}
