// Package format defines the stored encodings of the data model: rows, outcomes, and the operations
// and reads in prepare records. Data directories and backups contain them, so they may be extended
// but never changed. Package wire embeds them in its messages, and is otherwise free to change.
package format

import (
	"math"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/kv"
)

// The leading byte of an operation or outcome has its kind or status in tagMask, and flags above it.
// Version1 has only createFlag and interactiveFlag.
const (
	tagMask = 0x1f

	createFlag   = 0x80
	keepsMinFlag = 0x40
	keepsMaxFlag = 0x20
	// updateFlag is that of a put_counter, and reversalFlag that of an addition. They need Version3, and Version5 with other kinds.
	updateFlag, reversalFlag = createFlag, keepsMinFlag
	// heldFlag and storesSelectionsFlag are those of a put. resultBoundsFlag says that the Value of an addition follows. They need Version5.
	heldFlag, storesSelectionsFlag, resultBoundsFlag = keepsMinFlag, keepsMaxFlag, keepsMaxFlag

	// creationFlag, in the kind of a counter, says that its creation timestamp follows. It needs Version3.
	// A bytes row with it has a creation timestamp and a delta count, and needs Version5.
	creationFlag = 0x80

	interactiveFlag = 0x80
	fingerprintFlag = 0x40
	// These need Version5.
	selectionsFlag, commitTimeFlag = 0x20, 0x10
	statusMask                     = 0x0f
)

// An operation with one of numberFields stores its Number, and one with valueFields its Value.
const (
	numberFields = kv.FieldCounter | kv.FieldDelta | kv.FieldTimeout | kv.FieldHoldState
	valueFields  = kv.FieldValue | kv.FieldHoldState | kv.FieldBits | kv.FieldCandidates
)

func encodeFlag(flag uint8, isSet bool) uint8 {
	if isSet {
		return flag
	}
	return 0
}

// AppendLimits stores maximum as its distance from MaxInt64, so that the default takes one byte.
func AppendLimits(buffer []byte, minimum, maximum int64) []byte {
	return codec.AppendUint(codec.AppendInt(buffer, minimum), uint64(math.MaxInt64-maximum))
}

// ReadLimits is the inverse of AppendLimits.
func ReadLimits(r *codec.Reader) (minimum, maximum int64) {
	return r.ReadInt(), math.MaxInt64 - int64(r.ReadUint())
}

// AppendVersion appends the timestamp and the delta count.
func AppendVersion(buffer []byte, version kv.Version) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, version.Timestamp), version.DeltaCount)
}

// ReadVersion is the inverse of AppendVersion.
func ReadVersion(r *codec.Reader) kv.Version {
	return kv.Version{Timestamp: r.ReadUint(), DeltaCount: r.ReadUint()}
}

// AppendOperation appends the fields that the kind of operation uses.
func AppendOperation(buffer []byte, operation *kv.Operation) []byte {
	if isPlainAddition(operation) {
		return codec.AppendInt(codec.AppendBytes(append(buffer, uint8(kv.OperationAdd)), operation.Key), operation.Number)
	}
	flags := encodeFlag(createFlag, operation.Create) | encodeFlag(keepsMinFlag, operation.KeepsMin) | encodeFlag(keepsMaxFlag, operation.KeepsMax)
	flags |= encodeFlag(updateFlag, operation.IsUpdate) | encodeFlag(reversalFlag, operation.IsReversal())
	flags |= encodeFlag(heldFlag, operation.IsHeld) | encodeFlag(storesSelectionsFlag, operation.StoresSelections) | encodeFlag(resultBoundsFlag, operation.HasResultBounds())
	buffer = codec.AppendBytes(append(buffer, uint8(operation.Kind)|flags), operation.Key)
	fields := operation.Kind.GetFields()
	if fields&numberFields != 0 {
		buffer = codec.AppendInt(buffer, operation.Number)
	}
	if operation.IsReversal() {
		buffer = codec.AppendUint(buffer, operation.Version.Timestamp)
	}
	if operation.HasBounds() {
		buffer = AppendLimits(buffer, operation.Min, operation.Max)
	}
	if fields&kv.FieldVersion != 0 {
		buffer = AppendVersion(buffer, operation.Version)
	}
	if fields&valueFields != 0 || operation.HasResultBounds() {
		buffer = codec.AppendBytes(buffer, operation.Value)
	}
	return buffer
}

// ReadOperation reads what AppendOperation wrote into a zeroed operation. It fails for a kind that this build does not know.
func ReadOperation(r *codec.Reader, operation *kv.Operation) {
	tag := r.ReadUint8()
	operation.Kind, operation.Key = kv.OperationKind(tag&tagMask), r.ReadString()
	operation.Create, operation.KeepsMin, operation.KeepsMax = tag&createFlag != 0, tag&keepsMinFlag != 0, tag&keepsMaxFlag != 0
	fields := operation.Kind.GetFields()
	if fields&numberFields != 0 {
		operation.Number = r.ReadInt()
	}
	switch {
	case fields == 0:
		r.Fail()
	case tag <= tagMask:
	case operation.Kind == kv.OperationPutCounter:
		operation.Create, operation.IsUpdate = false, tag&updateFlag != 0
	case operation.Kind == kv.OperationPut:
		operation.Create, operation.KeepsMin, operation.IsUpdate, operation.IsHeld = false, false, tag&updateFlag != 0, tag&heldFlag != 0
		operation.KeepsMax, operation.StoresSelections = false, tag&storesSelectionsFlag != 0
	case fields&kv.FieldReversal != 0 && tag&reversalFlag != 0:
		operation.KeepsMin, operation.Version.Timestamp = false, r.ReadUint()
	case operation.Kind == kv.OperationAdd && tag&resultBoundsFlag != 0:
		operation.KeepsMax, fields = false, fields|kv.FieldValue
	}
	if operation.HasBounds() {
		operation.Min, operation.Max = ReadLimits(r)
	}
	if fields&kv.FieldVersion != 0 {
		operation.Version = ReadVersion(r)
	}
	if fields&valueFields != 0 {
		operation.Value = r.ReadBytes()
	}
}

// AppendRow appends row.
func AppendRow(buffer []byte, row *kv.Row) []byte {
	buffer = append(buffer, byte(row.Kind)|encodeFlag(creationFlag, row.CreationTimestamp != 0 || row.HasHadBitOperation()))
	switch row.Kind {
	case kv.RowBytes:
		if row.HasHadBitOperation() {
			buffer = codec.AppendUint(codec.AppendUint(buffer, row.CreationTimestamp), row.Version.DeltaCount)
		}
		return codec.AppendBytes(codec.AppendUint(buffer, row.Version.Timestamp), row.Value)
	case kv.RowCounter:
		if row.CreationTimestamp != 0 {
			buffer = codec.AppendUint(buffer, row.CreationTimestamp)
		}
		return AppendLimits(codec.AppendInt(AppendVersion(buffer, row.Version), row.Counter), row.Min, row.Max)
	default:
		return buffer
	}
}

// IsBitRow reports whether an encoded row has had a bit operation, or ends with the zeros of a new one.
func IsBitRow(encoded []byte) bool {
	const zeros = "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	return len(encoded) > len(zeros) && (encoded[0] == byte(kv.RowBytes)|creationFlag || encoded[0] == byte(kv.RowBytes) && string(encoded[len(encoded)-len(zeros):]) == zeros)
}

// ReadRow overwrites row with what AppendRow wrote.
func ReadRow(r *codec.Reader, row *kv.Row) {
	*row = kv.Row{Kind: kv.RowKind(r.ReadUint8())}
	switch row.Kind {
	case kv.RowAbsent:
	case kv.RowBytes | creationFlag:
		row.Kind, row.CreationTimestamp, row.Version.DeltaCount = kv.RowBytes, r.ReadUint(), r.ReadUint()
		fallthrough
	case kv.RowBytes:
		row.Version.Timestamp, row.Value = r.ReadUint(), r.ReadBytes()
	case kv.RowCounter | creationFlag:
		row.Kind, row.CreationTimestamp = kv.RowCounter, r.ReadUint()
		fallthrough
	case kv.RowCounter:
		row.Version, row.Counter = ReadVersion(r), r.ReadInt()
		row.Min, row.Max = ReadLimits(r)
	default:
		r.Fail()
	}
}

// DecodeRow decodes the stored value of a client key.
func DecodeRow(value []byte) (kv.Row, error) {
	var row kv.Row
	r := codec.NewReader(value)
	ReadRow(&r, &row)
	return row, r.Finish()
}

// AppendOutcome appends the recorded fields of outcome.
func AppendOutcome(buffer []byte, outcome *kv.Outcome) []byte {
	flags := encodeFlag(interactiveFlag, outcome.IsInteractive) | encodeFlag(fingerprintFlag, outcome.Fingerprint != 0)
	flags |= encodeFlag(selectionsFlag, len(outcome.Selections) > 0) | encodeFlag(commitTimeFlag, !outcome.CommitTime.IsZero())
	buffer = codec.AppendUint(append(buffer, uint8(outcome.Status)|flags), outcome.Timestamp)
	buffer = codec.AppendFixed(buffer, outcome.RequestHash)
	if outcome.Fingerprint != 0 {
		buffer = codec.AppendFixed(buffer, outcome.Fingerprint)
	}
	if !outcome.CommitTime.IsZero() {
		buffer = codec.AppendInt(buffer, outcome.CommitTime.UnixMilli())
	}
	if len(outcome.Selections) > 0 {
		buffer = AppendSelections(buffer, outcome.Selections)
	}
	if outcome.Status != kv.StatusRejected {
		return buffer
	}
	return AppendFailure(buffer, &outcome.Failure)
}

// ReadOutcome reads what AppendOutcome wrote, and leaves the other fields of outcome unchanged.
func ReadOutcome(r *codec.Reader, outcome *kv.Outcome) {
	tag := r.ReadUint8()
	outcome.Status, outcome.IsInteractive = kv.Status(tag&statusMask), tag&interactiveFlag != 0
	outcome.Timestamp, outcome.RequestHash, outcome.Fingerprint = r.ReadUint(), r.ReadFixed(), 0
	if tag&fingerprintFlag != 0 {
		outcome.Fingerprint = r.ReadFixed()
	}
	if outcome.CommitTime = (time.Time{}); tag&commitTimeFlag != 0 {
		outcome.CommitTime = time.UnixMilli(r.ReadInt()).UTC()
	}
	if outcome.Selections = nil; tag&selectionsFlag != 0 {
		outcome.Selections = ReadSelections(r)
	}
	if outcome.Status == kv.StatusRejected {
		outcome.Failure = ReadFailure(r)
	}
}

// SplitCommit returns the commit time of an encoded commit, in Unix milliseconds, and the result of AppendSelections. Either may be absent.
func SplitCommit(encoded []byte) (commitTime int64, selections []byte) {
	r := codec.NewReader(encoded)
	tag, _, _ := r.ReadUint8(), r.ReadUint(), r.ReadFixed()
	if tag&fingerprintFlag != 0 {
		r.ReadFixed()
	}
	if tag&commitTimeFlag != 0 {
		commitTime = r.ReadInt()
	}
	return commitTime, r.ReadRest()
}

// DecodeOutcome decodes the stored value of an outcome row.
func DecodeOutcome(value []byte) (kv.Outcome, error) {
	var outcome kv.Outcome
	r := codec.NewReader(value)
	ReadOutcome(&r, &outcome)
	return outcome, r.Finish()
}

// AppendFailure appends failure, in one byte if there is none.
func AppendFailure(buffer []byte, failure *kv.Failure) []byte {
	buffer = append(buffer, byte(failure.Reason))
	if failure.Reason == kv.FailureNone {
		return buffer
	}
	return codec.AppendBytes(codec.AppendCount(buffer, failure.OperationIndex), failure.Key)
}

// ReadFailure reads what AppendFailure wrote.
func ReadFailure(r *codec.Reader) kv.Failure {
	reason := kv.FailureReason(r.ReadUint8())
	if reason == kv.FailureNone {
		return kv.Failure{}
	}
	return kv.Failure{Reason: reason, OperationIndex: r.ReadBounded(MaxStepCount), Key: r.ReadString()}
}
