package protocol

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/prefetch"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
)

// The body of a RecordGroup has the attempt ID of its first member, its timestamp, the length-prefixed keys of all steps behind
// their total length, and the members. Each member is the difference of its attempt's sequence, and for each step its
// kv.OperationKind, its index if it has a selection, and its delta or the length-prefixed Value of its exact units.
// lastStepFlag marks the kind of its last step.
const lastStepFlag = 0x80

// GroupBuilder encodes the body of a RecordGroup. The zero value has no members.
type GroupBuilder struct {
	firstID       AttemptID
	lastSequence  uint64
	keys, members []byte
}

// PrefetchBuffers starts to load the memory of the next members into the CPU cache.
func (b *GroupBuilder) PrefetchBuffers() {
	const typicalKeyBytes, typicalMemberBytes = 64, 32
	prefetch.LoadSpareCapacity(b.keys, typicalKeyBytes)
	prefetch.LoadSpareCapacity(b.members, typicalMemberBytes)
}

// AddMember adds an attempt with at least one step. All attempts of a group have one origin.
func (b *GroupBuilder) AddMember(id AttemptID, steps []MemberStep) {
	if len(b.members) == 0 {
		b.firstID, b.lastSequence = id, id.Sequence
	}
	b.members, b.lastSequence = codec.AppendInt(b.members, int64(id.Sequence-b.lastSequence)), id.Sequence
	for index := range steps {
		step, tag := &steps[index], byte(steps[index].Kind)
		if index == len(steps)-1 {
			tag |= lastStepFlag
		}
		b.keys, b.members = codec.AppendBytes(b.keys, step.Key), step.appendArguments(append(b.members, tag))
	}
}

// HasBits reports whether the step is a claim_bits or release_bits.
func (s *MemberStep) HasBits() bool {
	return s.Kind == kv.OperationClaimBits || s.Kind == kv.OperationReleaseBits
}

func (s *MemberStep) appendArguments(buffer []byte) []byte {
	if s.Kind != kv.OperationAdd && s.Kind.HasSelection() {
		buffer = codec.AppendUint(buffer, uint64(s.Index))
	}
	if s.HasBits() {
		return codec.AppendBytes(buffer, s.Value)
	}
	return codec.AppendInt(buffer, s.Delta)
}

func (s *MemberStep) readArguments(r *codec.Reader) {
	if s.Kind.HasSelection() {
		s.Index = int32(r.ReadBounded(format.MaxStepCount))
	}
	switch {
	case s.HasBits():
		s.Value = r.ReadBytes()
	case s.Kind == kv.OperationAdd || s.Kind == kv.OperationAddFirst:
		s.Delta = r.ReadInt()
	default:
		r.Fail()
	}
}

// FinishRecord appends the body, and removes all members from the builder.
func (b *GroupBuilder) FinishRecord(buffer []byte, timestamp uint64) []byte {
	buffer = append(codec.AppendBytes(codec.AppendUint(b.firstID.AppendTo(buffer), timestamp), b.keys), b.members...)
	b.keys, b.members = b.keys[:0], b.members[:0]
	return buffer
}

// GroupRecord is the decoded body of a RecordGroup.
type GroupRecord struct {
	Origin, Timestamp uint64
	Members           []LoggedMember
}

// LoggedMember is one member of a GroupRecord.
type LoggedMember struct {
	Sequence uint64
	Steps    []MemberStep
}

// ReadFrom decodes the result of GroupBuilder.FinishRecord, whose memory it retains.
func (g *GroupRecord) ReadFrom(r *codec.Reader) {
	id := ReadAttemptID(r)
	*g = GroupRecord{Origin: id.Origin, Timestamp: r.ReadUint()}
	keys := codec.NewReader(r.ReadBytes())
	for r.HasMore() {
		id.Sequence += uint64(r.ReadInt())
		member := LoggedMember{Sequence: id.Sequence}
		for tag := byte(0); tag&lastStepFlag == 0 && !r.HasFailed(); {
			tag = r.ReadUint8()
			step := MemberStep{Kind: kv.OperationKind(tag &^ lastStepFlag), Key: keys.ReadString()}
			step.readArguments(r)
			member.Steps = append(member.Steps, step)
		}
		g.Members = append(g.Members, member)
	}
	if keys.Finish() != nil || len(g.Members) == 0 || len(g.Members) > MaxMemberCount {
		r.Fail()
	}
}

// AppendGroupProgress appends a RecordGroupProgress.
func AppendGroupProgress(buffer []byte, index RecordIndex, finished MemberMask) []byte {
	return codec.AppendUint(codec.AppendUint(append(buffer, byte(RecordGroupProgress)), uint64(index)), uint64(finished))
}
