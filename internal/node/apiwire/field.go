// Package apiwire converts the API's most frequent protobuf messages directly between their binary
// encoding and package kv. The generated code allocates three objects for each operation, and fails a
// whole batch for one invalid string. See journal/api-streams.md.
//
// The decoders follow protobuf's rules: they skip unknown fields, keep the last value of a scalar, and
// merge the occurrences of a message. Decoded strings and byte slices share the memory of the input.
package apiwire

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/puckett-rail/puckett/kv"
)

// A tag is a field number times numberUnit, plus a wire type.
const (
	numberUnit  = 8
	typeVarint  = uint64(protowire.VarintType)
	typeFixed64 = uint64(protowire.Fixed64Type)
	typeBytes   = uint64(protowire.BytesType)
)

// fieldReader iterates over the fields of one message.
type fieldReader struct {
	data []byte
	err  error
	// tag identifies the current field. Its value is integer or content, by its wire type.
	tag, integer uint64
	content      []byte
}

// readField advances to the next field. It returns false at the end, and after an error.
func (r *fieldReader) readField() bool {
	if len(r.data) == 0 || r.err != nil {
		return false
	}
	number, wireType, size := protowire.ConsumeTag(r.data)
	if size >= 0 {
		r.data, r.tag = r.data[size:], protowire.EncodeTag(number, wireType)
		switch wireType {
		case protowire.BytesType:
			r.content, size = protowire.ConsumeBytes(r.data)
		case protowire.VarintType:
			r.integer, size = protowire.ConsumeVarint(r.data)
		case protowire.Fixed64Type:
			r.integer, size = protowire.ConsumeFixed64(r.data)
		default:
			size = protowire.ConsumeFieldValue(number, wireType, r.data)
		}
	}
	if size < 0 {
		r.err = fmt.Errorf("%w: malformed protobuf: %w", kv.ErrInvalid, protowire.ParseError(size))
		return false
	}
	r.data = r.data[size:]
	return true
}

func (r *fieldReader) getString() string {
	return unsafe.String(unsafe.SliceData(r.content), len(r.content))
}

func appendInteger(output []byte, tag, value uint64) []byte {
	return binary.AppendUvarint(append(output, byte(tag)), value)
}

func appendFlag(output []byte, tag uint64, isSet bool) []byte {
	if isSet {
		return appendInteger(output, tag, 1)
	}
	return output
}

func appendContent[T string | []byte](output []byte, tag uint64, content T) []byte {
	return append(appendInteger(output, tag, uint64(len(content))), content...)
}

// beginMessage appends the header of an embedded message, whose content starts at contentStart.
func beginMessage(output []byte, tag uint64) (extended []byte, contentStart int) {
	return append(output, byte(tag), 0), len(output) + 2
}

// endMessage sets the length in the header, and moves the content if the length needs several bytes.
func endMessage(output []byte, contentStart int) []byte {
	length := len(output) - contentStart
	if extraBytes := protowire.SizeVarint(uint64(length)) - 1; extraBytes > 0 {
		output = append(output, make([]byte, extraBytes)...)
		copy(output[contentStart+extraBytes:], output[contentStart:])
	}
	binary.PutUvarint(output[contentStart-1:], uint64(length))
	return output
}
