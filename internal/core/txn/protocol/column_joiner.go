package protocol

import (
	"encoding/binary"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/kv"
)

// Joiner is the inverse of Splitter. The zero value is ready for use.
type Joiner struct {
	batchRecoveryEpoch
	codes, keys, values, numbers codec.Reader
	// maxBytes bounds the output for malformed columns.
	maxBytes int
	// outcomeKey is the memory of outcome.transactionID.
	outcomeKey []byte
}

// AppendRecords appends the recordBytes from which a Splitter made columns.
func (j *Joiner) AppendRecords(buffer []byte, columns *Columns, recordBytes int) ([]byte, error) {
	j.resetFields()
	j.codes, j.keys = codec.NewReader(columns[ColumnCodes]), codec.NewReader(columns[ColumnKeys])
	j.values, j.numbers = codec.NewReader(columns[ColumnValues]), codec.NewReader(columns[ColumnNumbers])
	for j.maxBytes = len(buffer) + recordBytes; j.codes.HasMore() && len(buffer) <= j.maxBytes; {
		buffer = j.appendRecord(buffer)
	}
	if len(buffer) != j.maxBytes || j.codes.Finish() != nil || j.keys.Finish() != nil || j.values.Finish() != nil || j.numbers.Finish() != nil {
		return nil, codec.ErrMalformed
	}
	return buffer, nil
}

func (j *Joiner) appendRecord(buffer []byte) []byte {
	switch code := j.codes.ReadUint8(); {
	case code == codeForget:
		index := j.numbers.ReadUint()
		j.freedIndexes = append(j.freedIndexes, index)
		return codec.AppendUint(append(buffer, byte(RecordForget)), index)
	case code&^parameterMask == codePrepare:
		buffer, lengthOffset := j.appendRecordHeader(append(buffer, byte(RecordPrepare)), code, &j.prepare)
		buffer = j.appendTimestamp(buffer, code, &j.voteTimestamp)
		return setLength(j.appendBranchRequest(buffer, code, 1+branchHeaderBytes, &j.prepare), lengthOffset)
	case code&^parameterMask == codeCounterRow:
		fields := int(code & parameterMask)
		buffer = append(j.appendKey(append(buffer, byte(RecordPutRow))), byte(1+fields+len(defaultBounds)), byte(kv.RowCounter))
		return append(append(buffer, j.numbers.ReadFixedBytes(fields)...), defaultBounds...)
	case code == codeCommit:
		return j.appendTimestamp(codec.AppendUint(append(buffer, byte(RecordCommit)), j.numbers.ReadUint()), 0, &j.commitTimestamp)
	case code&^parameterMask == codeIntent:
		return j.appendIntent(buffer, code)
	case code&^parameterMask == codeDecision:
		return j.appendDecision(buffer, code)
	case code&^parameterMask == codeGroup:
		return j.appendGroup(buffer, code)
	case code == codeGroupCommits:
		return j.appendGroupCommits(buffer)
	case code == codeOutcomeRow, code == codeOutcomeRowWithSameTail:
		return j.appendOutcomeRow(buffer, code)
	case code == codeOwnRow, code == codeOwnRowWithSamePattern:
		return j.appendOwnRow(buffer, code)
	case code == codePutRow:
		buffer = j.appendKey(append(buffer, byte(RecordPutRow)))
		return codec.AppendBytes(buffer, j.readSpan())
	case code == codeVerbatim:
		return append(buffer, j.readSpan()...)
	}
	j.codes.Fail()
	return buffer
}

func (j *Joiner) readSpan() []byte {
	byteCount := j.codes.ReadBounded(j.maxBytes)
	if byteCount <= maxShortSpanBytes {
		return j.numbers.ReadFixedBytes(byteCount)
	}
	return j.values.ReadFixedBytes(byteCount)
}

// appendKey appends a key with its length prefix.
func (j *Joiner) appendKey(buffer []byte) []byte {
	buffer, _ = j.readKey(buffer)
	return buffer
}

// readKey is appendKey, and also returns the key.
func (j *Joiner) readKey(buffer []byte) (extended, key []byte) {
	keyBytes := j.keys.ReadBounded(j.maxBytes)
	if buffer = codec.AppendCount(buffer, keyBytes); keyBytes <= maxShortKeyBytes {
		key = j.keys.ReadFixedBytes(keyBytes)
		return append(buffer, key...), key
	}
	previous := &j.longKeys[j.codes.ReadUint8()%keyClassCount]
	sharedBytes := j.codes.ReadBounded(len(*previous))
	// setLength moves the bytes of buffer, so the recovery epoch needs its own copy.
	*previous = append((*previous)[:sharedBytes], j.keys.ReadFixedBytes(keyBytes-sharedBytes)...)
	return append(buffer, *previous...), *previous
}

// appendRecordHeader appends the index, one byte at lengthOffset for setLength, and the attempt ID.
func (j *Joiner) appendRecordHeader(buffer []byte, code byte, previous *recordRecoveryEpoch) (extended []byte, lengthOffset int) {
	if last := len(j.freedIndexes) - 1; code&flagFreedIndex != 0 && last >= 0 {
		buffer, j.freedIndexes = codec.AppendUint(buffer, j.freedIndexes[last]), j.freedIndexes[:last]
	} else {
		buffer = codec.AppendUint(buffer, j.numbers.ReadUint())
	}
	if code&flagSameOrigin == 0 {
		previous.id.Origin += uint64(j.codes.ReadInt())
	}
	if code&flagNextSequence == 0 {
		previous.id.Sequence += uint64(j.numbers.ReadInt())
	} else {
		previous.id.Sequence++
	}
	return previous.id.AppendTo(append(buffer, 0)), len(buffer)
}

// setLength turns the byte at lengthOffset into the length prefix of the bytes after it.
func setLength(buffer []byte, lengthOffset int) []byte {
	var prefix [binary.MaxVarintLen64]byte
	prefixBytes := binary.PutUvarint(prefix[:], uint64(len(buffer)-lengthOffset-1))
	if buffer[lengthOffset] = prefix[0]; prefixBytes == 1 {
		return buffer
	}
	return slices.Insert(buffer, lengthOffset+1, prefix[1:prefixBytes]...)
}

func (j *Joiner) appendTimestamp(buffer []byte, code byte, previous *uint64) []byte {
	if code&flagNextTimestamp == 0 {
		*previous += uint64(j.numbers.ReadInt())
	} else {
		*previous++
	}
	return codec.AppendUint(buffer, *previous)
}

func (j *Joiner) appendIntent(buffer []byte, code byte) []byte {
	buffer, lengthOffset := j.appendRecordHeader(append(buffer, byte(RecordIntent)), code, &j.intent)
	buffer = j.appendTimestamp(append(buffer, j.codes.ReadUint8()), code, &j.voteTimestamp)
	buffer = codec.AppendUint(append(buffer, j.readSpan()...), intentBranchMarker)
	buffer = setLength(j.appendBranchRequest(append(buffer, 0), code, branchHeaderBytes, &j.intent), len(buffer))
	return setLength(append(buffer, j.readSpan()...), lengthOffset)
}

func (j *Joiner) appendDecision(buffer []byte, code byte) []byte {
	buffer, lengthOffset := j.appendRecordHeader(append(buffer, byte(RecordDecision)), code, &j.decision)
	buffer = append(j.appendTimestamp(buffer, code, &j.commitTimestamp), j.codes.ReadFixedBytes(decisionFlagBytes)...)
	if code&flagRepeatedTimestamp != 0 {
		buffer = codec.AppendUint(buffer, j.commitTimestamp)
	}
	return setLength(append(buffer, j.readSpan()...), lengthOffset)
}

func (j *Joiner) appendBranchRequest(buffer []byte, recordCode byte, headerBytes int, previous *recordRecoveryEpoch) []byte {
	if recordCode&flagSameBranchHeader == 0 {
		previous.branchHeader = j.codes.ReadFixedBytes(headerBytes)
	}
	buffer = append(buffer, previous.branchHeader...)
	// The transaction ID is in buffer, between these offsets.
	idOffset, idEnd := 0, 0
	for len(buffer) <= j.maxBytes {
		switch code := j.codes.ReadUint8(); code {
		case codeRemainder:
			return append(buffer, j.readSpan()...)
		case codeOutcomeKey:
			var key []byte
			buffer, key = j.readKey(append(buffer, ElementOutcomeRow))
			idOffset, idEnd = len(buffer)-max(len(key)-1, 0), len(buffer)
		default:
			if buffer = j.appendStep(buffer, code, buffer[idOffset:idEnd]); code&flagLastStep != 0 {
				return buffer
			}
		}
	}
	return buffer
}

func (j *Joiner) appendStep(buffer []byte, code byte, transactionID []byte) []byte {
	index := uint64(code & stepIndexMask)
	if index == stepIndexMask {
		index = j.codes.ReadUint()
	}
	buffer = codec.AppendUint(append(buffer, elementStep), index)
	switch code &^ (stepIndexMask | flagLastStep) {
	case codeAddition:
		return codec.AppendUint(j.appendKey(append(buffer, byte(kv.OperationAdd))), j.numbers.ReadUint())
	case codeStep:
		buffer = j.appendKey(append(buffer, j.codes.ReadUint8()))
	case codeNewKeyPattern, codeSameKeyPattern:
		buffer = j.appendPatternKey(append(buffer, j.codes.ReadUint8()), transactionID, code&codeSameKeyPattern != codeSameKeyPattern)
	default:
		j.codes.Fail()
	}
	return append(buffer, j.readSpan()...)
}

// appendPatternKey appends a key around transactionID, with its length prefix.
func (j *Joiner) appendPatternKey(buffer, transactionID []byte, isNewPattern bool) []byte {
	if isNewPattern {
		j.keyPrefix, j.keySuffix = j.readSpan(), j.readSpan()
	}
	buffer = codec.AppendCount(buffer, len(j.keyPrefix)+len(transactionID)+len(j.keySuffix))
	return append(append(append(buffer, j.keyPrefix...), transactionID...), j.keySuffix...)
}
