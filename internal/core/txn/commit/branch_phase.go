package commit

import (
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

// branchPlan is what the first prepare or the prepare record says of a branch, besides its locks. Nothing changes it after newBranch.
type branchPlan struct {
	id protocol.AttemptID
	// coordinatorClock and timeout are 0 in a restored branch.
	coordinatorClock uint64
	timeout          time.Duration
	// budgetBytes is the cost, without the rows, that the branch has in participant.budget.
	budgetBytes int32
	// isPinned is protocol.BranchHeader.IsPinned.
	isPinned bool
	// hasHoldStep is true if a step creates, extends or ends a hold.
	hasHoldStep bool
}

// branchPhase says what a branch waits for. A purchase passes through Loading, Prepared and Finished.
type branchPhase uint8

const (
	// branchFinished is not in participant.branches. It also precedes the first phase.
	branchFinished branchPhase = iota
	// branchLoading waits for its staged values to be logged, for its turn in the costPacer, and for its rows.
	branchLoading
	// branchWaiting is in the queues of its keys, and has promised nothing.
	branchWaiting
	// branchRestoring has the record of an earlier term, and waits for the rows of all such branches.
	branchRestoring
	// branchPrepared has its locks and its record, and ends only on a message from the coordinator's shard.
	branchPrepared
	branchPhaseCount
)

// branchPhases has the name of each phase, and a bit for each that may follow it.
var branchPhases = [branchPhaseCount]struct {
	name       string
	successors uint8
}{
	branchFinished:  {"finished", 1<<branchLoading | 1<<branchRestoring},
	branchLoading:   {"loading", 1<<branchWaiting | 1<<branchPrepared | 1<<branchFinished},
	branchWaiting:   {"waiting", 1<<branchPrepared | 1<<branchFinished},
	branchRestoring: {"restoring", 1 << branchPrepared},
	branchPrepared:  {"prepared", 1 << branchFinished},
}

func (phase branchPhase) String() string { return branchPhases[phase].name }

func (b *branch) isPrepared() bool { return b.phase == branchPrepared }

// setPhase is the only function that changes the phase. It keeps the budget's count of waiting bytes.
func (b *branch) setPhase(next branchPhase) {
	if branchPhases[b.phase].successors>>next&1 == 0 {
		b.panicAtTransition(next)
	}
	if next == branchWaiting {
		b.participant.budget.countWaiter(b, 1)
	} else if b.phase == branchWaiting && !mutation.IsActive("prepared-branch-counts-as-waiting") {
		b.participant.budget.countWaiter(b, -1)
	}
	b.phase = next
}

func (b *branch) panicAtTransition(next branchPhase) {
	panic(fmt.Sprintf("branch of attempt %v in phase %v entered phase %v", b.id, b.phase, next))
}

// beginBranch adds a result of newBranch to the participant. finishBranch undoes it.
func (b *branch) beginBranch(phase branchPhase) {
	p := b.participant
	b.setPhase(phase)
	p.locks.BuildClaims(&b.locks)
	p.branches.Insert(b.id.GetHash(), b)
	p.budget.countBranch(b, 1)
	if !b.isInRecovery() {
		p.peers.BeginWork(b.id.GetShard())
	}
}

// setDoubt sets the refusal that the locks of a prepared branch cause.
func (b *branch) setDoubt(doubt kv.RefusalReason) {
	p := b.participant
	if wasInDoubt := b.locks.GetDoubt() != kv.RefusalNone; wasInDoubt && doubt == kv.RefusalNone {
		p.budget.countDoubt(b, -1)
	} else if !wasInDoubt && doubt != kv.RefusalNone {
		p.budget.countDoubt(b, 1)
		p.pacer.selectPool(b.isInternal()).exemptRows(&b.cost.rowCharge, &b.cost.doubtCharge)
	}
	p.locks.SetDoubt(&b.locks, doubt)
}

func (b *branch) abortBranch() { b.finishBranch(nil) }

// finishBranch is the only function that ends a branch, and returns all that it holds. result is a decision that every leader
// of the coordinator's shard would take, or nil for an abort.
func (b *branch) finishBranch(result *protocol.DecisionResult) {
	p := b.participant
	switch {
	case !b.isPrepared():
	case result == nil:
		p.log.ForgetRecord(b.recordIndex)
		p.lastAbortBatch = p.log.GetOpenSequence()
	case result.IsCommitted && result.TimeoutStart == 0 && b.prefersCommitRecord():
		result.HasCommitRecord = true
		p.log.FreeIndex(b.recordIndex)
		p.log.CommitRecord(b.recordIndex, result.Timestamp)
	default:
		p.log.ForgetRecord(b.recordIndex)
	}
	b.releaseLocks(result)
	b.setPhase(branchFinished)
	p.branches.Remove(b.id.GetHash(), b)
	p.budget.countBranch(b, -1)
	if !b.isInRecovery() {
		p.peers.EndWork(b.id.GetShard())
	}
	if b.staged != nil {
		// The open batch refers to the memory of the request.
		p.stager.ReleaseRequest(b.staged)
	} else if cap(b.request) <= env.MaxPooledBytes && len(b.locks.Steps)+len(b.locks.Reads) <= env.MaxPooledKeyCount {
		p.selectPool(len(b.request)).Put(b)
	}
}

// releaseLocks is the part of finishBranch that an early commit takes in advance. It writes the rows of a commit.
func (b *branch) releaseLocks(result *protocol.DecisionResult) {
	p := b.participant
	if b.locks.GetDoubt() != kv.RefusalNone {
		b.setDoubt(kv.RefusalNone)
	}
	if p.pacer.releaseRows(&b.cost, b.isInternal()); result == nil {
		p.locks.ReleaseRequest(&b.locks)
		return
	}
	b.reportLockEvent(locksReleased)
	if result.VotingDuration != 0 {
		result.MinAge = max(p.Now-b.startTime-result.VotingDuration, 0)
		if mutation.IsActive("timeout-starts-at-prepare") {
			result.MinAge = p.Now - b.startTime
		}
	}
	p.writer.applyDecision(&b.locks, result, false)
}
