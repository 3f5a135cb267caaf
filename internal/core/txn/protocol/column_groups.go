package protocol

import "github.com/puckett-rail/puckett/internal/base/codec"

// splitGroup moves the keys of a RecordGroup to ColumnKeys, and its members to ColumnCodes.
func (s *Splitter) splitGroup(index uint64, body []byte) (isAdded bool) {
	r := codec.NewReader(body)
	id, timestamp, keys, members := readMinimalID(&r), readMinimalUint(&r), readMinimalBytes(&r), r.ReadRest()
	keyReader, keyCount, hasLongKey := codec.NewReader(keys), 0, false
	for ; keyReader.HasMore(); keyCount++ {
		hasLongKey = len(readMinimalBytes(&keyReader)) > maxShortKeyBytes || hasLongKey
	}
	if r.HasFailed() || keyReader.HasFailed() {
		return false
	}
	code := byte(codeGroup)
	if !hasLongKey {
		code |= flagShortKeys
	}
	if s.addRecordHeader(code, index, id, timestamp, &s.group, &s.voteTimestamp); hasLongKey {
		s.codes = codec.AppendCount(s.codes, keyCount)
		for keyReader = codec.NewReader(keys); keyReader.HasMore(); {
			s.addKey(keyReader.ReadBytes())
		}
	} else {
		s.codes, s.keys = codec.AppendCount(s.codes, len(keys)), append(s.keys, keys...)
	}
	s.codes = codec.AppendBytes(s.codes, members)
	return true
}

func (j *Joiner) appendGroup(buffer []byte, code byte) []byte {
	buffer, lengthOffset := j.appendRecordHeader(append(buffer, byte(RecordGroup)), code, &j.group)
	buffer = j.appendTimestamp(buffer, code, &j.voteTimestamp)
	if count := j.codes.ReadBounded(j.keys.CountRemainingBytes()); code&flagShortKeys != 0 {
		buffer = codec.AppendBytes(buffer, j.keys.ReadFixedBytes(count))
	} else {
		keysOffset := len(buffer)
		for buffer = append(buffer, 0); count > 0 && len(buffer) <= j.maxBytes; count-- {
			buffer = j.appendKey(buffer)
		}
		buffer = setLength(buffer, keysOffset)
	}
	return setLength(append(buffer, j.codes.ReadBytes()...), lengthOffset)
}

// splitGroupCommits moves the body of a RecordGroupCommits, which has small numbers, to ColumnCodes.
func (s *Splitter) splitGroupCommits(index uint64, body []byte) {
	s.codes, s.numbers = codec.AppendBytes(append(s.codes, codeGroupCommits), body), codec.AppendUint(s.numbers, index)
}

func (j *Joiner) appendGroupCommits(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(append(buffer, byte(RecordGroupCommits)), j.numbers.ReadUint()), j.codes.ReadBytes())
}
