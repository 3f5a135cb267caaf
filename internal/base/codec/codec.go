// Package codec has the primitives of Puckett's binary formats. Writers append to a slice, and
// Reader decodes without copying.
package codec

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"unsafe"
)

// ErrMalformed reports input that is truncated, out of range or followed by extra bytes.
var ErrMalformed = errors.New("malformed binary data")

// continuationBit is set in each byte of a varint but the last.
const continuationBit = 0x80

// AppendUint appends value as an unsigned varint.
func AppendUint(buffer []byte, value uint64) []byte { return binary.AppendUvarint(buffer, value) }

// AppendInt appends value as a zigzag varint.
func AppendInt(buffer []byte, value int64) []byte { return binary.AppendVarint(buffer, value) }

// AppendFixed appends value as 8 little-endian bytes.
func AppendFixed(buffer []byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(buffer, value)
}

// AppendCount appends a length or index.
func AppendCount(buffer []byte, count int) []byte { return AppendUint(buffer, uint64(count)) }

// AppendBytes appends data with a length prefix.
func AppendBytes[T string | []byte](buffer []byte, data T) []byte {
	return append(AppendCount(buffer, len(data)), data...)
}

// maxFlagCount is the number of flags that fit in a varint.
const maxFlagCount = 64

// AppendFlags appends flags as an unsigned varint, the first in bit 0. The first seven take one byte, and a flag that is
// added later changes the encoding only where it is set. It panics for more than maxFlagCount flags.
func AppendFlags(buffer []byte, flags ...bool) []byte {
	return AppendFlagsWithValue(buffer, 0, flags...)
}

// AppendFlagsWithValue is AppendFlags with the low bits of value after flags, where ReadFlags ignores them.
func AppendFlagsWithValue(buffer []byte, value uint64, flags ...bool) []byte {
	if len(flags) > maxFlagCount {
		panic("codec: more than 64 flags")
	}
	encoded := value << len(flags)
	for index, flag := range flags {
		if flag {
			encoded |= 1 << index
		}
	}
	return binary.AppendUvarint(buffer, encoded)
}

// Reader decodes a buffer. After the first error every method returns a zero value, and Finish
// reports the error. Strings and slices share the buffer, so it must not change while they are used.
type Reader struct {
	data      []byte
	offset    int
	hasFailed bool
}

// NewReader returns a Reader at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.offset, r.hasFailed = len(r.data), true }

// HasFailed reports whether a read has failed.
func (r *Reader) HasFailed() bool { return r.hasFailed }

// HasMore reports whether unread bytes remain.
func (r *Reader) HasMore() bool { return r.offset < len(r.data) }

// CountRemainingBytes returns the number of unread bytes.
func (r *Reader) CountRemainingBytes() int { return len(r.data) - r.offset }

// Finish returns ErrMalformed if a read failed or unread bytes remain.
func (r *Reader) Finish() error {
	if r.hasFailed || r.HasMore() {
		return ErrMalformed
	}
	return nil
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if !r.HasMore() {
		r.Fail()
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

// ReadFlags reads what AppendFlags wrote, and ignores the flags after those in flags.
func (r *Reader) ReadFlags(flags ...*bool) { r.ReadFlagsWithValue(flags...) }

// ReadFlagsWithValue reads what AppendFlagsWithValue wrote, and returns its value.
func (r *Reader) ReadFlagsWithValue(flags ...*bool) uint64 {
	encoded := r.ReadUint()
	for index, flag := range flags {
		*flag = encoded&(1<<index) != 0
	}
	return encoded >> len(flags)
}

// readSmallUint reads a varint of one byte, which most lengths and indexes are.
func (r *Reader) readSmallUint() (value byte, isSmall bool) {
	if uint(r.offset) < uint(len(r.data)) && r.data[r.offset] < continuationBit {
		r.offset++
		return r.data[r.offset-1], true
	}
	return 0, false
}

// ReadUint reads an unsigned varint.
func (r *Reader) ReadUint() uint64 {
	if value, isSmall := r.readSmallUint(); isSmall {
		return uint64(value)
	}
	data := r.data[r.offset:]
	if len(data) >= 8 {
		// Without a branch for each byte, this takes a third of the instructions of binary.Uvarint.
		word := binary.LittleEndian.Uint64(data)
		if lastBytes := ^word & (continuationBit * 0x0101010101010101); lastBytes != 0 {
			r.offset += bits.TrailingZeros64(lastBytes)/8 + 1
			word &= lastBytes ^ (lastBytes - 1)
			word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
			word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
			return word&0x000000000fffffff | word&0x0fffffff00000000>>4
		}
	}
	value, size := binary.Uvarint(data)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.offset += size
	return value
}

// ReadInt reads a zigzag varint.
func (r *Reader) ReadInt() int64 {
	value := r.ReadUint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadFixed reads 8 little-endian bytes.
func (r *Reader) ReadFixed() uint64 {
	if len(r.data)-r.offset < 8 {
		r.Fail()
		return 0
	}
	r.offset += 8
	return binary.LittleEndian.Uint64(r.data[r.offset-8:])
}

// ReadBounded reads an unsigned varint of at most limit.
func (r *Reader) ReadBounded(limit int) int {
	value := r.ReadUint()
	if value > uint64(limit) {
		r.Fail()
		return 0
	}
	return int(value)
}

// ReadCount reads the length of a sequence whose elements take at least one byte each, so that
// a malformed length cannot cause a large allocation.
func (r *Reader) ReadCount() int { return r.ReadBounded(max(len(r.data)-r.offset-1, 0)) }

// ReadBytes reads length-prefixed bytes.
func (r *Reader) ReadBytes() []byte {
	smallLength, isSmall := r.readSmallUint()
	length := uint64(smallLength)
	if !isSmall {
		length = r.ReadUint()
	}
	rest := r.data[r.offset:]
	if length > uint64(len(rest)) {
		r.Fail()
		return nil
	}
	r.offset += int(length)
	return rest[:length:length]
}

// ReadFixedBytes reads byteCount bytes without a length prefix.
func (r *Reader) ReadFixedBytes(byteCount int) []byte {
	rest := r.data[r.offset:]
	if uint(byteCount) > uint(len(rest)) {
		r.Fail()
		return nil
	}
	r.offset += byteCount
	return rest[:byteCount:byteCount]
}

// ReadString reads a length-prefixed string.
func (r *Reader) ReadString() string {
	data := r.ReadBytes()
	return unsafe.String(unsafe.SliceData(data), len(data))
}

// PeekRest returns all remaining bytes, and leaves them unread.
func (r *Reader) PeekRest() []byte { return r.data[r.offset:] }

// ReadRest reads all remaining bytes.
func (r *Reader) ReadRest() []byte {
	rest := r.data[r.offset:]
	r.offset = len(r.data)
	return rest
}

// AppendList appends the length of elements and then each element.
func AppendList[T any](buffer []byte, elements []T, appendElement func([]byte, *T) []byte) []byte {
	buffer = AppendCount(buffer, len(elements))
	for index := range elements {
		buffer = appendElement(buffer, &elements[index])
	}
	return buffer
}

// Resize returns a slice of length zeroed elements that reuses the capacity of elements.
func Resize[T any](elements []T, length int) []T {
	elements = slices.Grow(elements[:0], length)[:length]
	clear(elements)
	return elements
}
