package txn

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/hashtable"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// participant executes this shard's branches of the attempts of other coordinators.
//
// A vote that can lead to a final outcome is sent only after its batch is applied, so every later
// leader restores the locks that the vote promised. A prepared branch ends only on a message from
// the coordinator's group, never on a timeout: the attempt may have committed elsewhere.
type participant struct {
	*environment
	peers  *peerTable
	locks  *lock.Table
	log    *batchLog
	writer *rowWriter
	reader *reader
	loader *rowLoader
	stager *valueStager
	// coordinator is that of this shard.
	coordinator *coordinator

	// branches are waiting or prepared. One that holds its locks has a prepare record.
	branches hashtable.Table[branch]
	// restoredBranches have a record of an earlier term, and do not hold their locks yet.
	restoredBranches []*branch
	// lastAbortBatch forgets the prepare record of the last aborted branch.
	lastAbortBatch uint64
	pool           pool.Pool[branch]
}

func (p *participant) findBranch(id attemptID) *branch {
	return p.branches.Find(id.getHash(), func(b *branch) bool { return b.id == id })
}

// branch is what one attempt of another coordinator, or one in recovery, does on this shard.
type branch struct {
	participant *participant
	id          attemptID
	// request is the encoded branch request, which the prepare record repeats.
	request []byte
	// coordinator sent the prepare, and is the only node that can count the vote.
	coordinator wire.Address
	// coordinatorClock and timeout are those of the first prepare.
	coordinatorClock uint64
	timeout          time.Duration
	voteTimestamp    uint64
	recordIndex      recordIndex
	// reportedDoubt is that of the attempt's recovery.
	reportedDoubt        kv.RefusalReason
	startTime, queryTime time.Duration
	// isRecalled and isRestored matter only for an escrow block.
	isRecalled, isRestored bool
	// staged is nil unless the values of the branch have records of their own.
	staged *stagedRequest
	// requestBuffer is the memory of a short request, so that the branch is one contiguous object.
	requestBuffer [40]byte
	locks         lock.Request
}

func (p *participant) newBranch(id attemptID, request []byte, staged *stagedRequest) (b *branch, err error) {
	if b = p.pool.Get(); b.request == nil {
		b.request = b.requestBuffer[:]
	}
	b.participant, b.id, b.request, b.startTime, b.queryTime = p, id, append(b.request[:0], request...), p.now, p.now
	b.reportedDoubt, b.isRecalled, b.isRestored = kv.RefusalNone, false, false
	b.locks.Reset()
	b.locks.Handler, b.locks.Tiebreak = b, [2]uint64{id.origin, id.sequence}
	r := codec.NewReader(b.request)
	b.locks.IsPinnedElsewhere = readBranchRequest(&r, &b.locks, staged)
	return b, r.Finish()
}

func (p *participant) addBranch(b *branch) {
	p.locks.BuildClaims(&b.locks)
	p.branches.Insert(b.id.getHash(), b)
	if !b.isInRecovery() {
		p.peers.getPeer(b.id.getShard()).beginWork(p.now)
	}
}

// isInRecovery reports whether the branch has this shard's own locks of an attempt in its recoveryTable.
func (b *branch) isInRecovery() bool { return b.id.getShard() == b.participant.shard }

// readPrepare returns the branch that a prepare asks for, without adding it, and starts to load its
// first row into the CPU cache. It returns nil for a malformed message.
func (p *participant) readPrepare(from wire.Address, id attemptID, r *codec.Reader) *branch {
	coordinatorClock, timeout := r.ReadUint(), time.Duration(r.ReadUint()<<timeoutShift)
	b, err := p.newBranch(id, r.ReadRest(), nil)
	if err != nil || r.Finish() != nil || p.validateBranchOwnership(&b.locks) != nil {
		r.Fail()
		return nil
	}
	b.coordinator, b.coordinatorClock, b.timeout = from, coordinatorClock, timeout
	if len(b.locks.Steps) > 0 {
		p.locks.PrefetchKey(b.locks.Steps[0].Key)
		p.loader.rows.PrefetchRow(b.locks.Steps[0].Key)
	}
	return b
}

// handlePrepare takes ownership of a result of readPrepare.
func (p *participant) handlePrepare(b *branch) {
	p.peers.recordLeader(b.coordinator, b.id.getTerm())
	if existing := p.findBranch(b.id); existing != nil {
		existing.coordinator = b.coordinator
		existing.repeatVote()
		return
	}
	p.addBranch(b)
	p.log.advanceClock(b.coordinatorClock)
	if b.beginStaging() {
		b.sendVote(&vote{kind: voteLoading})
	} else {
		b.loadRows()
	}
}

func (b *branch) loadRows() {
	switch p := b.participant; {
	case p.locks.LoadCachedRows(&b.locks):
		b.HandleLoaded()
	case !p.loader.acceptsLoad(b.timeout):
		b.declineAttempt(&vote{kind: voteRefused, refusal: kv.RefusalOverloaded})
	default:
		if p.locks.BeginLoads(&b.locks); p.loader.isQueueLong() {
			b.sendVote(&vote{kind: voteLoading})
		}
	}
}

// HandleLoaded asks for the locks of a new branch.
func (b *branch) HandleLoaded() {
	p := b.participant
	mayRedirect := !b.locks.IsPinnedElsewhere && p.options.Concurrency != ConcurrencyOptimistic
	switch {
	case b.locks.IsBlock:
		b.grantBlock()
	case p.locks.GetWaiterCount() >= maxWaiterCount:
		b.declineAttempt(&vote{kind: voteRefused, refusal: kv.RefusalOverloaded})
	case mayRedirect && b.locks.NeedsHotKey() && p.locks.AreReadsUsable(&b.locks):
		b.declineAttempt(&vote{kind: voteRedirect})
	default:
		switch verdict := p.locks.AcquireLocks(&b.locks, p.now); {
		case verdict == lock.Waiting && mayRedirect && b.locks.NeedsHotKey():
			// Units that a coordinator takes from its own shard are never reserved.
			b.declineAttempt(&vote{kind: voteRedirect})
		case verdict == lock.Waiting && b.locks.IsDeferred():
			b.declineAttempt(&vote{kind: voteDeferred})
		default:
			b.locks.AwaitsVotes = false
			b.HandleVerdict(verdict)
		}
	}
}

// HandleVerdict votes.
func (b *branch) HandleVerdict(verdict lock.Verdict) {
	p := b.participant
	if verdict != lock.Waiting && len(b.locks.Reads) > 0 {
		p.reader.releaseAdvisoryLocks(b.locks.Owner)
	}
	switch verdict {
	case lock.Granted:
		if p.log.ids.expireOutcomeKey(b.locks.OutcomeKey) {
			b.sendVote(&vote{kind: voteExpiredID})
			p.locks.ReleaseRequest(&b.locks)
			b.removeBranch()
			return
		}
		b.voteTimestamp = p.log.takeTimestamp()
		p.scratch = b.appendRequest(appendPrepareHeader(p.scratch[:0], b.id, b.voteTimestamp, &b.locks.Failure))
		b.recordIndex = p.log.addRecord(recordPrepare, p.scratch)
		p.counters.Prepares++
		b.repeatVote()
		b.offerBlocks()
		p.log.sealIfFull()
	case lock.Waiting:
		b.repeatVote()
	case lock.Failed:
		b.declineAttempt(&vote{kind: voteFailed, timestamp: p.log.takeTimestamp(), failure: b.locks.Failure})
	case lock.Duplicate:
		b.declineAttempt(&vote{kind: voteDuplicate, timestamp: p.log.clock, outcome: getOutcome(p.locks.GetRow(b.locks.GetOutcomeEntry()))})
	case lock.Conflict:
		b.declineAttempt(&vote{kind: voteRefused, refusal: kv.RefusalConflict})
	case lock.InDoubt:
		b.declineAttempt(&vote{kind: voteRefused, refusal: b.locks.Refusal})
	}
}

// appendPrepareHeader appends what precedes the branch request in a prepare record.
func appendPrepareHeader(buffer []byte, id attemptID, voteTimestamp uint64, failure *kv.Failure) []byte {
	return format.AppendFailure(codec.AppendUint(id.appendTo(buffer), voteTimestamp), failure)
}

func readPrepareHeader(r *codec.Reader) (id attemptID, voteTimestamp uint64, failure kv.Failure) {
	return readAttemptID(r), r.ReadUint(), format.ReadFailure(r)
}

// HandleWound asks the coordinator to abort the attempt.
func (b *branch) HandleWound() {
	if b.locks.IsBlock {
		b.recallBlock()
	} else {
		b.sendQuery()
	}
}

func (b *branch) sendQuery() {
	p, kind := b.participant, kindQuery
	if b.isInRecovery() {
		return
	}
	if b.locks.IsWounded() || b.isRecalled {
		kind = kindWound
	}
	b.queryTime = p.now
	p.sendMessage(p.peers.getPeer(b.id.getShard()).leader, p.beginMessage(kind, b.id))
}

// repeatVote reports the state of a branch that is prepared or waiting.
func (b *branch) repeatVote() {
	if b.locks.IsHolding() {
		b.sendVote(&vote{kind: votePrepared, timestamp: b.voteTimestamp, failure: b.locks.Failure})
	} else {
		b.sendVote(&vote{kind: voteBlocked})
	}
}

// sendVote holds back a vote that can lead to a final outcome until the open batch is applied.
func (b *branch) sendVote(v *vote) {
	p := b.participant
	p.scratch = v.appendTo(p.scratch[:0])
	if v.kind.canDecideOutcome() {
		p.log.sendVoteAfterBatch(b.coordinator, b.id, p.scratch)
	} else {
		voteLength := len(p.scratch)
		p.scratch = appendListElement(append(p.scratch, byte(kindVote)), b.id, p.scratch)
		p.sender.Send(b.coordinator, p.scratch[voteLength:])
	}
}

// declineAttempt votes, and ends a branch that holds nothing.
func (b *branch) declineAttempt(v *vote) {
	b.sendVote(v)
	b.abortBranch()
}

func (b *branch) abortBranch() {
	if b.locks.IsHolding() {
		b.participant.log.forgetRecord(b.recordIndex)
		b.participant.lastAbortBatch = b.participant.log.open.sequence
	}
	b.participant.locks.ReleaseRequest(&b.locks)
	b.removeBranch()
}

func (b *branch) removeBranch() {
	b.participant.branches.Remove(b.id.getHash(), b)
	if !b.isInRecovery() {
		b.participant.peers.getPeer(b.id.getShard()).endWork()
	}
	if b.staged != nil {
		// The open batch refers to the memory of the request.
		b.participant.stager.releaseRequest(b.staged)
	} else if cap(b.request) <= maxPooledBytes && len(b.locks.Steps)+len(b.locks.Reads) <= maxPooledKeyCount {
		b.participant.pool.Put(b)
	}
}

func (p *participant) restoreBranch(index recordIndex, records []record) {
	r := codec.NewReader(records[index].body)
	id, voteTimestamp, failure := readPrepareHeader(&r)
	var staged stagedRequest
	b, err := p.newBranch(id, r.ReadRest(), &staged)
	if err != nil {
		r.Fail()
	}
	mustFinishRecord(&r, "prepare", id)
	if len(staged.values) > 0 {
		b.staged = &staged
		staged.attachValues(b.locks.Steps, records)
	}
	b.locks.Failure = failure
	p.addRestoredBranch(b, index, voteTimestamp)
}

func (p *participant) addRestoredBranch(b *branch, index recordIndex, voteTimestamp uint64) {
	b.recordIndex, b.voteTimestamp, b.queryTime, b.isRestored = index, voteTimestamp, p.now-resendInterval, true
	p.addBranch(b)
	if !p.locks.LoadCachedRows(&b.locks) {
		p.locks.BeginLoads(&b.locks)
	}
	p.restoredBranches = append(p.restoredBranches, b)
}

// restoreLocks gives the restored branches their locks and returns true, unless rows are still being loaded.
func (p *participant) restoreLocks() bool {
	if p.loader.backlog.GetCount() > 0 {
		return false
	}
	for _, b := range p.restoredBranches {
		p.locks.RestoreLocks(&b.locks)
	}
	p.restoredBranches = nil
	return true
}

func (p *participant) handleDecision(from wire.Address, id attemptID, r *codec.Reader) {
	var result decisionResult
	if result.readFrom(r); r.Finish() != nil {
		return
	}
	switch b := p.findBranch(id); {
	case b == nil:
	case !b.locks.IsHolding() || b.voteTimestamp > result.timestamp:
		// This is a late copy of the prepare. Applying the decision raised the clock to its
		// timestamp, so only a vote that the decision did not count can be above that.
		b.abortBranch()
	default:
		// The coordinator has received this shard's vote.
		p.peers.recordReply(from)
		if b.locks.IsBlock && (b.isRestored || b.coordinator != from) {
			p.counters.BlockFailovers++
		}
		b.finishBranch(&result)
	}
	p.log.sealIfFull()
}

// finishBranch applies a decision that every leader of the coordinator's shard would take.
func (b *branch) finishBranch(result *decisionResult) {
	log := b.participant.log
	if result.hasCommitRecord = result.isCommitted && b.prefersCommitRecord(); result.hasCommitRecord {
		log.freeIndex(b.recordIndex)
		log.commitRecord(b.recordIndex, result.timestamp)
	} else {
		log.forgetRecord(b.recordIndex)
	}
	b.participant.writer.applyDecision(&b.locks, result, false)
	if b.isRestored && result.isCommitted {
		b.participant.writer.expirer.restoreBranchTimers(b.locks.Steps)
	}
	b.removeBranch()
}

// prefersCommitRecord reports whether the branch has a prepare record with a value, and no outcome row, which a
// replica could not derive.
func (b *branch) prefersCommitRecord() bool {
	for index := range b.locks.Steps {
		if isValueStep(&b.locks.Steps[index].Operation) {
			return b.staged == nil && b.locks.OutcomeKey == ""
		}
	}
	return false
}

// acknowledgeDelivery waits for a batch even if all attempts of the delivery were unknown: this leader
// may have been deposed, or may have applied their decisions only in memory.
func (p *participant) acknowledgeDelivery(from wire.Address, deliveryID attemptID) {
	p.scratch = p.beginMessage(kindAcknowledge, deliveryID)
	p.log.sendAfterBatch(from, p.scratch, lazyFlushDelay)
}

func (p *participant) handleAbort(id attemptID, r *codec.Reader) {
	if r.HasMore() {
		p.reader.releaseAdvisoryLocks(format.ReadOwner(r))
	}
	if b := p.findBranch(id); b != nil && r.Finish() == nil {
		b.abortBranch()
	}
}

// getDoubt returns the refusal caused by a holder that cannot finish without shard.
func (p *participant) getDoubt(shard keyspace.ShardID) kv.RefusalReason {
	switch refusal := p.peers.getPeer(shard).refusal; {
	case p.options.DisableInDoubtRefusal:
		return kv.RefusalNone
	case refusal == kv.RefusalUnreachable:
		return kv.RefusalInDoubt
	default:
		return refusal
	}
}

// sweepBranches asks the coordinators of old branches for their result, and marks the holders whose
// coordinator is silent as in doubt.
func (p *participant) sweepBranches() {
	for _, b := range p.branches.Select(nil) {
		coordinator, doubt := p.peers.getPeer(b.id.getShard()), max(p.getDoubt(b.id.getShard()), b.reportedDoubt)
		switch {
		case b.locks.IsHolding():
			p.locks.SetDoubt(&b.locks, doubt)
		case doubt != kv.RefusalNone:
			// A waiter has promised nothing, and would block the requests behind it.
			b.declineAttempt(&vote{kind: voteRefused, refusal: kv.RefusalUnavailable})
			continue
		}
		if p.peers.isResendDue(coordinator, b.queryTime) {
			b.sendQuery()
		}
	}
}
