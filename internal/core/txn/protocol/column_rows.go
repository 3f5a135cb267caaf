package protocol

import (
	"bytes"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// requestHashBytes follow the tag and the timestamp of a stored outcome.
const requestHashBytes = 8

// outcomeRowFields has the fields of the previous outcome row of a batch. A coordinator writes a transaction's other rows after it.
type outcomeRowFields struct {
	transactionID []byte
	timestamp     uint64
	// tail follows the request hash. It is usually the commit time, which a batch has only once.
	tail []byte
}

// splitOutcomeRow adds nothing if it returns false.
func (s *Splitter) splitOutcomeRow(key, value []byte) (isAdded bool) {
	r := codec.NewReader(value)
	tag, timestamp, hash := r.ReadUint8(), readMinimalUint(&r), r.ReadFixedBytes(requestHashBytes)
	if len(key) == 0 || key[0] != keyspace.OutcomePrefix[0] || r.HasFailed() {
		return false
	}
	code, tail := byte(codeOutcomeRow), r.ReadRest()
	if bytes.Equal(tail, s.outcome.tail) {
		code = codeOutcomeRowWithSameTail
	}
	s.codes, s.numbers = codec.AppendInt(append(s.codes, code, tag), int64(timestamp-s.outcome.timestamp)), append(s.numbers, hash...)
	if s.addKey(key); code == codeOutcomeRow {
		s.addSpan(tail)
	}
	s.outcome = outcomeRowFields{transactionID: key[1:], timestamp: timestamp, tail: tail}
	return true
}

func (j *Joiner) appendOutcomeRow(buffer []byte, code byte) []byte {
	tag := j.codes.ReadUint8()
	j.outcome.timestamp += uint64(j.codes.ReadInt())
	hash := j.numbers.ReadFixedBytes(requestHashBytes)
	buffer, key := j.readKey(append(buffer, byte(RecordPutRow)))
	// A later key can overwrite the memory of this one.
	j.outcomeKey = append(j.outcomeKey[:0], key...)
	if j.outcome.transactionID = j.outcomeKey[min(len(key), 1):]; code == codeOutcomeRow {
		j.outcome.tail = j.readSpan()
	}
	lengthOffset := len(buffer)
	buffer = append(codec.AppendUint(append(buffer, 0, tag), j.outcome.timestamp), hash...)
	return setLength(append(buffer, j.outcome.tail...), lengthOffset)
}

// splitOwnRow adds a row of bytes whose key contains the ID of the previous outcome, and which has its timestamp. It adds nothing if it returns false.
func (s *Splitter) splitOwnRow(key, value []byte) (isAdded bool) {
	r := codec.NewReader(value)
	if len(s.outcome.transactionID) == 0 || r.ReadUint8() != byte(kv.RowBytes) || readMinimalUint(&r) != s.outcome.timestamp {
		return false
	}
	content := readMinimalBytes(&r)
	prefix, suffix, hasID := bytes.Cut(key, s.outcome.transactionID)
	if !hasID || r.Finish() != nil {
		return false
	}
	codeOffset := len(s.codes)
	if s.codes = append(s.codes, codeOwnRowWithSamePattern); s.addKeyPattern(prefix, suffix) {
		s.codes[codeOffset] = codeOwnRow
	}
	s.addSpan(content)
	return true
}

func (j *Joiner) appendOwnRow(buffer []byte, code byte) []byte {
	buffer = j.appendPatternKey(append(buffer, byte(RecordPutRow)), j.outcome.transactionID, code == codeOwnRow)
	lengthOffset := len(buffer)
	buffer = codec.AppendUint(append(buffer, 0, byte(kv.RowBytes)), j.outcome.timestamp)
	return setLength(codec.AppendBytes(buffer, j.readSpan()), lengthOffset)
}
