package apiwire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/kv"
)

// The tags of Operation, and of the messages in it.
const (
	tagPut         = 1*numberUnit + typeBytes
	tagPutCounter  = 2*numberUnit + typeBytes
	tagAdd         = 3*numberUnit + typeBytes
	tagDelete      = 4*numberUnit + typeBytes
	tagCheck       = 5*numberUnit + typeBytes
	tagSetBounds   = 6*numberUnit + typeBytes
	tagConfirmHold = 7*numberUnit + typeBytes
	tagReleaseHold = 8*numberUnit + typeBytes
	tagHold        = 9*numberUnit + typeBytes
	tagExpireHold  = 10*numberUnit + typeBytes
	tagExtendHold  = 11*numberUnit + typeBytes
	tagClaimBits   = 12*numberUnit + typeBytes
	tagReleaseBits = 13*numberUnit + typeBytes
	tagAddFirst    = 14*numberUnit + typeBytes

	// tagKey is also that of the ID in a HoldEnd or HoldExtension.
	tagKey = 1*numberUnit + typeBytes

	tagPutText           = 2*numberUnit + typeBytes
	tagPutBinary         = 3*numberUnit + typeBytes
	tagPutHeld           = 4*numberUnit + typeVarint
	tagPutWithSelections = 5*numberUnit + typeVarint

	tagCounterValue   = 2*numberUnit + typeVarint
	tagCounterMin     = 3*numberUnit + typeVarint
	tagCounterMax     = 4*numberUnit + typeVarint
	tagCounterKeepMin = 5*numberUnit + typeVarint
	tagCounterKeepMax = 6*numberUnit + typeVarint

	tagBoundsMin = 2*numberUnit + typeVarint
	tagBoundsMax = 3*numberUnit + typeVarint

	tagAddDelta     = 2*numberUnit + typeVarint
	tagAddCreate    = 3*numberUnit + typeVarint
	tagAddMin       = 4*numberUnit + typeVarint
	tagAddMax       = 5*numberUnit + typeVarint
	tagAddResultMin = 6*numberUnit + typeVarint
	tagAddResultMax = 7*numberUnit + typeVarint

	tagCheckExists  = 2*numberUnit + typeVarint
	tagCheckAbsent  = 3*numberUnit + typeVarint
	tagCheckVersion = 4*numberUnit + typeBytes

	tagVersionTimestamp  = 1*numberUnit + typeVarint
	tagVersionDeltaCount = 2*numberUnit + typeVarint
	tagVersionClusterID  = 3*numberUnit + typeFixed64
)

// operationFields holds the fields of one Operation while it is decoded.
type operationFields struct {
	// kindTag is the case of the Operation's oneof. caseTag is that of a Put's or a Check's.
	kindTag, caseTag uint64
	key              string
	// value is that of a Put, or the whole of a message that decodeSelection reads.
	value   []byte
	version kv.Version
	hold    holdFields
	// integers has the varint fields by number, and presenceMask has a bit for each that is set.
	integers     [tagAddResultMax/numberUnit + 1]uint64
	presenceMask uint8
}

func decodeOperation(data []byte) (kv.Operation, error) {
	var fields operationFields
	reader := fieldReader{data: data}
	for reader.readField() {
		switch reader.tag {
		case tagPut, tagPutCounter, tagAdd, tagDelete, tagCheck, tagSetBounds, tagConfirmHold, tagReleaseHold, tagHold, tagExpireHold, tagExtendHold:
			if reader.tag != fields.kindTag {
				fields = operationFields{kindTag: reader.tag}
			}
			reader.err = fields.mergeKind(reader.content)
		case tagClaimBits, tagReleaseBits, tagAddFirst:
			if reader.tag != fields.kindTag {
				fields = operationFields{kindTag: reader.tag}
			}
			fields.appendOccurrence(reader.content)
		}
	}
	if reader.err != nil {
		return kv.Operation{}, reader.err
	}
	operation, err := fields.buildOperation()
	if err != nil {
		return operation, fmt.Errorf("%w: %w", kv.ErrInvalid, err)
	}
	return operation, nil
}

// appendOccurrence merges content into value, as the concatenation of messages does. It copies value only at its second occurrence.
func (f *operationFields) appendOccurrence(content []byte) {
	if f.value == nil {
		f.value = slices.Clip(content)
	} else {
		f.value = append(f.value, content...)
	}
}

// mergeKind reads the message that f.kindTag selects.
func (f *operationFields) mergeKind(data []byte) error {
	if f.kindTag == tagHold {
		return f.hold.mergeHold(data)
	}
	reader := fieldReader{data: data}
	for reader.readField() {
		switch tag := reader.tag; {
		case tag == tagKey:
			f.key = reader.getString()
		case f.kindTag == tagPut && (tag == tagPutText || tag == tagPutBinary):
			f.caseTag, f.value = tag, reader.content
		case f.kindTag == tagExtendHold && tag == tagExtensionTimeout:
			f.hold.timeout, reader.err = mergeTimeout(f.hold.timeout, reader.content)
		case f.kindTag == tagCheck && tag == tagCheckVersion:
			f.caseTag, reader.err = tag, mergeVersion(&f.version, reader.content)
		case tag%numberUnit == typeVarint && tag/numberUnit < uint64(len(f.integers)):
			f.integers[tag/numberUnit] = reader.integer
			f.presenceMask |= 1 << (tag / numberUnit)
			if f.kindTag == tagCheck && (tag == tagCheckExists || tag == tagCheckAbsent) {
				f.caseTag, f.version = tag, kv.Version{}
			}
		}
	}
	return reader.err
}

func mergeVersion(version *kv.Version, data []byte) error {
	reader := fieldReader{data: data}
	for reader.readField() {
		switch reader.tag {
		case tagVersionTimestamp:
			version.Timestamp = reader.integer
		case tagVersionDeltaCount:
			version.DeltaCount = reader.integer
		case tagVersionClusterID:
			version.ClusterID = reader.integer
		}
	}
	return reader.err
}

func (f *operationFields) hasField(tag uint64) bool { return f.presenceMask>>(tag/numberUnit)&1 != 0 }

func (f *operationFields) getInteger(tag uint64) int64 { return int64(f.integers[tag/numberUnit]) }

func (f *operationFields) getFlag(tag uint64) bool { return f.getInteger(tag) != 0 }

func (f *operationFields) getMaximum(tag uint64) int64 {
	if !f.hasField(tag) {
		return math.MaxInt64
	}
	return f.getInteger(tag)
}

func (f *operationFields) buildOperation() (operation kv.Operation, err error) {
	switch f.kindTag {
	case tagPut:
		return f.buildPut()
	case tagPutCounter:
		operation = kv.PutCounter(f.key, f.getInteger(tagCounterValue), f.getInteger(tagCounterMin), f.getMaximum(tagCounterMax))
		operation.KeepsMin, operation.KeepsMax = f.getFlag(tagCounterKeepMin), f.getFlag(tagCounterKeepMax)
	case tagSetBounds:
		operation = kv.SetBounds(f.key, f.getInteger(tagBoundsMin), f.getInteger(tagBoundsMax))
		operation.KeepsMin, operation.KeepsMax = !f.hasField(tagBoundsMin), !f.hasField(tagBoundsMax)
	case tagAdd:
		if operation, err = f.buildAdd(); f.hasField(tagAddResultMin) {
			operation = operation.WithResultMin(f.getInteger(tagAddResultMin))
		}
		if f.hasField(tagAddResultMax) {
			operation = operation.WithResultMax(f.getInteger(tagAddResultMax))
		}
	case tagClaimBits, tagReleaseBits, tagAddFirst:
		return decodeSelection(f.kindTag, f.value)
	case tagDelete:
		operation = kv.Delete(f.key)
	case tagCheck:
		return f.buildCheck()
	case tagHold:
		return f.hold.buildHold()
	case tagExtendHold:
		return f.hold.buildExtension(f.key)
	case tagConfirmHold:
		operation = kv.ConfirmHold(f.key)
	case tagReleaseHold:
		operation = kv.ReleaseHold(f.key)
	default:
		err = errors.New("expected one of put, put_counter, set_bounds, add, add_first, claim_bits, release_bits, delete, check, hold, extend_hold, confirm_hold and release_hold")
	}
	return operation, err
}

func (f *operationFields) buildPut() (kv.Operation, error) {
	switch {
	case f.caseTag == 0:
		return kv.Operation{}, errors.New("put requires value or binary_value")
	case f.caseTag == tagPutText && !utf8.Valid(f.value):
		return kv.Operation{}, errors.New("the value of put is not valid UTF-8; use binary_value")
	default:
		return kv.Operation{Kind: kv.OperationPut, IsHeld: f.getFlag(tagPutHeld), StoresSelections: f.getFlag(tagPutWithSelections), Key: f.key, Value: f.value}, nil
	}
}

func (f *operationFields) buildAdd() (kv.Operation, error) {
	switch {
	case !f.hasField(tagAddDelta):
		return kv.Operation{}, errors.New("add requires delta")
	case f.getFlag(tagAddCreate):
		return kv.AddOrCreate(f.key, f.getInteger(tagAddDelta), f.getInteger(tagAddMin), f.getMaximum(tagAddMax)), nil
	case f.hasField(tagAddMin) || f.hasField(tagAddMax):
		return kv.Operation{}, errors.New("add has min or max without create; an existing counter keeps its own bounds")
	default:
		return kv.Add(f.key, f.getInteger(tagAddDelta)), nil
	}
}

func (f *operationFields) buildCheck() (kv.Operation, error) {
	switch {
	case f.caseTag == tagCheckExists && f.getFlag(tagCheckExists):
		return kv.CheckExists(f.key), nil
	case f.caseTag == tagCheckAbsent && f.getFlag(tagCheckAbsent):
		return kv.CheckAbsent(f.key), nil
	case f.caseTag == tagCheckVersion:
		return kv.CheckVersion(f.key, f.version), nil
	default:
		return kv.Operation{}, errors.New("check requires exists: true, absent: true or version")
	}
}

// maxOperationOverheadBytes is a capacity for the fields of an operation besides its key and value.
const maxOperationOverheadBytes = 48

// kindTags has the case of Operation for each kv.OperationKind.
var kindTags = [...]uint64{
	kv.OperationPut: tagPut, kv.OperationPutCounter: tagPutCounter, kv.OperationAdd: tagAdd, kv.OperationDelete: tagDelete,
	kv.OperationCheckExists: tagCheck, kv.OperationCheckAbsent: tagCheck, kv.OperationCheckVersion: tagCheck, kv.OperationSetBounds: tagSetBounds,
	kv.OperationHold: tagHold, kv.OperationConfirmHold: tagConfirmHold, kv.OperationReleaseHold: tagReleaseHold, kv.OperationExpireHold: tagExpireHold,
	kv.OperationExtendHold: tagExtendHold, kv.OperationClaimBits: tagClaimBits, kv.OperationReleaseBits: tagReleaseBits, kv.OperationAddFirst: tagAddFirst,
}

// AppendOperation appends the fields of an Operation message. The kind of operation must be valid.
func AppendOperation(output []byte, operation *kv.Operation) []byte {
	output, contentStart := beginMessage(output, kindTags[operation.Kind])
	if operation.Kind.HasField(kv.FieldKey | kv.FieldHoldID) {
		output = appendContent(output, tagKey, operation.Key)
	}
	number, minimum, maximum := uint64(operation.Number), uint64(operation.Min), uint64(operation.Max)
	//exhaustive:enforce
	switch operation.Kind {
	case kv.OperationPut:
		if utf8.Valid(operation.Value) {
			output = appendContent(output, tagPutText, operation.Value)
		} else {
			output = appendContent(output, tagPutBinary, operation.Value)
		}
		output = appendFlag(appendFlag(output, tagPutHeld, operation.IsHeld), tagPutWithSelections, operation.StoresSelections)
	case kv.OperationPutCounter:
		output = appendMaximum(appendInteger(appendInteger(output, tagCounterValue, number), tagCounterMin, minimum), tagCounterMax, maximum)
		output = appendFlag(appendFlag(output, tagCounterKeepMin, operation.KeepsMin), tagCounterKeepMax, operation.KeepsMax)
	case kv.OperationSetBounds:
		if !operation.KeepsMin {
			output = appendInteger(output, tagBoundsMin, minimum)
		}
		if !operation.KeepsMax {
			output = appendInteger(output, tagBoundsMax, maximum)
		}
	case kv.OperationAdd:
		if output = appendInteger(output, tagAddDelta, number); operation.Create {
			output = appendMaximum(appendInteger(appendFlag(output, tagAddCreate, true), tagAddMin, minimum), tagAddMax, maximum)
		}
		output = appendResultBounds(output, operation)
	case kv.OperationHold:
		output = appendDuration(output, tagHoldTimeout, time.Duration(operation.Number))
	case kv.OperationExtendHold:
		output = appendDuration(output, tagExtensionTimeout, time.Duration(operation.Number))
	case kv.OperationClaimBits, kv.OperationReleaseBits, kv.OperationAddFirst:
		output = appendSelectionFields(output, operation)
	case kv.OperationDelete, kv.OperationConfirmHold, kv.OperationReleaseHold, kv.OperationExpireHold:
	case kv.OperationCheckExists:
		output = appendFlag(output, tagCheckExists, true)
	case kv.OperationCheckAbsent:
		output = appendFlag(output, tagCheckAbsent, true)
	case kv.OperationCheckVersion:
		output = appendVersion(output, operation.Version)
	}
	return endMessage(output, contentStart)
}

// appendMaximum omits the maximum of an unbounded counter.
func appendMaximum(output []byte, tag, maximum uint64) []byte {
	if maximum == math.MaxInt64 {
		return output
	}
	return appendInteger(output, tag, maximum)
}

func appendResultBounds(output []byte, operation *kv.Operation) []byte {
	minimum, maximum := operation.GetResultBounds()
	if minimum != math.MinInt64 {
		output = appendInteger(output, tagAddResultMin, uint64(minimum))
	}
	return appendMaximum(output, tagAddResultMax, uint64(maximum))
}

// NewOperationMessage returns the generated type for the message of AppendOperation. It fails for a key that is not UTF-8.
func NewOperationMessage(operation *kv.Operation) (*puckettv1.Operation, error) {
	message := new(puckettv1.Operation)
	return message, proto.Unmarshal(AppendOperation(make([]byte, 0, len(operation.Key)+len(operation.Value)+maxOperationOverheadBytes), operation), message)
}

func appendVersion(output []byte, version kv.Version) []byte {
	output, contentStart := beginMessage(output, tagCheckVersion)
	output = appendInteger(appendInteger(output, tagVersionTimestamp, version.Timestamp), tagVersionDeltaCount, version.DeltaCount)
	return endMessage(binary.LittleEndian.AppendUint64(append(output, byte(tagVersionClusterID)), version.ClusterID), contentStart)
}
