package commit

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/cost"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// branch is what one attempt of another coordinator, or one in recovery, does on this shard.
type branch struct {
	participant *participant
	branchPlan
	// request is the encoded branch request, which the prepare record repeats.
	request []byte
	// coordinator sent the prepare, and is the only node that can count the vote.
	coordinator wire.Address
	phase       branchPhase
	// reportedDoubt is that of the attempt's recovery.
	reportedDoubt kv.RefusalReason
	// voteTimestamp and recordIndex are valid from branchRestoring or branchPrepared on.
	voteTimestamp        uint64
	recordIndex          protocol.RecordIndex
	cost                 costState
	startTime, queryTime time.Duration
	// staged is nil unless the values of the branch have records of their own.
	staged *batchlog.StagedRequest
	// requestBuffer is the memory of a short request, so that the branch is one contiguous object.
	requestBuffer [compactRequestBytes]byte
	locks         lock.Request
}

// newBranch completes plan from the encoded branch request. records has the staged values of a prepare record, and is otherwise nil.
func (p *participant) newBranch(plan branchPlan, request []byte, records []batchlog.Record) (b *branch, err error) {
	if b = p.selectPool(len(request)).Get(); b.request == nil {
		b.request = b.requestBuffer[:]
	}
	b.participant, b.request, b.startTime, b.queryTime = p, append(b.request[:0], request...), p.Now, p.Now
	b.reportedDoubt = kv.RefusalNone
	b.locks.Reset()
	b.locks.Handler, b.locks.Tiebreak = b, [2]uint64{plan.id.Origin, plan.id.Sequence}
	r := codec.NewReader(b.request)
	if records == nil {
		plan.isPinned = protocol.ReadBranchRequest(&r, &b.locks, nil)
	} else {
		var staged []protocol.StagedValue
		if plan.isPinned = protocol.ReadBranchRequest(&r, &b.locks, &staged); len(staged) > 0 && r.Finish() == nil {
			b.staged = batchlog.RestoreStagedRequest(staged, b.locks.Steps, records)
		}
	}
	valueBytes, meter := 0, cost.Meter{}
	meter.AddKeys(len(b.locks.Reads))
	for index := range b.locks.Steps {
		step := &b.locks.Steps[index]
		plan.hasHoldStep, valueBytes = plan.hasHoldStep || step.Kind.IsHoldKind(), valueBytes+len(step.Value)
		meter.AddOperation(&step.Operation)
	}
	// The request of a restored branch lacks its staged values.
	plan.budgetBytes = int32(max(len(request), valueBytes) + meter.GetBytes())
	b.branchPlan, b.cost = plan, costState{requestBytes: plan.budgetBytes}
	return b, r.Finish()
}

// isInternal reports whether the transaction has no client that could follow a redirect.
func (b *branch) isInternal() bool { return b.locks.Policy.OnFailure == lock.FailureListsAll }

// isInRecovery reports whether the branch has this shard's own locks of an attempt in its recoveryTable.
func (b *branch) isInRecovery() bool { return b.id.GetShard() == b.participant.Shard }

func (b *branch) loadRows() {
	if b.cost.requestBytes < pacedCostBytes && !b.locks.ReadsValues() {
		b.resumeLoading()
	} else {
		b.participant.pacer.submitRequest(b, costWaiter{id: b.id, isBranch: true, deadline: b.startTime + b.timeout})
	}
}

func (b *branch) getCostState() (*costState, *lock.Request) { return &b.cost, &b.locks }

func (b *branch) refuseAsOverloaded() {
	b.declineAttempt(&protocol.Vote{Kind: protocol.VoteRefused, Refusal: kv.RefusalOverloaded})
}

func (b *branch) reportLongWait() { b.sendVote(&protocol.Vote{Kind: protocol.VoteLoading}) }

func (b *branch) resumeLoading() {
	switch p := b.participant; {
	case b.cost.hasRows || p.locks.LoadCachedRows(&b.locks):
		if b.cost.addResult(&b.locks) {
			b.loadRows()
		} else {
			b.acquireLocks()
		}
	case !p.loader.AcceptsLoad(b.timeout):
		b.refuseAsOverloaded()
	default:
		if p.locks.BeginLoads(&b.locks); p.loader.IsQueueLong() {
			b.reportLongWait()
		}
	}
}

// HandleLoaded continues with the rows from the disk, whose cost was unknown.
func (b *branch) HandleLoaded() {
	b.cost.hasRows = true
	b.loadRows()
}

// acquireLocks asks for the locks of a new branch.
func (b *branch) acquireLocks() {
	p := b.participant
	mayRedirect := !b.isPinned && !b.isInternal() && p.Options.Concurrency != env.ConcurrencyOptimistic
	switch interval := p.checkReturnGroup(&b.locks, b.timeout); {
	case p.locks.GetWaiterCount() >= env.MaxWaiterCount:
		b.refuseAsOverloaded()
	case interval > 0:
		b.declineAttempt(&protocol.Vote{Kind: protocol.VoteGrouped, GroupInterval: interval})
	case mayRedirect && b.locks.NeedsHotKey() && p.locks.AreReadsUsable(&b.locks):
		b.declineAttempt(&protocol.Vote{Kind: protocol.VoteRedirect})
	default:
		b.locks.Policy.MayRedirect = mayRedirect
		switch verdict := p.locks.AcquireLocks(&b.locks, p.Now); {
		case verdict == lock.Waiting && mayRedirect && b.locks.NeedsHotKey():
			// Units that a coordinator takes from its own shard are never reserved.
			vote := protocol.Vote{Kind: protocol.VoteRedirect}
			if key, isDecrease := b.locks.FindAwaitedUnits(); key != "" {
				vote.AdditionHash = wire.HashAddition(key, isDecrease)
			}
			b.declineAttempt(&vote)
		case verdict == lock.Waiting && b.locks.IsDeferred():
			b.declineAttempt(&protocol.Vote{Kind: protocol.VoteDeferred})
		case verdict == lock.Waiting && !p.budget.allowsWait(b):
			b.refuseAsOverloaded()
		default:
			b.locks.EndDeferral()
			b.HandleVerdict(verdict)
		}
	}
}

// HandleVerdict votes.
func (b *branch) HandleVerdict(verdict lock.Verdict) {
	p := b.participant
	if verdict == lock.Granted {
		b.reportLockEvent(locksGranted)
	} else if verdict != lock.Waiting {
		b.reportLockEvent(locksDenied)
	}
	p.ids.MarkExpiredHoldID(&b.locks.Failure)
	switch verdict {
	case lock.Granted:
		if !mutation.IsActive("participant-accepts-expired-id") && p.ids.ExpireOutcomeKey(b.locks.OutcomeKey) {
			b.declineAttempt(&protocol.Vote{Kind: protocol.VoteExpiredID})
			return
		}
		b.setPhase(branchPrepared)
		b.voteTimestamp = p.log.TakeTimestamp()
		b.recordIndex = p.log.AddRecord(protocol.RecordPrepare, b.encodePrepareRecord())
		p.Counters.Prepares++
		b.repeatVote()
		b.locks.AnticipateWaiters()
		p.log.SealIfFull()
	case lock.Waiting:
		b.setPhase(branchWaiting)
		b.repeatVote()
	case lock.Failed:
		b.declineAttempt(&protocol.Vote{Kind: protocol.VoteFailed, Timestamp: p.log.TakeTimestamp(), Failure: b.locks.Failure, Failures: b.locks.Failures})
	case lock.Duplicate:
		b.declineAttempt(&protocol.Vote{Kind: protocol.VoteDuplicate, Timestamp: p.log.GetClock(), Outcome: protocol.GetOutcome(p.locks.GetRow(b.locks.GetOutcomeEntry()))})
	case lock.Conflict:
		b.declineAttempt(&protocol.Vote{Kind: protocol.VoteRefused, Refusal: kv.RefusalConflict})
	case lock.InDoubt:
		b.declineAttempt(&protocol.Vote{Kind: protocol.VoteRefused, Refusal: b.locks.Refusal})
	}
}

func (b *branch) reportLockEvent(event lockEvent) {
	if len(b.locks.Reads) > 0 {
		b.participant.updateAdvisoryLocks(b.locks.Owner, b.locks.Purpose, event)
	}
}

// encodePrepareRecord returns the scratch buffer.
func (b *branch) encodePrepareRecord() []byte {
	p := b.participant
	p.Scratch = b.appendRequest(protocol.AppendPrepareHeader(p.Scratch[:0], b.id, b.voteTimestamp, &b.locks.Failure))
	return p.Scratch
}

// HandleWound asks the coordinator to abort the attempt.
func (b *branch) HandleWound() { b.sendQuery() }

func (b *branch) sendQuery() {
	p, kind := b.participant, protocol.KindQuery
	if b.isInRecovery() {
		return
	}
	if b.locks.IsWounded() {
		kind = protocol.KindWound
	}
	b.queryTime = p.Now
	p.SendMessage(p.peers.GetLeader(b.id.GetShard()), p.BeginMessage(kind, b.id))
}

// repeatVote reports the state of a branch that is prepared or waiting.
func (b *branch) repeatVote() {
	if b.isPrepared() {
		b.sendVote(&protocol.Vote{Kind: protocol.VotePrepared, Timestamp: b.voteTimestamp, Failure: b.locks.Failure})
	} else {
		b.sendVote(&protocol.Vote{Kind: protocol.VoteBlocked, BlockingKey: b.locks.FindBlockingKey()})
	}
}

// sendVote delays a vote that can lead to a final outcome until the open batch is applied. A failure promises
// nothing and only has to be true, so it waits like a read of bounds.
func (b *branch) sendVote(v *protocol.Vote) {
	p := b.participant
	if p.Scratch = v.AppendTo(p.Scratch[:0]); v.Kind == protocol.VotePrepared {
		p.Scratch = appendSelections(p.Scratch, &b.locks)
	}
	needsOnlyCheck := v.Kind == protocol.VoteFailed && b.allowsLeadershipCheck()
	isPremature := mutation.IsActive("vote-before-prepare-is-durable") && v.Kind == protocol.VotePrepared
	if v.Kind.CanDecideOutcome() && !needsOnlyCheck && !isPremature {
		p.log.SendVoteAfterBatch(b.coordinator, b.id, p.Scratch)
		return
	}
	voteLength := len(p.Scratch)
	p.Scratch = protocol.AppendListElement(append(p.Scratch, byte(protocol.KindVote)), b.id, p.Scratch)
	if message := p.Scratch[voteLength:]; needsOnlyCheck && !mutation.IsActive("reject-on-deposed-leader") {
		p.log.SendAfterLeadershipCheck(b.coordinator, message)
	} else {
		p.Sender.Send(b.coordinator, message)
	}
}

// allowsLeadershipCheck reports whether no crash can undo the rows on which the branch's guards were evaluated.
func (b *branch) allowsLeadershipCheck() bool {
	if mutation.IsActive("failed-vote-reveals-an-unlogged-decision") {
		return b.participant.log.AllowsLeadershipCheck(0)
	}
	return b.participant.log.AllowsLeadershipCheck(b.locks.GetLastDecisionBatch())
}

// declineAttempt votes, and ends a branch that is not prepared.
func (b *branch) declineAttempt(v *protocol.Vote) {
	b.sendVote(v)
	b.abortBranch()
}

// hasCountedVote is false for a late copy of the prepare. Applying the decision raised the clock to its
// timestamp, so only a vote that the decision did not count can be above that.
func (b *branch) hasCountedVote(decisionTimestamp uint64) bool {
	return b.isPrepared() && (b.voteTimestamp <= decisionTimestamp || mutation.IsActive("apply-repeated-prepare"))
}

// prefersCommitRecord reports whether the branch has a prepare record with a value. A replica could derive neither an outcome
// row from it nor a row with selections.
func (b *branch) prefersCommitRecord() bool {
	hasValue := false
	for index := range b.locks.Steps {
		operation := &b.locks.Steps[index].Operation
		if operation.StoresSelections && !mutation.IsActive("derived-row-omits-selections") {
			return false
		}
		hasValue = hasValue || protocol.IsValueStep(operation)
	}
	return hasValue && b.staged == nil && b.locks.OutcomeKey == ""
}
