package protocol

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/format"
)

// RecordKind starts each record of a batch. A batch is its term, sequence number and clock, as
// fixed-size integers, followed by records.
//
// A new kind needs a number, a row in recordDescriptors, and a case in its component's ApplyRecord. Give it a case in
// Splitter.splitRecord too, unless it is rare or ends its batch: the records after it are otherwise compressed less.
type RecordKind uint8

// The kinds. The numbers are part of the stored format. Those from 0x80 mark compressed batches.
const (
	// RecordPutRow has a key and a stored value, and RecordDeleteRow a key.
	RecordPutRow    RecordKind = 1
	RecordDeleteRow RecordKind = 2
	// RecordPrepare and RecordDecision have a RecordIndex and a body that starts with an AttemptID.
	RecordPrepare  RecordKind = 3
	RecordDecision RecordKind = 4
	// RecordForget has the RecordIndex that it empties.
	RecordForget RecordKind = 5
	// RecordFormat has the version that the log follows from here on.
	RecordFormat RecordKind = 6
	// RecordCutRow has a cut's timestamp, a key, and its stored value at the cut, which is empty for
	// an absent row. The rows of one cut are consecutive and in key order.
	RecordCutRow RecordKind = 7
	// RecordCutOpen has a cut's timestamp and the number of its rows, and RecordCutClose the timestamp.
	RecordCutOpen  RecordKind = 8
	RecordCutClose RecordKind = 9
	// RecordValue has a RecordIndex and the value of a put that has yet to commit.
	RecordValue RecordKind = 10
	// RecordPutStagedRow has a key, the timestamp of its version, and the RecordIndex of its value.
	RecordPutStagedRow RecordKind = 11
	// RecordIntent has a RecordIndex and an IntentRecord.
	RecordIntent RecordKind = 12
	// RecordCommit has the RecordIndex of an intent or prepare, and the timestamp at which that commits.
	RecordCommit RecordKind = 13
	// RecordFeedRewrite has a sequence number and a shorter value for that chunk, if it still exists.
	RecordFeedRewrite RecordKind = 23
	// RecordFeeds has all feeds of the shard.
	RecordFeeds RecordKind = 24
	// RecordFeedChunk has a flag that starts a segment, the highest timestamp of a chunk's entries, and its stored value.
	RecordFeedChunk RecordKind = 25
	// RecordFeedTrim has the sequence number below which the chunks are deleted.
	RecordFeedTrim RecordKind = 26
	// RecordFeedSegments occurs only in metadata. It has the sequence numbers, the segments and the recent chunks.
	RecordFeedSegments RecordKind = 27
	// RecordMinIDTime and RecordHighestCutoff have a time in Unix milliseconds, which only rises.
	RecordMinIDTime     RecordKind = 28
	RecordHighestCutoff RecordKind = 29
	// RecordRecoveryEpochStart has a RecoveryEpochStart.
	RecordRecoveryEpochStart RecordKind = 30
	// RecordHoldClock has a leader's reading of the hold clock, in milliseconds.
	RecordHoldClock RecordKind = 31
	// RecordGroup has a RecordIndex and a GroupRecord. RecordGroupProgress has that index and the MemberMask of its finished members.
	RecordGroup         RecordKind = 32
	RecordGroupProgress RecordKind = 33
	// RecordGroupCommits has a RecordIndex, and a body with a base timestamp and, for each participant, its shard and a
	// length-prefixed list of MemberCommit.
	RecordGroupCommits RecordKind = 34
	// RecordMigration has a length-prefixed MigrationRecord.
	RecordMigration RecordKind = 35
	// RecordOutboxSize occurs only in metadata. It has the bytes of a migration's outbox.
	RecordOutboxSize RecordKind = 36
	// RecordOwnership has a length-prefixed Ownership.
	RecordOwnership RecordKind = 37

	// RecordCutMap has the map of the cut whose RecordCutOpen follows, after its timestamp. A cut without one has the initial map.
	RecordCutMap RecordKind = 44

	// RecordMigrationTime has the Unix time, in milliseconds, since which the shard has kept the outbox or the imported rows of its migration.
	RecordMigrationTime RecordKind = 55
)

// Component is the part of a shard's replicated state that applies a record.
type Component uint8

// The components.
const (
	// ComponentNone is that of an unknown kind.
	ComponentNone Component = iota
	ComponentLog
	ComponentCuts
	ComponentFeeds
	ComponentHoldClock
	ComponentMigration
)

// RecordDescriptor has the properties of a RecordKind.
type RecordDescriptor struct {
	Name      string
	Component Component
	// Feature must be enabled in the shard's format before a leader logs the kind.
	Feature format.Feature
	// IsInMetadata is true if the metadata of a checkpoint may have the kind. Such a record changes no row.
	IsInMetadata bool
}

// Two kinds with one number do not compile here.
var recordDescriptors = [0x80]RecordDescriptor{
	RecordPutRow:             {"put-row", ComponentLog, format.FeatureBase, false},
	RecordDeleteRow:          {"delete-row", ComponentLog, format.FeatureBase, false},
	RecordPrepare:            {"prepare", ComponentLog, format.FeatureBase, true},
	RecordDecision:           {"decision", ComponentLog, format.FeatureBase, true},
	RecordForget:             {"forget", ComponentLog, format.FeatureBase, true},
	RecordFormat:             {"format", ComponentLog, format.FeatureBase, true},
	RecordCutRow:             {"cut-row", ComponentCuts, format.FeatureCuts, false},
	RecordCutOpen:            {"cut-open", ComponentCuts, format.FeatureCuts, true},
	RecordCutMap:             {"cut-map", ComponentCuts, format.FeatureMigrations, false},
	RecordCutClose:           {"cut-close", ComponentCuts, format.FeatureCuts, false},
	RecordValue:              {"value", ComponentLog, format.FeatureStagedValues, true},
	RecordPutStagedRow:       {"put-staged-row", ComponentLog, format.FeatureStagedValues, false},
	RecordIntent:             {"intent", ComponentLog, format.FeatureIntents, true},
	RecordCommit:             {"commit", ComponentLog, format.FeatureCommitRecords, false},
	RecordFeedRewrite:        {"feed-rewrite", ComponentFeeds, format.FeatureFeedErasure, false},
	RecordFeeds:              {"feeds", ComponentFeeds, format.FeatureFeeds, true},
	RecordFeedChunk:          {"feed-chunk", ComponentFeeds, format.FeatureFeeds, false},
	RecordFeedTrim:           {"feed-trim", ComponentFeeds, format.FeatureFeeds, false},
	RecordFeedSegments:       {"feed-segments", ComponentFeeds, format.FeatureFeeds, true},
	RecordMinIDTime:          {"min-id-time", ComponentLog, format.FeatureOutcomeRetention, true},
	RecordHighestCutoff:      {"highest-cutoff", ComponentLog, format.FeatureRetentionCutoff, true},
	RecordRecoveryEpochStart: {"recovery-epoch-start", ComponentLog, format.FeatureRecoveryEpochs, true},
	RecordHoldClock:          {"hold-clock", ComponentHoldClock, format.FeatureHoldClock, true},
	RecordGroup:              {"group", ComponentLog, format.FeatureGroups, true},
	RecordGroupProgress:      {"group-progress", ComponentLog, format.FeatureGroups, true},
	RecordGroupCommits:       {"group-commits", ComponentLog, format.FeatureGroups, true},
	RecordMigration:          {"migration", ComponentMigration, format.FeatureMigrations, true},
	RecordMigrationTime:      {"migration-time", ComponentMigration, format.FeatureMigrationTime, true},
	RecordOutboxSize:         {"outbox-size", ComponentMigration, format.FeatureMigrations, true},
	RecordOwnership:          {"ownership", ComponentMigration, format.FeatureMigrations, true},
}

// GetDescriptor returns the kind's row of the table, which is zero for an unknown kind. The caller must not change it.
func (k RecordKind) GetDescriptor() *RecordDescriptor {
	if int(k) >= len(recordDescriptors) {
		k = 0
	}
	return &recordDescriptors[k]
}

// String returns a name such as "cut-open".
func (k RecordKind) String() string {
	if name := k.GetDescriptor().Name; name != "" {
		return name
	}
	return fmt.Sprintf("kind-%d", uint8(k))
}

// ListRecordKinds returns all kinds in ascending order.
func ListRecordKinds() (kinds []RecordKind) {
	for kind := range RecordKind(len(recordDescriptors)) {
		if kind.GetDescriptor().Component != ComponentNone {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}
