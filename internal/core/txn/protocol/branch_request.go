package protocol

import (
	"math"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

// The elements of a branch request. The numeric values are part of the stored format.
const (
	elementStep = iota
	ElementRead
	ElementOutcomeRow
	// ElementStagedValue occurs only in a prepare record. It has the RecordIndex of the value of the
	// preceding step.
	ElementStagedValue
	// ElementBlock follows the only step of an escrow block, in a prepare record of formats 2 to 4.
	ElementBlock
	// ElementStepRole occurs only in a prepare record. It has the lock.StepRole of the preceding step, and needs format.Version5.
	ElementStepRole
)

// YoungestOwner is wounded by every waiter. It is the owner in every record, which then compresses better: the
// age of a holder decides only whether it is wounded, and a wound is always safe.
var YoungestOwner = lock.Owner{Priority: math.MaxInt64}

// BranchHeader is the start of a branch request. Its elements follow, up to the end of the message.
type BranchHeader struct {
	Owner lock.Owner
	// Purpose is that of an attempt. ElementBlock marks lock.PurposeBlock.
	Purpose   lock.Purpose
	OnFailure lock.FailurePolicy
	// AllowsDeferral lets the participant answer with VoteDeferred.
	AllowsDeferral bool
	// IsPinned is true if the transaction needs a hot key of its coordinator's shard, so that no participant redirects it.
	IsPinned bool
	// HasAdvisoryLocks is lock.Policy.HasAdvisoryLocks.
	HasAdvisoryLocks bool
}

// AppendTo appends the header.
func (h BranchHeader) AppendTo(buffer []byte) []byte {
	return codec.AppendFlags(format.AppendOwner(buffer, h.Owner), h.OnFailure == lock.FailureKeepsLocks, h.IsPinned, h.AllowsDeferral,
		h.OnFailure == lock.FailureListsAll, h.Purpose == lock.PurposeDryRun, h.Purpose == lock.PurposeLookup, h.HasAdvisoryLocks)
}

// readBranchHeader sets the owner, purpose and policy of locks, and returns BranchHeader.IsPinned.
func readBranchHeader(r *codec.Reader, locks *lock.Request) (isPinned bool) {
	var keepsLocks, allowsDeferral, listsFailures, isDryRun, isLookup bool
	locks.Owner, locks.Purpose, locks.Policy = format.ReadOwner(r), lock.PurposeCommit, lock.Policy{}
	r.ReadFlags(&keepsLocks, &isPinned, &allowsDeferral, &listsFailures, &isDryRun, &isLookup, &locks.Policy.HasAdvisoryLocks)
	if isLookup {
		locks.Purpose = lock.PurposeLookup
	} else if isDryRun {
		locks.Purpose = lock.PurposeDryRun
	}
	if keepsLocks {
		locks.Policy.OnFailure = lock.FailureKeepsLocks
	} else if listsFailures {
		locks.Policy.OnFailure = lock.FailureListsAll
	}
	if allowsDeferral {
		locks.Policy.Deferral = lock.DeferContendedLocks
	}
	return isPinned
}

// AppendStep appends the element for the operation at index of its transaction.
func AppendStep(buffer []byte, index int, operation *kv.Operation) []byte {
	return format.AppendOperation(codec.AppendCount(append(buffer, elementStep), index), operation)
}

// AppendSelection appends one of the selections that follow a VotePrepared: the resolved operation at index of its transaction.
func AppendSelection(buffer []byte, index int, resolved *kv.Operation) []byte {
	return format.AppendOperation(codec.AppendCount(buffer, index), resolved)
}

// ReadBranchRequest fills a reset lock request from a branch request, whose memory it retains. staged
// is nil for a message, and receives the references of a prepare record. It returns BranchHeader.IsPinned.
func ReadBranchRequest(r *codec.Reader, locks *lock.Request, staged *[]StagedValue) (isPinned bool) {
	isPinned = readBranchHeader(r, locks)
	for r.HasMore() {
		switch r.ReadUint8() {
		case elementStep:
			locks.Steps = append(locks.Steps, lock.Step{Index: r.ReadBounded(format.MaxStepCount)})
			format.ReadOperation(r, &locks.Steps[len(locks.Steps)-1].Operation)
		case ElementRead:
			locks.Reads = append(locks.Reads, format.ReadReadStamp(r))
		case ElementOutcomeRow:
			locks.OutcomeKey = r.ReadString()
		case ElementStagedValue:
			if staged == nil || len(locks.Steps) == 0 {
				r.Fail()
				break
			}
			*staged = append(*staged, StagedValue{Position: len(locks.Steps) - 1, RecordIndex: RecordIndex(r.ReadUint())})
		case ElementStepRole:
			if role := lock.StepRole(r.ReadBounded(int(lock.StepSkipped))); len(locks.Steps) > 0 {
				locks.Steps[len(locks.Steps)-1].Role = role
			} else {
				r.Fail()
			}
		case ElementBlock:
			if locks.Purpose = lock.PurposeBlock; staged == nil || len(locks.Steps) != 1 || r.HasMore() {
				r.Fail()
			}
		default:
			r.Fail()
		}
	}
	return isPinned
}

// StagedValue is the value of a put that has a record of its own.
type StagedValue struct {
	Key   string
	Value []byte
	// Position is the index of the put among the steps of a branch.
	Position    int
	RecordIndex RecordIndex
}
