package txn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/tester/wiretest"
	"github.com/puckett-rail/puckett/kv"
)

var sampleAttemptID = protocol.AttemptID{Origin: 1, Sequence: 2}

func newSampleBranch() []byte {
	put := kv.Put("key", []byte("value"))
	branch := protocol.AppendStep(codec.AppendFlags(format.AppendOwner(nil, protocol.YoungestOwner)), 0, &put)
	return codec.AppendBytes(append(branch, protocol.ElementOutcomeRow), keyspace.OutcomePrefix+"id")
}

func newSampleIntent() protocol.IntentRecord {
	return protocol.IntentRecord{
		ID: sampleAttemptID, Outcome: kv.Outcome{Status: kv.StatusCommitted, Timestamp: 3, RequestHash: 4}, Participants: []keyspace.ShardID{1, 2},
		Charges: []protocol.Charge{{Shard: 1, BlockID: protocol.AttemptID{Origin: 1, Sequence: 5}, Delta: -1}}, BranchRequest: newSampleBranch(), Operations: []byte("operations"),
	}
}

// getSampleRecords returns, for each kind, records that end with one of that kind. The others are those that it refers to.
func getSampleRecords() map[protocol.RecordKind][]byte {
	build := func(kind protocol.RecordKind, fields ...any) []byte {
		record := []byte{byte(kind)}
		for _, field := range fields {
			switch field := field.(type) {
			case int:
				record = codec.AppendCount(record, field)
			case string:
				record = codec.AppendBytes(record, field)
			case []byte:
				record = codec.AppendBytes(record, field)
			}
		}
		return record
	}
	intent, decision := newSampleIntent(), protocol.DecisionResult{Timestamp: 3, IsCommitted: true}
	prepare := build(protocol.RecordPrepare, 0, append(protocol.AppendPrepareHeader(nil, sampleAttemptID, 3, &kv.Failure{}), newSampleBranch()...))
	intentRecord, value := build(protocol.RecordIntent, 0, intent.AppendTo(nil)), build(protocol.RecordValue, 0, "value")
	var builder protocol.GroupBuilder
	builder.AddMember(sampleAttemptID, []protocol.MemberStep{
		{Kind: kv.OperationAddFirst, Index: 1, Key: "fare", Delta: -1},
		{Kind: kv.OperationClaimBits, Index: 2, Key: "a key of more than 12 bytes", Value: kv.AppendExactBits(nil, 16, 6, []int{4, 5})},
	})
	builder.AddMember(protocol.AttemptID{Origin: 1, Sequence: 1}, []protocol.MemberStep{{Kind: kv.OperationAdd, Key: "wallet", Delta: -100}})
	group := build(protocol.RecordGroup, 0, builder.FinishRecord(nil, 3))
	commits := protocol.AppendMemberCommits(nil, []protocol.MemberCommit{{MemberAddress: protocol.MemberAddress{Group: 3, Index: 1}, Timestamp: 5}}, 7)
	cutOpen, chunk := build(protocol.RecordCutOpen, 1<<14, 0), build(protocol.RecordFeedChunk, 1, 9, "chunk")
	gap, times := lock.DeltaCountGap{EndTimestamp: 4, EndCount: 1 << 32}, &protocol.SlotTimes{5: 6, 6: 6, 4095: -7}
	ownership := protocol.Ownership{
		Map: testShards, Slots: keyspace.NewSlotSet(7), Role: protocol.RoleRetired, RemainingShardCount: 2, RemovedTerm: 3, VerifiedEpoch: 4, Gap: gap, HoldClockOffsets: times,
	}
	migration := protocol.MigrationRecord{
		LastID: 9, Phase: protocol.MigrationReleased, Migration: protocol.Migration{ID: 8, Source: 1, Target: 3, Slots: keyspace.NewSlotSet(5, 6, 4095), SourceEpoch: 2},
		HasForeignRows: true, Handover: &protocol.Handover{Watermarks: protocol.Watermarks{Clock: 1, MinIDTime: 2, HighestCutoff: 3, Gap: gap}, HoldClocks: times},
		Cursor: protocol.ImportCursor{NextKey: "key", HasAllRows: true, OutboxOffset: 7},
	}
	return map[protocol.RecordKind][]byte{
		protocol.RecordPutRow:             build(protocol.RecordPutRow, "key", "stored value"),
		protocol.RecordDeleteRow:          build(protocol.RecordDeleteRow, "key"),
		protocol.RecordPrepare:            prepare,
		protocol.RecordDecision:           build(protocol.RecordDecision, 0, decision.AppendTo(sampleAttemptID.AppendTo(nil))),
		protocol.RecordForget:             slices.Concat(prepare, build(protocol.RecordForget, 0)),
		protocol.RecordFormat:             protocol.AppendFormatRecord(nil, format.Version2),
		protocol.RecordCutRow:             build(protocol.RecordCutRow, 1<<14, "key", "stored value"),
		protocol.RecordCutOpen:            cutOpen,
		protocol.RecordCutMap:             slices.Concat(wiretest.NewSampleMap().AppendTo(build(protocol.RecordCutMap, 1<<14)), cutOpen),
		protocol.RecordCutClose:           slices.Concat(cutOpen, build(protocol.RecordCutClose, 1<<14)),
		protocol.RecordValue:              value,
		protocol.RecordPutStagedRow:       slices.Concat(value, protocol.AppendStagedRow(nil, "key", 3, 0)),
		protocol.RecordIntent:             intentRecord,
		protocol.RecordCommit:             slices.Concat(intentRecord, build(protocol.RecordCommit, 0, 5)),
		protocol.RecordFeedRewrite:        slices.Concat(chunk, build(protocol.RecordFeedRewrite, 0, "c")),
		protocol.RecordFeeds:              format.AppendFeed(build(protocol.RecordFeeds, 1), &sampleFeed),
		protocol.RecordFeedChunk:          chunk,
		protocol.RecordFeedTrim:           slices.Concat(chunk, chunk, build(protocol.RecordFeedTrim, 1)),
		protocol.RecordFeedSegments:       build(protocol.RecordFeedSegments, 2, 3, 40, 1, 2, 30, 9, 1, "chunk"),
		protocol.RecordMinIDTime:          protocol.AppendTimeRecord(nil, protocol.RecordMinIDTime, 1000),
		protocol.RecordHighestCutoff:      protocol.AppendTimeRecord(nil, protocol.RecordHighestCutoff, 2000),
		protocol.RecordRecoveryEpochStart: protocol.RecoveryEpochStart{RecoveryEpoch: 1, Timestamp: 2}.AppendRecord(nil),
		protocol.RecordHoldClock:          protocol.AppendTimeRecord(nil, protocol.RecordHoldClock, 3000),
		protocol.RecordGroup:              group,
		protocol.RecordGroupProgress:      protocol.AppendGroupProgress(slices.Clone(group), 0, 2),
		protocol.RecordGroupCommits:       build(protocol.RecordGroupCommits, 0, codec.AppendBytes([]byte{7, 1}, commits)),
		protocol.RecordMigration:          migration.AppendRecord(nil),
		protocol.RecordOwnership:          ownership.AppendRecord(nil),
		protocol.RecordMigrationTime:      build(protocol.RecordMigrationTime, 5000),
		protocol.RecordOutboxSize:         build(protocol.RecordOutboxSize, 4000),
	}
}

// newSampleBatch returns a batch that raises its shard to version, and has the sample records of kind.
func newSampleBatch(version format.Version, kind protocol.RecordKind) []byte {
	batch := protocol.AppendBatchHeader(nil, 1, 1, 7)
	if version > format.Version1 {
		batch = protocol.AppendFormatRecord(batch, version)
	}
	return append(batch, getSampleRecords()[kind]...)
}

// writeRecorder describes each write instead of storing it.
type writeRecorder struct {
	rowstore.Rows
	writes []string
}

func (r *writeRecorder) Put(key string, value []byte) {
	r.writes = append(r.writes, fmt.Sprintf("put %x %x", key, value))
}

func (r *writeRecorder) Delete(key string) {
	r.writes = append(r.writes, fmt.Sprintf("delete %x", key))
}

func applyToEmptyShard(entry []byte) (writes []string, metadata []byte, err error) {
	rows := &writeRecorder{Rows: storage.NewMemoryStore(1 << 20)}
	e := NewEngine(Config{Keyspace: testShards, GetTime: func() time.Duration { return 1 }}, rows, nil)
	batch, err := e.decodeEntry(entry)
	if err == nil {
		_, _, err = e.state.applyBatch(batch, &applyTarget{e.maxFormat, rows, e.views, &e.env.Options})
	}
	return rows.writes, e.EncodeMetadata(), err
}

func TestEveryRecordKindIsAppliedAsItsDescriptorSays(t *testing.T) {
	for _, kind := range protocol.ListRecordKinds() {
		descriptor := kind.GetDescriptor()
		if getSampleRecords()[kind] == nil || descriptor.Name == "" || descriptor.Feature == 0 {
			t.Fatalf("record %v with descriptor %+v needs a name, a feature and an element in getSampleRecords", kind, descriptor)
		}
		for version := format.Version1; version <= format.CurrentVersion; version++ {
			if _, _, err := applyToEmptyShard(newSampleBatch(version, kind)); (err == nil) != version.Supports(descriptor.Feature) {
				t.Errorf("record %v has error %v in version %d, expected one only below version %d", kind, err, version, descriptor.Feature)
			}
		}
		batch := newSampleBatch(format.CurrentVersion, kind)
		if _, err := decodeShardState(batch, format.CurrentVersion); (err == nil) != descriptor.IsInMetadata {
			t.Errorf("metadata with record %v has error %v, but IsInMetadata is %t", kind, err, descriptor.IsInMetadata)
		}
		_, expected, _ := applyToEmptyShard(batch)
		if restored, err := decodeShardState(expected, format.CurrentVersion); err != nil || !slices.Equal(restored.encodeMetadata(), expected) {
			t.Errorf("the metadata %x after record %v becomes %x with error %v", expected, kind, restored.encodeMetadata(), err)
		}
	}
}

func TestUnknownRecordKindIsNamed(t *testing.T) {
	if _, _, err := applyToEmptyShard(append(protocol.AppendBatchHeader(nil, 1, 1, 7), 0x7f)); err == nil || !strings.Contains(err.Error(), "kind-127") {
		t.Errorf("error is %v, expected one that names kind 127", err)
	}
}
