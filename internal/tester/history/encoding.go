package history

import (
	"math"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
)

// MaxItemCount limits the keys of a read or scan, and the reads and the operations of a request.
const MaxItemCount = 1<<15 - 1

// These flags share the kind byte of an operation.
const (
	createFlag     = 0x80
	keepsMinFlag   = 0x40
	keepsMaxFlag   = 0x20
	reversalFlag   = 0x10
	operationFlags = createFlag | keepsMinFlag | keepsMaxFlag | reversalFlag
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
	buffer = codec.AppendFlags(buffer, outcome.IsDuplicate, isMismatch)
	buffer = codec.AppendFixed(codec.AppendUint(buffer, outcome.Timestamp), outcome.RequestHash)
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
	record.TransactionID, record.IsMismatch = record.readName(r), false
	outcome := &record.Outcome
	*outcome = kv.Outcome{Status: kv.Status(r.ReadUint8())}
	if !outcome.Status.IsFinal() {
		outcome.Refusal = kv.RefusalReason(r.ReadUint8())
		return
	}
	r.ReadFlags(&outcome.IsDuplicate, &record.IsMismatch)
	outcome.Timestamp, outcome.RequestHash = r.ReadUint(), r.ReadFixed()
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
	buffer = appendEntries(codec.AppendUint(buffer, hash), attempt.Reads)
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

func appendOperation(buffer []byte, transactionID string, operation *kv.Operation, flags byte) []byte {
	tag, create := byte(operation.Kind)|flags, operation.Kind == kv.OperationAdd && operation.Create
	if create {
		tag |= createFlag
	}
	setsBounds := operation.Kind == kv.OperationPutCounter || operation.Kind == kv.OperationSetBounds
	if setsBounds && operation.KeepsMin {
		tag |= keepsMinFlag
	}
	if setsBounds && operation.KeepsMax {
		tag |= keepsMaxFlag
	}
	buffer = appendName(append(buffer, tag), operation.Key, transactionID)
	switch {
	case operation.Kind == kv.OperationPut:
		return appendValue(buffer, operation.Value)
	case operation.Kind == kv.OperationPutCounter || create:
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
	tag := r.ReadUint8()
	*operation = Operation{
		Kind: kv.OperationKind(tag &^ operationFlags), Key: record.readName(r),
		Create: tag&createFlag != 0, KeepsMin: tag&keepsMinFlag != 0, KeepsMax: tag&keepsMaxFlag != 0, IsReversal: tag&reversalFlag != 0,
	}
	switch {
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

func appendEntries(buffer []byte, entries []kv.Entry) []byte {
	buffer = codec.AppendCount(buffer, len(entries))
	for index := range entries {
		buffer = appendEntry(buffer, entries[index].Key, &entries[index].Row)
	}
	return buffer
}

func appendEntry(buffer []byte, key string, row *kv.Row) []byte {
	buffer = append(appendName(buffer, key, ""), byte(row.Kind))
	switch row.Kind {
	case kv.RowBytes:
		return appendValue(format.AppendVersion(buffer, row.Version), row.Value)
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

func appendValue(buffer, content []byte) []byte {
	value := digestValue(content)
	return codec.AppendFixed(codec.AppendCount(buffer, value.Length), value.Digest)
}

func readValue(r *codec.Reader) Value {
	return Value{Length: r.ReadBounded(math.MaxInt32), Digest: r.ReadFixed()}
}

func appendAssets(buffer []byte, assets Assets) []byte {
	return codec.AppendInt(codec.AppendInt(buffer, assets.Seats), assets.Money)
}

func readAssets(r *codec.Reader) Assets { return Assets{Seats: r.ReadInt(), Money: r.ReadInt()} }
