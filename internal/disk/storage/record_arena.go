package storage

import (
	"encoding/binary"
	"fmt"
	"math"
)

const (
	// A record is a header (key length in 2 bytes, value length in 4), the key and the value.
	recordHeaderBytes = 6
	// This value length marks a deleted key.
	tombstoneLength = math.MaxUint32
	maxArenaBytes   = math.MaxInt32
)

// recordArena is a sequence of records, each named by its offset.
type recordArena []byte

func encodeValueLength(value []byte, isDeleted bool) uint32 {
	if isDeleted {
		return tombstoneLength
	}
	return uint32(len(value))
}

// appendRecord adds a row, or a tombstone with a nil value, and returns its offset.
func (a *recordArena) appendRecord(key string, value []byte, isDeleted bool) uint32 {
	offset := len(*a)
	if recordHeaderBytes+len(key)+len(value) > maxArenaBytes-offset {
		panic(fmt.Sprintf("storage: value of %d bytes after %d bytes without a checkpoint, the limit is %d", len(value), offset, maxArenaBytes))
	}
	records := binary.LittleEndian.AppendUint16(*a, uint16(len(key)))
	records = binary.LittleEndian.AppendUint32(records, encodeValueLength(value, isDeleted))
	*a = append(append(records, key...), value...)
	return uint32(offset)
}

// replaceValue overwrites a record and returns true, unless value is longer than the record's.
func (a recordArena) replaceValue(offset uint32, value []byte, isDeleted bool) bool {
	previous, _ := a.getValue(offset)
	if len(value) > len(previous) {
		return false
	}
	copy(previous, value)
	binary.LittleEndian.PutUint32(a[offset+2:], encodeValueLength(value, isDeleted))
	return true
}

func (a recordArena) getKey(offset uint32) string {
	start := offset + recordHeaderBytes
	return viewString(a[start : start+uint32(binary.LittleEndian.Uint16(a[offset:]))])
}

func (a recordArena) getValueLength(offset uint32) uint32 {
	return binary.LittleEndian.Uint32(a[offset+2:])
}

func (a recordArena) getValue(offset uint32) (value []byte, isDeleted bool) {
	length := a.getValueLength(offset)
	if length == tombstoneLength {
		return nil, true
	}
	start := offset + recordHeaderBytes + uint32(binary.LittleEndian.Uint16(a[offset:]))
	return a[start : start+length : start+length], false
}
