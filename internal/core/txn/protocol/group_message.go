package protocol

import (
	"math/bits"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/kv"
)

// A member is a prepare that its participant has granted without a branch, and a group is the members of one coordinator's
// term in one batch. See journal/grouped-prepares.md.
const (
	// MaxMemberCount is the size of a full group. A MemberMask has a bit for each member.
	MaxMemberCount = 64
	// MaxMemberStepCount limits the operations of one member.
	MaxMemberStepCount = 32
)

// MemberMask is a set of the members of one group.
type MemberMask uint64

// Contains reports whether the member with index is in the set.
func (m MemberMask) Contains(index int) bool { return m>>(index%MaxMemberCount)&1 != 0 }

// CountMembers returns the size of the set.
func (m MemberMask) CountMembers() int { return bits.OnesCount64(uint64(m)) }

// GetFirstIndex returns the lowest index of a set that is not empty.
func (m MemberMask) GetFirstIndex() int { return bits.TrailingZeros64(uint64(m)) }

// MemberAddress names a member on its shard. No address that a vote has revealed is used again, because the clock of every
// later leader is above a durable timestamp.
type MemberAddress struct {
	// Group is the timestamp of the group's vote, which is never 0.
	Group uint64
	Index uint8
}

// GetMask returns the set that has only this member.
func (a MemberAddress) GetMask() MemberMask { return 1 << (a.Index % MaxMemberCount) }

// MemberStep is an operation of a member.
type MemberStep struct {
	Kind kv.OperationKind
	// Index is that of the operation in its transaction. A record has it only if Kind.HasSelection.
	Index int32
	// Key and Value are those of the request until the step is reserved. Then Key is the chosen one, and only a bit
	// operation has a Value, with exact units.
	Key   string
	Value []byte
	Delta int64
	// HoldTimestamp is that of a reversal, or 0. A record omits it, because its guard has held.
	HoldTimestamp uint64
}

// AppendMemberPrepare appends one element of a KindMemberPrepares. header has the timeout and the BranchHeader of a
// KindPrepare, and steps has its elements. sequenceDelta is relative to the previous element, or to the message's ID.
func AppendMemberPrepare(message []byte, sequenceDelta int64, header, steps []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(codec.AppendInt(message, sequenceDelta), header), steps)
}

// ReadMemberPrepare decodes the result of AppendMemberPrepare.
func ReadMemberPrepare(r *codec.Reader) (sequenceDelta int64, header, steps []byte) {
	return r.ReadInt(), r.ReadBytes(), r.ReadBytes()
}

// IsMemberOperation lists the operations that a participant may grant without a branch.
func IsMemberOperation(operation *kv.Operation) bool {
	isConditional := operation.HasResultBounds() && !mutation.IsActive("member-ignores-result-bounds")
	return operation.Kind == kv.OperationAdd && !isConditional || operation.Kind.HasField(kv.FieldBits|kv.FieldCandidates)
}

// AppendMemberSteps decodes the elements of a branch request. It appends nothing unless a member can have all of them.
func AppendMemberSteps(steps []MemberStep, elements []byte) []MemberStep {
	r, start := codec.NewReader(elements), len(steps)
	for r.HasMore() {
		element, index := r.ReadUint8(), int32(r.ReadBounded(format.MaxStepCount))
		steps = append(steps, MemberStep{Kind: kv.OperationAdd, Index: index})
		if !steps[len(steps)-1].readOperation(&r) || element != elementStep || r.HasFailed() || len(steps)-start > MaxMemberStepCount {
			return steps[:start]
		}
	}
	return steps
}

// readOperation returns IsMemberOperation.
func (s *MemberStep) readOperation(r *codec.Reader) (isMemberOperation bool) {
	if s.Key, s.Delta, isMemberOperation = format.ReadPlainAddition(r); isMemberOperation {
		return true
	}
	var operation kv.Operation
	format.ReadOperation(r, &operation)
	s.Kind, s.Key, s.Value, s.Delta, s.HoldTimestamp = operation.Kind, operation.Key, operation.Value, operation.Number, operation.Version.Timestamp
	return IsMemberOperation(&operation)
}

// AppendSelection appends the selection of a reserved step, if it has one.
func (s *MemberStep) AppendSelection(buffer []byte) []byte {
	switch s.Kind {
	case kv.OperationClaimBits:
		return AppendSelection(buffer, int(s.Index), &kv.Operation{Kind: s.Kind, Key: s.Key, Value: s.Value})
	case kv.OperationAddFirst:
		return AppendSelection(buffer, int(s.Index), &kv.Operation{Kind: kv.OperationAdd, Key: s.Key, Number: s.Delta})
	default:
		return buffer
	}
}

// GroupVote starts a KindGroupVote or KindGroupQuery. For each of Undecided, the difference between its attempt's sequence
// and the previous one follows, and then its length-prefixed selections.
type GroupVote struct {
	// Origin is that of all the members' attempts.
	Origin, Timestamp uint64
	// Wounded are the members that a request waits for.
	Undecided, Wounded MemberMask
}

// AppendTo appends the start of the vote.
func (v *GroupVote) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, v.Origin), v.Timestamp)
	return codec.AppendUint(codec.AppendUint(buffer, uint64(v.Undecided)), uint64(v.Wounded))
}

// ReadFrom decodes the result of AppendTo.
func (v *GroupVote) ReadFrom(r *codec.Reader) {
	if v.Origin, v.Timestamp, v.Undecided, v.Wounded = r.ReadUint(), r.ReadUint(), MemberMask(r.ReadUint()), MemberMask(r.ReadUint()); v.Timestamp == 0 {
		r.Fail()
	}
}

// MemberCommit is the decision of one member.
type MemberCommit struct {
	MemberAddress
	Timestamp uint64
}

// newGroupFlag, beside the index of a commit, says that the difference to the previous commit's group follows.
const newGroupFlag = MaxMemberCount

// AppendMemberCommits appends a list that runs to the end of its message or field. Its first differences are relative to
// baseTimestamp. The encoding is part of the stored format.
func AppendMemberCommits(buffer []byte, commits []MemberCommit, baseTimestamp uint64) []byte {
	group, timestamp := baseTimestamp, baseTimestamp
	for _, commit := range commits {
		if commit.Group == group {
			buffer = append(buffer, commit.Index)
		} else {
			buffer = codec.AppendInt(append(buffer, commit.Index|newGroupFlag), int64(commit.Group-group))
		}
		buffer, group, timestamp = codec.AppendInt(buffer, int64(commit.Timestamp-timestamp)), commit.Group, commit.Timestamp
	}
	return buffer
}

// ReadMemberCommits appends the commits that AppendMemberCommits has encoded.
func ReadMemberCommits(r *codec.Reader, commits []MemberCommit, baseTimestamp uint64) []MemberCommit {
	group, timestamp := baseTimestamp, baseTimestamp
	for r.HasMore() {
		index := r.ReadUint8()
		if index&newGroupFlag != 0 {
			group += uint64(r.ReadInt())
		}
		if timestamp += uint64(r.ReadInt()); index >= 2*newGroupFlag {
			r.Fail()
		}
		commits = append(commits, MemberCommit{MemberAddress{Group: group, Index: index &^ newGroupFlag}, timestamp})
	}
	return commits
}

// AppendGroupMask appends one element of a KindGroupAborts.
func AppendGroupMask(message []byte, group uint64, members MemberMask) []byte {
	return codec.AppendUint(codec.AppendUint(message, group), uint64(members))
}

// ReadGroupMask decodes the result of AppendGroupMask.
func ReadGroupMask(r *codec.Reader) (group uint64, members MemberMask) {
	return r.ReadUint(), MemberMask(r.ReadUint())
}
