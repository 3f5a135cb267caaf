package history

import (
	"math"
	"slices"
	"time"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
)

// MaxItemCount limits the keys of a read or scan, and the reads and the operations of a request.
const MaxItemCount = 1<<15 - 1

// These flags follow the kind of an operation in a varint. The first two fit in its first byte.
const (
	createFlag = 1 << (5 + iota)
	reversalFlag
	keepsMinFlag
	keepsMaxFlag
	heldFlag
	resultBoundsFlag
	storesSelectionsFlag
)

// resizeUncleared returns length elements with unspecified contents, reusing those of elements.
func resizeUncleared[T any](elements []T, length int) []T {
	if length <= cap(elements) {
		return elements[:length]
	}
	return slices.Grow(elements[:cap(elements)], length-cap(elements))[:length]
}

func readItemCount(r *codec.Reader) int {
	itemCount := r.ReadCount()
	if itemCount > MaxItemCount {
		r.Fail()
		return 0
	}
	return itemCount
}

func (record *Record) decodeFields(data []byte) error {
	r := codec.NewReader(data)
	record.Kind, record.Interval, record.TransactionID, record.names = Kind(r.ReadUint8()), Interval{}, "", record.names[:0]
	record.Requests, record.Entries, record.Bounds = record.Requests[:0], record.Entries[:0], record.Bounds[:0]
	if CallKinds.Contains(record.Kind) {
		record.Invoked = time.Duration(r.ReadInt())
		record.Completed = record.Invoked + time.Duration(r.ReadInt())
	}
	switch record.Kind {
	case KindCommit, KindTransact:
		record.readTransaction(&r)
	case KindGetOutcome, KindResolveOutcome:
		record.readAnswer(&r)
	case KindRead:
		record.Timestamp = r.ReadUint()
		r.ReadFlags(&record.OmitsVersions)
		record.Entries = record.readEntries(&r, record.Entries, readItemCount(&r))
	case KindBounds:
		record.readBounds(&r)
	case KindScan:
		r.ReadFlags(&record.HasMore)
		record.Prefix, record.StartAfter = r.ReadString(), r.ReadString()
		record.Entries = record.readEntries(&r, record.Entries, readItemCount(&r))
	case KindInitialRow, KindFinalRow:
		record.Entries, record.Assets = record.readEntries(&r, record.Entries, 1), readAssets(&r)
	case KindWatchedRow:
		record.Entries = record.readEntries(&r, record.Entries, 1)
	case KindBackupRow:
		record.Timestamp, record.Entries = r.ReadUint(), record.readEntries(&r, record.Entries, 1)
	case KindFeedTransaction:
		record.readFeedTransaction(&r)
	case KindBackupOutcome:
		record.Timestamp = r.ReadUint()
		record.readAnswer(&r)
	default:
		r.Fail()
	}
	return r.Finish()
}

func appendAnswer(buffer []byte, transactionID string, outcome *kv.Outcome, isMismatch bool) []byte {
	buffer = append(appendName(buffer, transactionID, ""), byte(outcome.Status))
	if !outcome.Status.IsFinal() {
		return append(buffer, byte(outcome.Refusal))
	}
	buffer = codec.AppendFlags(buffer, outcome.IsDuplicate, isMismatch, len(outcome.Selections) > 0)
	buffer = codec.AppendFixed(codec.AppendUint(buffer, outcome.Timestamp), outcome.RequestHash)
	if len(outcome.Selections) > 0 {
		buffer = appendSelections(buffer, outcome.Selections)
	}
	if outcome.Status != kv.StatusRejected {
		return buffer
	}
	buffer = codec.AppendInt(append(buffer, byte(outcome.Failure.Reason)), int64(outcome.Failure.OperationIndex))
	if outcome.Failure.Reason.IsHoldReason() {
		return appendName(buffer, GetHoldKey(outcome.Failure.Key), transactionID)
	}
	return appendName(buffer, outcome.Failure.Key, transactionID)
}

func (record *Record) readAnswer(r *codec.Reader) {
	record.TransactionID, record.IsMismatch, record.Selections = record.readName(r), false, ""
	outcome := &record.Outcome
	*outcome = kv.Outcome{Status: kv.Status(r.ReadUint8())}
	if !outcome.Status.IsFinal() {
		outcome.Refusal = kv.RefusalReason(r.ReadUint8())
		return
	}
	var hasSelections bool
	r.ReadFlags(&outcome.IsDuplicate, &record.IsMismatch, &hasSelections)
	if outcome.Timestamp, outcome.RequestHash = r.ReadUint(), r.ReadFixed(); hasSelections {
		record.Selections = Selections(r.ReadString())
	}
	if outcome.Status == kv.StatusRejected {
		outcome.Failure = kv.Failure{Reason: kv.FailureReason(r.ReadUint8()), OperationIndex: int(r.ReadInt()), Key: record.readName(r)}
	}
}

// appendAttempt stores the hash relative to that of a final answer, so that it usually takes one byte.
func (r *Recorder) appendAttempt(buffer []byte, transactionID string, attempt *Attempt, answer *kv.Outcome) []byte {
	hash := attempt.Hash
	if answer.Status.IsFinal() {
		hash ^= answer.RequestHash
	}
	buffer = r.history.appendEntries(codec.AppendUint(buffer, hash), attempt.Reads)
	return r.appendOperations(buffer, transactionID, attempt.Operations)
}

func (record *Record) readTransaction(r *codec.Reader) {
	record.readAnswer(r)
	record.Assets = readAssets(r)
	record.Requests = resizeUncleared(record.Requests, r.ReadCount())
	if record.Kind == KindCommit && len(record.Requests) != 1 {
		r.Fail()
	}
	for index := range record.Requests {
		request := &record.Requests[index]
		request.Hash = r.ReadUint() ^ record.Outcome.RequestHash
		request.Reads = record.readEntries(r, request.Reads, readItemCount(r))
		request.Operations = resizeUncleared(request.Operations, readItemCount(r))
		for operationIndex := range request.Operations {
			record.readOperation(r, &request.Operations[operationIndex])
		}
	}
}

func getOperationTag(operation *kv.Operation) uint64 {
	tag := uint64(operation.Kind)
	setFlag := func(flag uint64, isSet bool) {
		if isSet {
			tag |= flag
		}
	}
	setsBounds := operation.Kind == kv.OperationPutCounter || operation.Kind == kv.OperationSetBounds
	setFlag(createFlag, operation.Kind == kv.OperationAdd && operation.Create)
	setFlag(keepsMinFlag, setsBounds && operation.KeepsMin)
	setFlag(keepsMaxFlag, setsBounds && operation.KeepsMax)
	setFlag(heldFlag, operation.IsHeld)
	setFlag(storesSelectionsFlag, operation.StoresSelections)
	setFlag(resultBoundsFlag, operation.HasResultBounds())
	return tag
}

func (h *History) appendOperation(buffer []byte, transactionID string, operation *kv.Operation, flags uint64) []byte {
	tag := getOperationTag(operation) | flags
	if buffer = appendName(codec.AppendUint(buffer, tag), operation.Key, transactionID); tag&resultBoundsFlag != 0 {
		minimum, maximum := operation.GetResultBounds()
		buffer = codec.AppendInt(codec.AppendInt(buffer, minimum), maximum)
	}
	switch {
	case operation.StoresSelections && (h.keepsValue == nil || !h.keepsValue(operation.Key)):
		// The row has more than maxVerbatimBytes with its selections.
		return appendValueHash(buffer, operation.Value)
	case operation.Kind == kv.OperationPut:
		return h.appendValue(buffer, operation.Key, operation.Value)
	case operation.Kind == kv.OperationClaimBits:
		return appendOtherKeys(appendBits(buffer, operation), operation)
	case operation.Kind == kv.OperationReleaseBits:
		return appendBits(buffer, operation)
	case operation.Kind == kv.OperationAddFirst:
		return appendOtherKeys(codec.AppendInt(buffer, operation.Number), operation)
	case operation.Kind == kv.OperationPutCounter || tag&createFlag != 0:
		return format.AppendLimits(codec.AppendInt(buffer, operation.Number), operation.Min, operation.Max)
	case operation.Kind == kv.OperationSetBounds:
		return format.AppendLimits(buffer, operation.Min, operation.Max)
	case operation.Kind == kv.OperationAdd || operation.Kind.HasTimeout():
		return codec.AppendInt(buffer, operation.Number)
	case operation.Kind == kv.OperationCheckVersion:
		return format.AppendVersion(buffer, operation.Version)
	}
	return buffer
}

func (record *Record) readOperation(r *codec.Reader, operation *Operation) {
	tag := r.ReadUint()
	*operation = Operation{}
	if operation.Kind, operation.Key = kv.OperationKind(tag%createFlag), record.readName(r); tag >= createFlag {
		operation.Create, operation.KeepsMin, operation.KeepsMax = tag&createFlag != 0, tag&keepsMinFlag != 0, tag&keepsMaxFlag != 0
		operation.IsReversal, operation.IsHeld, operation.HasResultBounds = tag&reversalFlag != 0, tag&heldFlag != 0, tag&resultBoundsFlag != 0
		operation.StoresSelections = tag&storesSelectionsFlag != 0
	}
	if operation.HasResultBounds {
		operation.ResultMin, operation.ResultMax = r.ReadInt(), r.ReadInt()
	}
	switch {
	case operation.Kind == kv.OperationClaimBits:
		operation.readBits(r)
		operation.OtherKeys = OtherKeys(r.ReadString())
	case operation.Kind == kv.OperationReleaseBits:
		operation.readBits(r)
	case operation.Kind == kv.OperationAddFirst:
		operation.Number, operation.OtherKeys = r.ReadInt(), OtherKeys(r.ReadString())
	case operation.Kind == kv.OperationPut:
		operation.Value = readValue(r)
	case operation.Kind == kv.OperationPutCounter || operation.Create:
		operation.Number = r.ReadInt()
		operation.Min, operation.Max = format.ReadLimits(r)
	case operation.Kind == kv.OperationSetBounds:
		operation.Min, operation.Max = format.ReadLimits(r)
	case operation.Kind == kv.OperationAdd || operation.Kind.HasTimeout():
		operation.Number = r.ReadInt()
	case operation.Kind == kv.OperationCheckVersion:
		operation.Version = format.ReadVersion(r)
	}
}

func (h *History) appendEntries(buffer []byte, entries []kv.Entry) []byte {
	buffer = codec.AppendCount(buffer, len(entries))
	for index := range entries {
		buffer = h.appendEntry(buffer, entries[index].Key, &entries[index].Row)
	}
	return buffer
}

func (h *History) appendEntry(buffer []byte, key string, row *kv.Row) []byte {
	buffer = append(appendName(buffer, key, ""), byte(row.Kind))
	switch row.Kind {
	case kv.RowBytes:
		return h.appendValue(format.AppendVersion(buffer, row.Version), key, row.Value)
	case kv.RowCounter:
		return format.AppendLimits(codec.AppendInt(format.AppendVersion(buffer, row.Version), row.Counter), row.Min, row.Max)
	default:
		return buffer
	}
}

func (record *Record) readEntries(r *codec.Reader, entries []Entry, entryCount int) []Entry {
	entries = resizeUncleared(entries, entryCount)
	for index := range entries {
		entries[index].Key = record.readName(r)
		row := &entries[index].Row
		*row = Row{Kind: kv.RowKind(r.ReadUint8())}
		switch row.Kind {
		case kv.RowBytes:
			row.Version, row.Value = format.ReadVersion(r), readValue(r)
		case kv.RowCounter:
			row.Version, row.Counter = format.ReadVersion(r), r.ReadInt()
			row.Min, row.Max = format.ReadLimits(r)
		default:
		}
	}
	return entries
}

func appendBounds(buffer []byte, key string, bounds *kv.Bounds) []byte {
	buffer = codec.AppendFlags(codec.AppendBytes(buffer, key), bounds.MayBeCounter, bounds.MayBeMissing)
	buffer = codec.AppendInt(codec.AppendInt(buffer, bounds.Lowest), bounds.Highest-bounds.Lowest)
	return codec.AppendUint(buffer, bounds.Timestamp)
}

func (record *Record) readBounds(r *codec.Reader) {
	r.ReadFlags(&record.IsIdle)
	record.Bounds = resizeUncleared(record.Bounds, readItemCount(r))
	for index := range record.Bounds {
		bounds := &record.Bounds[index]
		bounds.Key = r.ReadString()
		r.ReadFlags(&bounds.MayBeCounter, &bounds.MayBeMissing)
		bounds.Lowest = r.ReadInt()
		bounds.Highest, bounds.Timestamp = bounds.Lowest+r.ReadInt(), r.ReadUint()
	}
}

// appendValue appends twice the length and the content, or one more than that and the hash.
func (h *History) appendValue(buffer []byte, key string, content []byte) []byte {
	if len(content) <= maxVerbatimBytes || h.keepsValue != nil && h.keepsValue(key) {
		return append(codec.AppendCount(buffer, 2*len(content)), content...)
	}
	return appendValueHash(buffer, content)
}

func appendValueHash(buffer, content []byte) []byte {
	return codec.AppendFixed(codec.AppendCount(buffer, 2*len(content)+1), extendValueHash(emptyValueHash, content))
}

func readValue(r *codec.Reader) Value {
	header := r.ReadBounded(math.MaxInt32)
	if header%2 == 1 {
		return Value{Length: header / 2, Hash: r.ReadFixed()}
	}
	content := r.ReadFixedBytes(header / 2)
	return Value{Length: len(content), Content: Content(unsafe.String(unsafe.SliceData(content), len(content)))}
}

func appendAssets(buffer []byte, assets Assets) []byte {
	return codec.AppendInt(codec.AppendInt(buffer, assets.Seats), assets.Money)
}

func readAssets(r *codec.Reader) Assets { return Assets{Seats: r.ReadInt(), Money: r.ReadInt()} }
