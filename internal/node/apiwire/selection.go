package apiwire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/core/cost"
	"github.com/puckett-rail/puckett/kv"
)

// The tags of ClaimBits, ReleaseBits and AddFirst, besides tagKey.
const (
	tagUnitBits    = 2*numberUnit + typeVarint
	tagMask        = 3*numberUnit + typeVarint
	tagCount       = 4*numberUnit + typeVarint
	tagGroupSize   = 5*numberUnit + typeVarint
	tagUnit        = 6*numberUnit + typeVarint
	tagPackedUnits = 6*numberUnit + typeBytes

	tagAddFirstDelta = 2*numberUnit + typeVarint
)

// usualListLength is the size up to which the keys and the units of an operation stay on the stack.
const usualListLength = 24

// decodeSelection decodes a message with kindTag, which is tagClaimBits, tagReleaseBits or tagAddFirst. It retains
// one element more than a list may have, which package kv then reports.
func decodeSelection(kindTag uint64, data []byte) (kv.Operation, error) {
	keys, units := make([]string, 0, usualListLength), make([]int, 0, usualListLength)
	var integers [tagGroupSize/numberUnit + 1]uint64
	lastKey, reader := "", fieldReader{data: data}
	for reader.readField() {
		switch reader.tag {
		case tagKey:
			if lastKey = reader.getString(); len(keys) <= kv.MaxCandidateCount {
				keys = append(keys, lastKey)
			}
		case tagUnitBits, tagMask, tagCount, tagGroupSize:
			integers[reader.tag/numberUnit] = reader.integer
		case tagUnit:
			units = appendUnit(units, reader.integer)
		case tagPackedUnits:
			if kindTag != tagAddFirst {
				units, reader.err = appendPackedUnits(units, reader.content)
			}
		}
	}
	getUint32 := func(tag uint64) int { return int(uint32(integers[tag/numberUnit])) }
	unitBits, mask, count, groupSize := getUint32(tagUnitBits), integers[tagMask/numberUnit], getUint32(tagCount), getUint32(tagGroupSize)
	switch {
	case reader.err != nil:
		return kv.Operation{}, errors.New("malformed protobuf in claim_bits, release_bits or add_first")
	case kindTag == tagAddFirst:
		return kv.AddFirst(keys, int64(integers[tagAddFirstDelta/numberUnit])), nil
	case len(units) > kv.MaxUnitCount:
		return kv.Operation{}, fmt.Errorf("more than %d units, which is the limit", kv.MaxUnitCount)
	case kindTag == tagReleaseBits:
		return kv.ReleaseBits(lastKey, unitBits, mask, units), nil
	case len(units) == 0:
		return kv.ClaimBits(keys, unitBits, mask, count, groupSize), nil
	case len(keys) != 1 || count != 0 || groupSize != 0:
		return kv.Operation{}, errors.New("claim_bits with units takes one key, and neither count nor group_size")
	default:
		return kv.ClaimUnits(lastKey, unitBits, mask, units), nil
	}
}

// MeasureResult returns at least the cost of the selections that the commit of an encoded CommitRequest has.
func MeasureResult(commitRequest []byte) (byteCount int) {
	selectionCount := 0
	for request := (fieldReader{data: commitRequest}); request.readField(); {
		for operation := (fieldReader{data: request.content}); request.tag == tagOperations && operation.readField(); {
			if (operation.tag == tagClaimBits || operation.tag == tagAddFirst) && selectionCount < kv.MaxSelectionCount {
				selectionCount, byteCount = selectionCount+1, byteCount+measureSelection(operation.content)
			}
		}
	}
	return byteCount
}

func measureSelection(data []byte) int {
	keyBytes, unitCount := 0, 0
	for reader := (fieldReader{data: data}); reader.readField(); {
		switch reader.tag {
		case tagKey:
			keyBytes = max(keyBytes, len(reader.content))
		case tagCount:
			unitCount += int(min(uint32(reader.integer), kv.MaxUnitCount))
		case tagUnit:
			unitCount++
		case tagPackedUnits:
			unitCount += len(reader.content)
		}
	}
	return cost.GetSelectionBytes(min(keyBytes, kv.MaxKeyBytes), min(unitCount, kv.MaxUnitCount))
}

func appendUnit(units []int, encoded uint64) []int {
	if len(units) > kv.MaxUnitCount {
		return units
	}
	return append(units, int(uint32(encoded)))
}

func appendPackedUnits(units []int, data []byte) ([]int, error) {
	for len(data) > 0 {
		encoded, size := protowire.ConsumeVarint(data)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		units, data = appendUnit(units, encoded), data[size:]
	}
	return units, nil
}

// appendSelectionFields appends the fields of a claim_bits, release_bits or add_first that follow its first key.
func appendSelectionFields(output []byte, operation *kv.Operation) []byte {
	isFirst := true
	for key := range operation.ListKeys() {
		if !isFirst {
			output = appendContent(output, tagKey, key)
		}
		isFirst = false
	}
	if operation.Kind == kv.OperationAddFirst {
		return appendInteger(output, tagAddFirstDelta, uint64(operation.Number))
	}
	bits := operation.GetBits()
	output = appendInteger(appendInteger(output, tagUnitBits, uint64(bits.UnitBits)), tagMask, bits.Mask)
	if !bits.HasUnits() {
		return appendInteger(appendInteger(output, tagCount, uint64(bits.Count)), tagGroupSize, uint64(bits.GroupSize))
	}
	output, contentStart := beginMessage(output, tagPackedUnits)
	for unit := range bits.ListUnits() {
		output = binary.AppendUvarint(output, uint64(unit))
	}
	return endMessage(output, contentStart)
}

// NewSelectionMessages returns the generated type for selections.
func NewSelectionMessages(selections []kv.Selection) (messages []*puckettv1.Selection) {
	for _, selection := range selections {
		message := &puckettv1.Selection{OperationIndex: uint32(selection.OperationIndex), Key: selection.Key, Units: make([]uint32, len(selection.Units))}
		for index, unit := range selection.Units {
			message.Units[index] = uint32(unit)
		}
		messages = append(messages, message)
	}
	return messages
}

// ConvertSelectionMessages is the inverse of NewSelectionMessages.
func ConvertSelectionMessages(messages []*puckettv1.Selection) (selections []kv.Selection) {
	for _, message := range messages {
		selection := kv.Selection{OperationIndex: int(message.OperationIndex), Key: message.Key}
		for _, unit := range message.Units {
			selection.Units = append(selection.Units, int(unit))
		}
		selections = append(selections, selection)
	}
	return selections
}

// NewTimeMessage returns nil for the zero time.
func NewTimeMessage(instant time.Time) *timestamppb.Timestamp {
	if instant.IsZero() {
		return nil
	}
	return timestamppb.New(instant)
}
