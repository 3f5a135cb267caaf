package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/golden"
	"github.com/puckett-rail/puckett/kv"
)

// describeEffects gives the length-prefixed messages of shard 0 to the leader of shard 1, which has 5 units in stockKey. It returns the
// leader's messages and its resulting state. Pings are omitted, because their number depends on timers.
func describeEffects(t *testing.T, encoded []byte) (effects []string, _ error) {
	t.Helper()
	h := newHarness(t)
	if first := codec.NewReader(encoded); wire.Kind(first.ReadBytes()[0]) == protocol.KindSlotOffer {
		h.engines[1].SetSupportedFormat(format.CurrentVersion)
	}
	h.stores[1].Put(stockKey, format.AppendRow(nil, &kv.Row{Kind: kv.RowCounter, Counter: 5, Max: 9, Version: kv.Version{Timestamp: 1}}))
	receiver, sentPayloads := h.engines[1], map[string]bool{}
	h.isDropped = func(message envelope) bool {
		if payload := string(message.payload); wire.Kind(payload[0]) != protocol.KindPing && message.from == receiver.env.Self && message.to.GetShard() == 0 && !sentPayloads[payload] {
			sentPayloads[payload], effects = true, append(effects, fmt.Sprintf("%s %x", protocol.GetMessageName(message.payload), payload))
		}
		return true
	}
	r := codec.NewReader(encoded)
	for r.HasMore() {
		receiver.HandleMessage(h.now, h.engines[0].env.Self, r.ReadBytes())
		h.runFor(100 * time.Millisecond)
	}
	status := receiver.GetStatus(h.now)
	if status.Counters.MalformedMessages > 0 {
		return nil, codec.ErrMalformed
	}
	value, _ := h.stores[1].Get(stockKey)
	return append(effects, fmt.Sprintf("%d prepared, row %x", status.PreparedCount, value)), r.Finish()
}

func addMigrationMessages(addMessages func(label string, messages ...[]byte)) {
	cursor := protocol.ImportCursor{NextKey: "key", HasAllRows: true, OutboxOffset: 7}
	addMessages("slot-pull", (&protocol.SlotPull{ID: 3, Cursor: cursor, ByteLimit: 100}).AppendMessage(nil))
	addMessages("slot-data", (&protocol.SlotData{ID: 3, NextCursor: cursor, Records: getSampleRecords()[protocol.RecordPutRow]}).AppendMessage(nil))
	offered := protocol.Migration{ID: 3, Target: 1, Slots: keyspace.NewSlotSet(5), SourceEpoch: 4}
	handover := &protocol.Handover{Watermarks: protocol.Watermarks{Clock: 1 << 30, MinIDTime: 6, HighestCutoff: 7}, HoldClocks: &protocol.SlotTimes{5: 8}}
	offer := (&protocol.SlotOffer{Migration: offered}).AppendMessage(nil)
	query := (&protocol.OwnershipMessage{RecoveryEpoch: 9, Map: testShards}).AppendMessage(nil)
	addMessages("slot-offer", offer, (&protocol.SlotData{ID: 3, SourceEpoch: 4, NextCursor: cursor, Handover: handover}).AppendMessage(nil), offer, query)
	grownShards, _ := testShards.WithShardCount(testShardCount + 1)
	addMessages("shard-map", grownShards.AppendTo([]byte{byte(protocol.KindShardMap), 0}), testShards.AppendTo([]byte{byte(protocol.KindShardMap), 1}))
}

func addBarrierMessages(addMessages func(label string, messages ...[]byte)) {
	id, ownID := protocol.NewAttemptID(0, 1, 7), protocol.NewAttemptID(1, 1, 8)
	barrierRounds := []protocol.BarrierMessage{
		{ID: id, DeferralTimeout: time.Second, KeyHashes: []uint64{3, 4}}, {Round: protocol.RoundAdvance, ID: id, Timestamp: wire.BarrierAlignment}, {Round: protocol.RoundRelease, ID: id},
	}
	addMessages("barrier", barrierRounds[0].AppendTo(nil), barrierRounds[1].AppendTo(nil), barrierRounds[2].AppendTo(nil))
	addMessages("writers", (&protocol.WritersMessage{Timestamp: 1 << 22, Attempts: []protocol.AttemptID{ownID}}).AppendTo(nil), codec.AppendUint([]byte{byte(protocol.KindPing)}, 11))
}

// Most messages between shards have no type, and are decoded by their handlers. So a sample is a sequence
// of them, and its meaning is its effects. The prepare's clock and the timestamps differ, so that an exchange shows.
func TestShardMessagesMatchTheirGoldenFiles(t *testing.T) {
	var suite golden.Suite
	addSample := suite.AddDecoder("shard-messages", func(encoded []byte) (any, []byte, error) {
		effects, err := describeEffects(t, encoded)
		return effects, encoded, err
	})
	sampledKinds := map[wire.Kind]bool{protocol.KindDeliveryEnd: true}
	addMessages := func(label string, messages ...[]byte) {
		var encoded []byte
		for _, message := range messages {
			encoded, sampledKinds[wire.Kind(message[0])] = codec.AppendBytes(encoded, message), true
		}
		addSample(label, encoded)
	}
	encodeMessage := func(kind wire.Kind, id protocol.AttemptID, numbers ...uint64) []byte {
		message := id.AppendTo([]byte{byte(kind)})
		for _, number := range numbers {
			message = codec.AppendUint(message, number)
		}
		return message
	}
	id, ownID, owner := protocol.NewAttemptID(0, 1, 7), protocol.NewAttemptID(1, 1, 8), lock.Owner{Priority: 3}
	encodePrepare := func(header protocol.BranchHeader, delta int64) []byte {
		operation := kv.Add(stockKey, delta)
		return protocol.AppendStep(header.AppendTo(encodeMessage(protocol.KindPrepare, id, 1<<20, 600)), 2, &operation)
	}
	prepare := encodePrepare(protocol.BranchHeader{Owner: owner, IsPinned: true}, -2)
	decision, feedIdentity := protocol.DecisionResult{Timestamp: 1 << 22, IsCommitted: true}, codec.AppendUint(codec.AppendBytes(nil, "feed"), 9)

	addMessages("ping", codec.AppendUint([]byte{byte(protocol.KindPing)}, 11))
	addMessages("pong", capturePong(t), codec.AppendUint([]byte{byte(protocol.KindPing)}, 11))
	addMessages("prepare", prepare)
	addMessages("failed-prepare", encodePrepare(protocol.BranchHeader{Owner: owner}, -6))
	addMessages("failed-prepare-with-locks", encodePrepare(protocol.BranchHeader{Owner: owner, OnFailure: lock.FailureKeepsLocks}, -6))
	addMessages("dry-run", encodePrepare(protocol.BranchHeader{Owner: owner, Purpose: lock.PurposeDryRun}, -2))
	addMessages("decision", prepare, protocol.AppendListElement(encodeMessage(protocol.KindDecision, protocol.NewAttemptID(0, 1, 9)), id, decision.AppendTo(nil)))
	addMessages("early-commit", prepare, encodeMessage(protocol.KindEarlyCommit, id, 1<<22))
	addMessages("abort", prepare, encodeMessage(protocol.KindAbort, id))
	addMessages("abort-with-owner", prepare, format.AppendOwner(codec.AppendFlags(encodeMessage(protocol.KindAbort, id), false, true), owner))
	addMessages("inquiry", append(encodeMessage(protocol.KindInquiry, id, 1<<23), byte(kv.RefusalInDoubt)), prepare)
	addMessages("vote", protocol.AppendListElement([]byte{byte(protocol.KindVote)}, ownID, (&protocol.Vote{Timestamp: 12}).AppendTo(nil)))
	for _, kind := range []wire.Kind{protocol.KindAcknowledge, protocol.KindQuery, protocol.KindWound} {
		addMessages(protocol.GetMessageName([]byte{byte(kind)}), encodeMessage(kind, ownID))
	}
	addition, memberHeader := kv.Add(stockKey, -2), protocol.BranchHeader{Owner: owner}.AppendTo(codec.AppendUint(nil, 600))
	commit, member := protocol.MemberCommit{MemberAddress: protocol.MemberAddress{Group: 1<<20 + 1}, Timestamp: 1 << 22},
		protocol.AppendMemberPrepare(encodeMessage(protocol.KindMemberPrepares, id, 1<<20), 0, memberHeader, protocol.AppendStep(nil, 2, &addition))
	addMessages("member", member)
	addMessages("member-commit", member, protocol.AppendMemberCommits(encodeMessage(protocol.KindGroupCommits, protocol.NewAttemptID(0, 1, 9), 1<<21), []protocol.MemberCommit{commit}, 1<<21))
	addMessages("member-abort", member, protocol.AppendGroupMask([]byte{byte(protocol.KindGroupAborts)}, commit.Group, 1))
	groupVote := codec.AppendBytes(codec.AppendInt((&protocol.GroupVote{Origin: ownID.Origin, Timestamp: 12, Undecided: 2, Wounded: 2}).AppendTo(nil), int64(ownID.Sequence)), "")
	addMessages("group-vote", append([]byte{byte(protocol.KindGroupVote)}, groupVote...))
	addMessages("group-query", append([]byte{byte(protocol.KindGroupQuery)}, groupVote...))
	addMessages("announcements", codec.AppendFlags(codec.AppendBytes(encodeMessage(protocol.KindAnnouncement, id), getKey("a", 1)), true),
		encodeMessage(protocol.KindAnnouncementEnd, id), encodeMessage(protocol.KindAnnouncementRequest, id))
	addMessages("feed-expiry", append([]byte{byte(protocol.KindFeedExpiry)}, feedIdentity...), append([]byte{byte(protocol.KindFeedExpiryAcknowledge)}, feedIdentity...))
	addBarrierMessages(addMessages)
	addMigrationMessages(addMessages)
	addMessages("foreign-prepare", protocol.AppendStep(protocol.BranchHeader{Owner: owner}.AppendTo(encodeMessage(protocol.KindPrepare, id, 1<<20, 600)), 2, new(kv.Add(walletKey, -2))))

	for kind := wire.FirstShardKind; kind < wire.KindRequest; kind++ {
		if name := protocol.GetMessageName([]byte{byte(kind)}); name != "" && !sampledKinds[kind] {
			t.Errorf("message %s has no sample", name)
		}
	}
	suite.CheckFiles(t, golden.ShardMessages, int(format.CurrentVersion))
}

// capturePong returns the answer of shard 0 to a ping.
func capturePong(t *testing.T) (payload []byte) {
	t.Helper()
	h := newHarness(t)
	h.engines[0].leader.log.AdvanceClock(1 << 21)
	h.isDropped = func(message envelope) bool {
		if payload == nil && message.from == h.engines[0].env.Self && wire.Kind(message.payload[0]) == protocol.KindPong {
			payload = message.payload
		}
		return true
	}
	h.engines[0].HandleMessage(h.now, h.engines[1].env.Self, codec.AppendUint([]byte{byte(protocol.KindPing)}, 13))
	h.runFor(10 * time.Millisecond)
	return payload
}
