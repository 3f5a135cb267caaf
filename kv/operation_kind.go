package kv

import "fmt"

// OperationKind selects the effect of an Operation.
type OperationKind uint8

// The operation kinds. The numbers are part of the stored format, which has room for 31.
//
// A new kind needs a row in operationDescriptors, a case in Row.Apply, and its protobuf message in package apiwire. Its
// validation, its stored and binary encodings, and its text and JSON in a feed follow from the row.
const (
	OperationPut          OperationKind = 1
	OperationPutCounter   OperationKind = 2
	OperationAdd          OperationKind = 3
	OperationDelete       OperationKind = 4
	OperationCheckExists  OperationKind = 5
	OperationCheckAbsent  OperationKind = 6
	OperationCheckVersion OperationKind = 7
	OperationSetBounds    OperationKind = 8
	OperationHold         OperationKind = 9
	OperationConfirmHold  OperationKind = 10
	OperationReleaseHold  OperationKind = 11
	// OperationExpireHold occurs only in change feeds.
	OperationExpireHold  OperationKind = 12
	OperationExtendHold  OperationKind = 13
	OperationClaimBits   OperationKind = 14
	OperationReleaseBits OperationKind = 15
	OperationAddFirst    OperationKind = 16
)

// Access says how an operation uses its row, which decides the mode of its lock.
type Access uint8

// The kinds of access.
const (
	// AccessCheck only evaluates a condition, under a shared lock.
	AccessCheck Access = iota + 1
	// AccessDelta commutes with other deltas, and takes a delta lock.
	AccessDelta
	// AccessUpdate depends on the existing row, and takes an exclusive lock.
	AccessUpdate
	// AccessReplace takes an exclusive lock too. Its result is independent of the existing row, unless it keeps a part of it.
	AccessReplace
)

// OperationFields is a set of the fields of Operation that a kind uses, and of their meanings.
type OperationFields uint16

// The fields.
const (
	// FieldKey and FieldHoldID are the meanings of Key.
	FieldKey OperationFields = 1 << iota
	FieldHoldID
	// FieldValue is a client's Value. FieldHoldState is a Value that the store derives, and marks the kinds of holds.
	FieldValue
	FieldHoldState
	// FieldCounter, FieldDelta and FieldTimeout are the meanings of Number.
	FieldCounter
	FieldDelta
	FieldTimeout
	// FieldBounds is Min, Max, KeepsMin and KeepsMax.
	FieldBounds
	// FieldCreate is Create, and with it Min and Max.
	FieldCreate
	FieldVersion
	// FieldReversal is a Version that only the store sets.
	FieldReversal
	// FieldBits and FieldCandidates are parts of Value: the result of GetBits, and the keys after the first.
	FieldBits
	FieldCandidates
)

// OperationDescriptor has the properties of an OperationKind. It has no functions, because a call through one would
// move every caller's operations to the heap.
type OperationDescriptor struct {
	// Name is that of the API, the command line and feeds.
	Name   string
	Access Access
	Fields OperationFields
	// MinFormat is the first version of the storage format that has the kind.
	MinFormat uint8
}

var operationDescriptors = [32]OperationDescriptor{
	OperationPut:          {Name: "put", Access: AccessReplace, Fields: FieldKey | FieldValue, MinFormat: 1},
	OperationPutCounter:   {Name: "put_counter", Access: AccessReplace, Fields: FieldKey | FieldCounter | FieldBounds, MinFormat: 1},
	OperationAdd:          {Name: "add", Access: AccessDelta, Fields: FieldKey | FieldDelta | FieldCreate | FieldReversal, MinFormat: 1},
	OperationDelete:       {Name: "delete", Access: AccessReplace, Fields: FieldKey | FieldReversal, MinFormat: 1},
	OperationCheckExists:  {Name: "check_exists", Access: AccessCheck, Fields: FieldKey, MinFormat: 1},
	OperationCheckAbsent:  {Name: "check_absent", Access: AccessCheck, Fields: FieldKey, MinFormat: 1},
	OperationCheckVersion: {Name: "check_version", Access: AccessCheck, Fields: FieldKey | FieldVersion, MinFormat: 1},
	OperationSetBounds:    {Name: "set_bounds", Access: AccessUpdate, Fields: FieldKey | FieldBounds, MinFormat: 2},
	OperationHold:         {Name: "hold", Access: AccessReplace, Fields: FieldHoldState | FieldTimeout, MinFormat: 2},
	OperationConfirmHold:  {Name: "confirm_hold", Access: AccessUpdate, Fields: FieldHoldID | FieldHoldState, MinFormat: 2},
	OperationReleaseHold:  {Name: "release_hold", Access: AccessUpdate, Fields: FieldHoldID | FieldHoldState, MinFormat: 2},
	OperationExpireHold:   {Name: "expire_hold", Access: AccessUpdate, Fields: FieldHoldID | FieldHoldState, MinFormat: 2},
	OperationExtendHold:   {Name: "extend_hold", Access: AccessUpdate, Fields: FieldHoldID | FieldHoldState | FieldTimeout, MinFormat: 3},
	OperationClaimBits:    {Name: "claim_bits", Access: AccessDelta, Fields: FieldKey | FieldBits | FieldCandidates, MinFormat: 5},
	OperationReleaseBits:  {Name: "release_bits", Access: AccessDelta, Fields: FieldKey | FieldBits | FieldReversal, MinFormat: 5},
	OperationAddFirst:     {Name: "add_first", Access: AccessDelta, Fields: FieldKey | FieldDelta | FieldCandidates, MinFormat: 5},
}

// ListOperationKinds returns all kinds in ascending order.
func ListOperationKinds() (kinds []OperationKind) {
	for kind := range OperationKind(len(operationDescriptors)) {
		if kind.IsValid() {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// GetDescriptor returns the properties of the kind, which are zero for an invalid one.
func (k OperationKind) GetDescriptor() OperationDescriptor { return *k.getRow() }

// getRow saves the frequent callers the copy of GetDescriptor.
func (k OperationKind) getRow() *OperationDescriptor {
	if int(k) >= len(operationDescriptors) {
		k = 0
	}
	return &operationDescriptors[k]
}

// GetFields returns the Fields of the descriptor.
func (k OperationKind) GetFields() OperationFields { return k.getRow().Fields }

// GetAccess returns the Access of the descriptor.
func (k OperationKind) GetAccess() Access { return k.getRow().Access }

// IsValid reports whether k is one of the kinds.
func (k OperationKind) IsValid() bool { return k.GetAccess() != 0 }

// String returns the name of the kind in the API.
func (k OperationKind) String() string {
	if !k.IsValid() {
		return fmt.Sprintf("invalid(%d)", uint8(k))
	}
	return k.GetDescriptor().Name
}

// IsWrite reports whether an operation of this kind can change its row.
func (k OperationKind) IsWrite() bool { return k.GetAccess() > AccessCheck }

// HasField reports whether an operation of this kind uses any of fields.
func (k OperationKind) HasField(fields OperationFields) bool {
	return k.GetFields()&fields != 0
}

// IsHoldKind reports whether an operation of this kind creates, extends or ends a hold. Its Key is not that of a row.
func (k OperationKind) IsHoldKind() bool { return k.HasField(FieldHoldState) }

// HasTimeout reports whether the Number of an operation of this kind is the timeout of a hold.
func (k OperationKind) HasTimeout() bool { return k.HasField(FieldTimeout) }

// HasSelection reports whether an operation of this kind has a Selection in the outcome of a commit.
func (k OperationKind) HasSelection() bool { return k.HasField(FieldCandidates) }

func (k OperationKind) namesHold() bool { return k.HasField(FieldHoldID) }
