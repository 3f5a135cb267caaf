package protocol

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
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
