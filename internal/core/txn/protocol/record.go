package protocol

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
)

// RecordKind starts each record of a batch. A batch is its term, sequence number and clock, as
// fixed-size integers, followed by records.
type RecordKind uint8

// The numeric values of all kinds are part of the stored format.
const (
	// RecordPutRow has a key and a stored value, and RecordDeleteRow a key.
	RecordPutRow RecordKind = iota + 1
	RecordDeleteRow
	// RecordPrepare and RecordDecision have a RecordIndex and a body that starts with an AttemptID.
	RecordPrepare
	RecordDecision
	// RecordForget has the RecordIndex that it empties.
	RecordForget

	// The remaining kinds need format.Version2.

	// RecordFormat has the version that the log follows from here on.
	RecordFormat
	// RecordCutRow has a cut's timestamp, a key, and its stored value at the cut, which is empty for
	// an absent row. The rows of one cut are consecutive and in key order.
	RecordCutRow
	// RecordCutOpen has a cut's timestamp and the number of its rows, and RecordCutClose the timestamp.
	RecordCutOpen
	RecordCutClose
	// RecordValue has a RecordIndex and the value of a put that has yet to commit.
	RecordValue
	// RecordPutStagedRow has a key, the timestamp of its version, and the RecordIndex of its value.
	RecordPutStagedRow
	// RecordIntent has a RecordIndex and an IntentRecord.
	RecordIntent
	// RecordCommit has the RecordIndex of an intent or prepare, and the timestamp at which that commits.
	// It needs format.Version3.
	RecordCommit
)

// RecordIndex is an index into batchlog.State.records, at most one above the highest used before.
// The leader chooses it, so that followers need no hash table to match a record with its removal.
type RecordIndex uint32

// AppendBatchHeader appends the start of a batch.
func AppendBatchHeader(buffer []byte, term, sequence, clock uint64) []byte {
	return codec.AppendFixed(codec.AppendFixed(codec.AppendFixed(buffer, term), sequence), clock)
}

// AppendRecord appends a record that has a RecordIndex.
func AppendRecord(buffer []byte, kind RecordKind, index RecordIndex, body []byte) []byte {
	buffer = codec.AppendUint(append(buffer, byte(kind)), uint64(index))
	if kind != RecordForget {
		buffer = codec.AppendBytes(buffer, body)
	}
	return buffer
}

// AppendStagedRow appends a RecordPutStagedRow.
func AppendStagedRow(buffer []byte, key string, timestamp uint64, index RecordIndex) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendBytes(append(buffer, byte(RecordPutStagedRow)), key), timestamp), uint64(index))
}

// AppendFormatRecord appends a RecordFormat.
func AppendFormatRecord(buffer []byte, version format.Version) []byte {
	return append(buffer, byte(RecordFormat), byte(version))
}

// The records of change feeds need format.Version2.
const (
	// RecordFeedRewrite, from format.Version3, has a sequence number and a shorter value for that chunk, if it still exists.
	RecordFeedRewrite RecordKind = iota + 23
	// RecordFeeds has all feeds of the shard.
	RecordFeeds
	// RecordFeedChunk has a flag that starts a segment, the highest timestamp of a chunk's entries, and its stored value.
	RecordFeedChunk
	// RecordFeedTrim has the sequence number below which the chunks are deleted.
	RecordFeedTrim
	// RecordFeedSegments occurs only in metadata. It has the sequence numbers, the segments and the recent chunks.
	RecordFeedSegments
)

// Both records have a time in Unix milliseconds, which only rises.
const (
	RecordMinIDTime RecordKind = 28 + iota
	RecordHighestCutoff
)

// RecordRecoveryEpochStart has a RecoveryEpochStart. It needs format.Version4.
const RecordRecoveryEpochStart RecordKind = 30

// RecordHoldClock has a leader's reading of the hold clock, in milliseconds. It needs format.Version5.
const RecordHoldClock RecordKind = 31

// AppendTimeRecord appends a RecordMinIDTime, RecordHighestCutoff or RecordHoldClock.
func AppendTimeRecord(buffer []byte, kind RecordKind, unixMilliseconds uint64) []byte {
	return codec.AppendUint(append(buffer, byte(kind)), unixMilliseconds)
}

// MustFinishRecord panics unless r has read the whole of a well-formed record.
func MustFinishRecord(r *codec.Reader, recordName string, id AttemptID) {
	if err := r.Finish(); err != nil {
		panic(recordName + " record of attempt " + id.String() + ": " + err.Error())
	}
}

// AppendPrepareHeader appends what precedes the branch request in a prepare record.
func AppendPrepareHeader(buffer []byte, id AttemptID, voteTimestamp uint64, failure *kv.Failure) []byte {
	return format.AppendFailure(codec.AppendUint(id.AppendTo(buffer), voteTimestamp), failure)
}

// ReadPrepareHeader decodes the result of AppendPrepareHeader.
func ReadPrepareHeader(r *codec.Reader) (id AttemptID, voteTimestamp uint64, failure kv.Failure) {
	return ReadAttemptID(r), r.ReadUint(), format.ReadFailure(r)
}

// IsValueStep reports whether a successful operation leaves a bytes row with operation.Value.
func IsValueStep(operation *kv.Operation) bool {
	return operation.Kind == kv.OperationPut || operation.Kind.IsHoldKind() && operation.Kind != kv.OperationExtendHold
}
