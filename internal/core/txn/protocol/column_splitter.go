package protocol

import (
	"bytes"
	"math/bits"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
)

// Splitter converts the records of a batch to Columns. The zero value is ready for use.
type Splitter struct {
	batchRecoveryEpoch
	codes, keys, values, numbers []byte
	// These receive the fields that are only decoded to find their end.
	intentRecord IntentRecord
	operation    kv.Operation
}

// readMinimalUint fails on a varint with padding, which a join would not restore.
func readMinimalUint(r *codec.Reader) uint64 {
	remainingBytes := r.CountRemainingBytes()
	value := r.ReadUint()
	if remainingBytes-r.CountRemainingBytes() != (bits.Len64(value|1)+6)/7 {
		r.Fail()
	}
	return value
}

// readMinimalBytes reads bytes whose length prefix has no padding.
func readMinimalBytes(r *codec.Reader) []byte { return r.ReadFixedBytes(int(readMinimalUint(r))) }

// SplitRecords returns columns that are valid until the next call.
func (s *Splitter) SplitRecords(records []byte) Columns {
	s.resetFields()
	s.codes, s.keys, s.values, s.numbers = s.codes[:0], s.keys[:0], s.values[:0], s.numbers[:0]
	for r := codec.NewReader(records); r.HasMore(); {
		rest := r.PeekRest()
		if s.splitRecord(&r) {
			continue
		}
		if r.HasFailed() {
			r = codec.NewReader(nil)
		}
		s.codes = append(s.codes, codeVerbatim)
		s.addSpan(rest[:len(rest)-r.CountRemainingBytes()])
	}
	return Columns{ColumnCodes: s.codes, ColumnKeys: s.keys, ColumnValues: s.values, ColumnNumbers: s.numbers}
}

// splitRecord reads one record. If it returns false, it has added nothing, and r has failed unless it is at the next record.
func (s *Splitter) splitRecord(r *codec.Reader) (isAdded bool) {
	switch kind := RecordKind(r.ReadUint8()); kind {
	case RecordForget:
		if index := readMinimalUint(r); !r.HasFailed() {
			s.codes, s.numbers, s.freedIndexes = append(s.codes, codeForget), codec.AppendUint(s.numbers, index), append(s.freedIndexes, index)
			return true
		}
	case RecordCommit:
		if index, timestamp := readMinimalUint(r), readMinimalUint(r); !r.HasFailed() {
			s.codes, s.numbers = append(s.codes, codeCommit), codec.AppendInt(codec.AppendUint(s.numbers, index), int64(timestamp-s.commitTimestamp))
			s.commitTimestamp = timestamp
			return true
		}
	case RecordPutRow:
		if key, value := readMinimalBytes(r), readMinimalBytes(r); !r.HasFailed() {
			s.addRow(key, value)
			return true
		}
	case RecordPrepare, RecordIntent, RecordDecision:
		index, body := readMinimalUint(r), readMinimalBytes(r)
		switch kind {
		case RecordPrepare:
			return s.splitPrepare(index, body)
		case RecordIntent:
			return s.splitIntent(index, body)
		default:
			return s.splitDecision(index, body)
		}
	case RecordGroup:
		index, body := readMinimalUint(r), readMinimalBytes(r)
		return s.splitGroup(index, body)
	case RecordGroupCommits:
		if index, body := readMinimalUint(r), readMinimalBytes(r); !r.HasFailed() {
			s.splitGroupCommits(index, body)
			return true
		}
	case RecordGroupProgress:
		r.ReadUint()
		r.ReadUint()
	case RecordDeleteRow, RecordMigration:
		r.ReadBytes()
	case RecordHoldClock:
		r.ReadUint()
	case RecordValue:
		r.ReadUint()
		r.ReadBytes()
	default:
		r.Fail()
	}
	return false
}

func (s *Splitter) addSpan(span []byte) {
	if s.codes = codec.AppendCount(s.codes, len(span)); len(span) <= maxShortSpanBytes {
		s.numbers = append(s.numbers, span...)
	} else {
		s.values = append(s.values, span...)
	}
}

func (s *Splitter) addKey(key []byte) {
	if len(key) <= maxShortKeyBytes {
		s.keys = append(append(s.keys, byte(len(key))), key...)
		return
	}
	previous, sharedBytes := &s.longKeys[key[0]%keyClassCount], 0
	for limit := min(len(*previous), len(key)); sharedBytes < limit && (*previous)[sharedBytes] == key[sharedBytes]; {
		sharedBytes++
	}
	s.codes = codec.AppendCount(append(s.codes, key[0]%keyClassCount), sharedBytes)
	s.keys, *previous = append(codec.AppendCount(s.keys, len(key)), key[sharedBytes:]...), key
}

func (s *Splitter) addRow(key, value []byte) {
	if fieldBytes := len(value) - 1 - len(defaultBounds); uint(fieldBytes) <= parameterMask && value[0] == byte(kv.RowCounter) && string(value[1+fieldBytes:]) == defaultBounds {
		s.codes = append(s.codes, codeCounterRow|byte(fieldBytes))
		s.addKey(key)
		s.numbers = append(s.numbers, value[1:1+fieldBytes]...)
		return
	}
	if s.splitOutcomeRow(key, value) || s.splitOwnRow(key, value) {
		return
	}
	s.codes = append(s.codes, codePutRow)
	s.addKey(key)
	s.addSpan(value)
}

func readMinimalID(r *codec.Reader) AttemptID {
	return AttemptID{Origin: readMinimalUint(r), Sequence: readMinimalUint(r)}
}

// addRecordHeader adds code with the flags of the predicted fields, and then the other fields.
func (s *Splitter) addRecordHeader(code byte, index uint64, id AttemptID, timestamp uint64, previous *recordRecoveryEpoch, previousTimestamp *uint64) {
	codeOffset := len(s.codes)
	s.codes = append(s.codes, 0)
	if last := len(s.freedIndexes) - 1; last >= 0 && s.freedIndexes[last] == index {
		code, s.freedIndexes = code|flagFreedIndex, s.freedIndexes[:last]
	} else {
		s.numbers = codec.AppendUint(s.numbers, index)
	}
	if id.Origin == previous.id.Origin {
		code |= flagSameOrigin
	} else {
		s.codes = codec.AppendInt(s.codes, int64(id.Origin-previous.id.Origin))
	}
	if id.Sequence == previous.id.Sequence+1 {
		code |= flagNextSequence
	} else {
		s.numbers = codec.AppendInt(s.numbers, int64(id.Sequence-previous.id.Sequence))
	}
	if timestamp == *previousTimestamp+1 {
		code |= flagNextTimestamp
	} else {
		s.numbers = codec.AppendInt(s.numbers, int64(timestamp-*previousTimestamp))
	}
	s.codes[codeOffset], previous.id, *previousTimestamp = code, id, timestamp
}

func (s *Splitter) splitPrepare(index uint64, body []byte) (isAdded bool) {
	r := codec.NewReader(body)
	// The header includes the byte of a vote without failure.
	id, timestamp, header := readMinimalID(&r), readMinimalUint(&r), r.ReadFixedBytes(1+branchHeaderBytes)
	if r.HasFailed() {
		return false
	}
	codeOffset := len(s.codes)
	s.addRecordHeader(codePrepare, index, id, timestamp, &s.prepare, &s.voteTimestamp)
	s.addBranchRequest(codeOffset, header, &r, &s.prepare)
	return true
}

func (s *Splitter) splitIntent(index uint64, body []byte) (isAdded bool) {
	r := codec.NewReader(body)
	// The fields between the timestamp and the branch request are one span.
	id, outcomeTag, timestamp := readMinimalID(&r), r.ReadUint8(), readMinimalUint(&r)
	fields, record := r.ReadRest(), codec.NewReader(body)
	s.intentRecord.ReadFrom(&record)
	request := s.intentRecord.BranchRequest
	if r.HasFailed() || record.HasFailed() || len(request) < branchHeaderBytes {
		return false
	}
	// The request ends the record, or precedes the operations.
	var trailer []byte
	if operations := s.intentRecord.Operations; operations != nil {
		trailer = fields[max(len(fields)-len(operations)-intentMarkerBytes, 0):]
	}
	var buffer [16]byte
	fields, endsWithRequest := bytes.CutSuffix(fields[:len(fields)-len(trailer)], request)
	fields, endsWithMarker := bytes.CutSuffix(fields, codec.AppendCount(codec.AppendUint(buffer[:0], intentBranchMarker), len(request)))
	if !endsWithRequest || !endsWithMarker {
		return false
	}
	codeOffset := len(s.codes)
	s.addRecordHeader(codeIntent, index, id, timestamp, &s.intent, &s.voteTimestamp)
	s.codes = append(s.codes, outcomeTag)
	s.addSpan(fields)
	r = codec.NewReader(request[branchHeaderBytes:])
	s.addBranchRequest(codeOffset, request[:branchHeaderBytes], &r, &s.intent)
	s.addSpan(trailer)
	return true
}

func (s *Splitter) splitDecision(index uint64, body []byte) (isAdded bool) {
	r := codec.NewReader(body)
	id, timestamp, flags := readMinimalID(&r), readMinimalUint(&r), r.ReadFixedBytes(decisionFlagBytes)
	if r.HasFailed() {
		return false
	}
	code := byte(codeDecision)
	if outcome := r; readMinimalUint(&outcome) == timestamp && !outcome.HasFailed() {
		code, r = code|flagRepeatedTimestamp, outcome
	}
	s.addRecordHeader(code, index, id, timestamp, &s.decision, &s.commitTimestamp)
	s.codes = append(s.codes, flags...)
	s.addSpan(r.ReadRest())
	return true
}

// addBranchRequest adds header and the elements of r. The code of their record is at codeOffset.
func (s *Splitter) addBranchRequest(codeOffset int, header []byte, r *codec.Reader, previous *recordRecoveryEpoch) {
	if bytes.Equal(header, previous.branchHeader) {
		s.codes[codeOffset] |= flagSameBranchHeader
	} else {
		s.codes, previous.branchHeader = append(s.codes, header...), header
	}
	var transactionID []byte
	for {
		rest := r.PeekRest()
		switch r.ReadUint8() {
		case elementStep:
			if s.splitStep(r, transactionID) {
				if r.HasMore() {
					continue
				}
				return
			}
		case ElementOutcomeRow:
			if key := readMinimalBytes(r); len(key) > 0 {
				s.codes, transactionID = append(s.codes, codeOutcomeKey), key[1:]
				s.addKey(key)
				continue
			}
		}
		s.codes = append(s.codes, codeRemainder)
		s.addSpan(rest)
		return
	}
}

// splitStep adds nothing if it returns false.
func (s *Splitter) splitStep(r *codec.Reader, transactionID []byte) (isAdded bool) {
	index := readMinimalUint(r)
	fields := *r
	tag, key := fields.ReadUint8(), readMinimalBytes(&fields)
	if tag == byte(kv.OperationAdd) {
		*r = fields
		readMinimalUint(r)
	} else {
		format.ReadOperation(r, &s.operation)
	}
	if r.HasFailed() || fields.HasFailed() {
		return false
	}
	arguments, code := fields.ReadFixedBytes(fields.CountRemainingBytes()-r.CountRemainingBytes()), byte(min(index, stepIndexMask))
	if !r.HasMore() {
		code |= flagLastStep
	}
	codeOffset := len(s.codes)
	if s.codes = append(s.codes, code); index >= stepIndexMask {
		s.codes = codec.AppendUint(s.codes, index)
	}
	if tag == byte(kv.OperationAdd) {
		s.codes[codeOffset] |= codeAddition
		s.addKey(key)
		s.numbers = append(s.numbers, arguments...)
		return true
	}
	s.codes = append(s.codes, tag)
	keyCode := s.addStepKey(key, transactionID)
	s.codes[codeOffset] |= keyCode
	s.addSpan(arguments)
	return true
}

// addStepKey returns the code of the step.
func (s *Splitter) addStepKey(key, transactionID []byte) (code byte) {
	prefix, suffix, hasID := bytes.Cut(key, transactionID)
	switch {
	case !hasID || len(transactionID) == 0:
		s.addKey(key)
		return codeStep
	case s.addKeyPattern(prefix, suffix):
		return codeNewKeyPattern
	default:
		return codeSameKeyPattern
	}
}

// addKeyPattern adds the spans around a transaction ID, unless they are the previous ones.
func (s *Splitter) addKeyPattern(prefix, suffix []byte) (isNew bool) {
	if bytes.Equal(prefix, s.keyPrefix) && bytes.Equal(suffix, s.keySuffix) {
		return false
	}
	s.addSpan(prefix)
	s.addSpan(suffix)
	s.keyPrefix, s.keySuffix = prefix, suffix
	return true
}
