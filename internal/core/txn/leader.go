package txn

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// tickInterval is the period of probes and lease checks while any work is outstanding.
	tickInterval = 20 * time.Millisecond
	// sweepInterval is the period of the pass over all attempts, unless a peer needs one. The vote
	// delay extends it, as it does the timeouts that the pass checks.
	sweepInterval = 100 * time.Millisecond
	// A prepare of maxSmallPrepareBytes or more may be one shard's part of a bulk transaction.
	maxSmallPrepareBytes = 1 << 10
)

// leader connects the components of a serving leader, and gives each its messages and timers. None
// of them survives the term.
type leader struct {
	*environment
	peers *peerTable
	locks *lock.Table

	log           batchLog
	writer        rowWriter
	reader        reader
	admission     admission
	coordinator   coordinator
	participant   participant
	scanner       scanner
	cuts          cutTable
	barrierReader barrierReader
	stager        valueStager
	hints         hintLimiter
	sweeper       outcomeSweeper
	inbox         inbox

	nextTick, nextWound, nextSweep, nextErasureBatch time.Duration
}

func newLeader(env *environment, peers *peerTable, rows rowstore.Rows, state *replicatedState) *leader {
	loader := &rowLoader{environment: env, rows: rows}
	locks := lock.NewTable(env.term, loader)
	l := &leader{environment: env, peers: peers, locks: locks}
	log, writer, admission := &l.log, &l.writer, &l.admission
	l.admission.environment, l.admission.peers, l.admission.log = env, peers, log
	l.admission.peerQueues = make([]transactionQueue, env.shards.ShardCount)
	l.log = batchLog{
		environment: env, locks: locks, clock: state.getReservedClock(), formatVersion: state.getFormatVersion(),
		indexCount:      recordIndex(len(state.records)),
		voteListIndexes: make([]int, env.shards.ShardCount),
	}
	l.writer = rowWriter{locks: locks, log: log, barrierReader: &l.barrierReader, expirer: &l.coordinator.expirer}
	l.reader = reader{environment: env, peers: peers, locks: locks, log: log, loader: loader, barrierReader: &l.barrierReader, ownerFetches: map[lock.Owner][]*fetch{}}
	l.reader.bounds = boundsReader{environment: env, locks: locks, log: log, state: state}
	l.reader.largeReads = newReadPacer(log, &admission.bulkPacer)
	l.reader.leases.expiredTimes = map[wire.Address]time.Duration{}
	l.stager = valueStager{environment: env, log: log, pacer: &admission.bulkPacer}
	l.coordinator = coordinator{
		environment: env, peers: peers, locks: locks, log: log, writer: writer, reader: &l.reader, loader: loader, admission: admission, stager: &l.stager,
		decisions:  decisionTable{environment: env, peers: peers, log: log, unacknowledged: make([][]*delivery, env.shards.ShardCount)},
		recoveries: recoveryTable{environment: env, peers: peers, log: log, participant: &l.participant, decisions: &l.coordinator.decisions, blocks: &l.coordinator.blocks},
	}
	l.coordinator.blocks = newBlockTable(&l.coordinator)
	l.coordinator.expirer = newExpirer(&l.coordinator)
	locks.SetBlockBackoff(l.coordinator.blocks.policy.backoffCount)
	l.participant = participant{
		environment: env, peers: peers, locks: locks, log: log, writer: writer, reader: &l.reader, loader: loader, stager: &l.stager, coordinator: &l.coordinator,
	}
	l.scanner = scanner{environment: env, rows: rows, log: log, participant: &l.participant}
	barriers := &l.coordinator.barriers
	*barriers = barrierTable{environment: env, log: log, coordinator: &l.coordinator}
	l.cuts = cutTable{environment: env, locks: locks, log: log, writer: writer, participant: &l.participant, barriers: barriers}
	l.barrierReader = barrierReader{environment: env, peers: peers, locks: locks, log: log, participant: &l.participant, barriers: barriers}
	l.sweeper = newOutcomeSweeper(log, peers, rows, state)
	l.cuts.restoreOpenCuts(state.openCuts)
	log.feeds = feedLog{log: log, coordinator: &l.coordinator, store: &state.feeds, feeds: slices.Clone(state.feeds.feeds)}
	log.feeds.updateFlags()
	log.openBatch(1)
	l.restoreRecords(state.records)
	return l
}

// restoreRecords restores the prepared locks, the intents and the unacknowledged decisions of earlier terms.
func (l *leader) restoreRecords(records []record) {
	// The intents say which decision records belong to blocks that are not closed yet.
	for index, content := range records {
		if content.kind == recordIntent {
			l.coordinator.recoveries.restoreIntent(recordIndex(index), content.body)
		}
	}
	for index, content := range slices.Backward(records) {
		switch content.kind {
		case recordPrepare:
			l.participant.restoreBranch(recordIndex(index), records)
		case recordDecision:
			if body := content.getBody(); !l.coordinator.blocks.restoreUsages(recordIndex(index), body) {
				l.coordinator.decisions.restoreDecision(recordIndex(index), body)
			}
		case recordIntent, recordValue:
		default:
			l.log.freeIndexes = append(l.log.freeIndexes, recordIndex(index))
		}
	}
	l.participant.releaseUnusedValues(records)
}

func (l *leader) handleRequest(request *clientRequest) {
	if request.MinTimestamp > l.log.clock && !l.applyHint(request) {
		return
	}
	if l.log.open.exceedsAnswerLimit() && !l.log.open.hasAnswerHeadroom(request.Method) {
		l.sendRefusal(request.replyTo, kv.RefusalOverloaded, 0)
		return
	}
	//exhaustive:enforce
	switch request.Method {
	case wire.MethodProbe:
		l.sendResponse(request.replyTo, &wire.Response{Leader: l.leaderReplica, Term: l.term})
	case wire.MethodCommit, wire.MethodResolve:
		l.admission.submitTransaction(l.coordinator.newTransaction(request))
	case wire.MethodFetch:
		// The first fetch of a call starts new work, which would overtake the queued transactions.
		if request.MayDefer && request.Lock == wire.LockExclusive && !l.admission.acceptsInteractiveCall(request) {
			return
		}
		l.reader.handleRead(request)
	case wire.MethodValidate, wire.MethodBounds, wire.MethodGetOutcome, wire.MethodBarrierReadArm:
		l.reader.handleRead(request)
	case wire.MethodRelease:
		l.reader.cancelOwnerFetches(request.Owner)
		l.coordinator.barriers.abandonOwnedBarrier(request)
		l.barrierReader.discardOwnedRead(request)
	case wire.MethodBarrierArm:
		l.coordinator.barriers.handleArm(request)
	case wire.MethodBarrierAdvance:
		l.coordinator.barriers.handleAdvance(request)
	case wire.MethodBarrierRelease:
		l.coordinator.barriers.handleRelease(request)
	case wire.MethodBarrierRead:
		l.barrierReader.handleRead(request)
	case wire.MethodBeginDeletion:
		l.log.respondAfterBatch(request.replyTo, &wire.Response{})
	case wire.MethodScan:
		l.scanner.handleScan(request)
	case wire.MethodCutArm:
		l.cuts.handleArm(request)
	case wire.MethodCutCapture:
		l.cuts.handleCapture(request)
	case wire.MethodCutRenew:
		l.cuts.handleRenew(request)
	case wire.MethodCutClose:
		l.cuts.handleClose(request)
	case wire.MethodFeedList, wire.MethodFeedRead, wire.MethodFeedAcknowledge, wire.MethodFeedCreate, wire.MethodFeedStart, wire.MethodFeedDelete:
		l.log.feeds.handleRequest(request)
	case wire.MethodCutScan, wire.MethodCutRead: // The engine answers them in any role.
	}
}

// handleShardMessage leaves a decoding error in r. Handlers act only on a complete message.
func (l *leader) handleShardMessage(m *inboxMessage, r *codec.Reader) {
	from, id := m.from, m.id
	switch m.kind {
	case kindPing:
		l.peers.sendPong(from, r.ReadUint(), l.log.clock)
	case kindPong:
		l.log.advanceClock(l.peers.handlePong(from, r))
	case kindPrepare:
		if len(m.branch.request) < maxSmallPrepareBytes {
			l.admission.bulkPacer.RecordSmallArrival(l.now)
		}
		l.participant.handlePrepare(m.branch)
	case kindVote:
		l.coordinator.handleVote(from, id, r)
	case kindDecision:
		l.participant.handleDecision(from, id, r)
	case kindDeliveryEnd:
		l.participant.acknowledgeDelivery(from, id)
	case kindAbort:
		l.participant.handleAbort(id, r)
	case kindInquiry:
		l.participant.handleInquiry(from, id, r)
	case kindAcknowledge:
		l.coordinator.decisions.handleAcknowledge(from, id)
	case kindOffer:
		l.coordinator.blocks.handleOffer(from.GetShard(), id)
	case kindQuery, kindWound:
		l.coordinator.handleQuery(from, id, m.kind == kindWound)
	default:
		r.Fail()
	}
}

// finishBatch releases what waited for the oldest batch, which has just been applied.
func (l *leader) finishBatch(term, sequence uint64) {
	b := l.log.takeAppliedBatch(term, sequence)
	for index := range b.tickets {
		l.admission.returnTicket(&b.tickets[index], true)
	}
	l.coordinator.decisions.sendGroup(sequence)
	l.coordinator.recoveries.removeAborted(sequence)
	l.log.feeds.appliedResolved = b.resolvedTimestamp
	l.log.releaseBatch(b)
}

// advanceTime runs the due timers, and returns the time of the next one.
func (l *leader) advanceTime() time.Duration {
	l.handleInbox()
	l.coordinator.resumeAttempts()
	if l.now >= l.nextTick {
		l.nextTick = l.now + tickInterval
		l.peers.watchPeers()
		l.sweepAttempts()
		l.reader.sweepFetches()
		l.coordinator.blocks.sweepBlocks()
	}
	if l.locks.HasWaiters() && l.now >= l.nextWound {
		l.nextWound = l.now + lock.WoundGrace
		// A vote and a decision each take a sync and a round trip.
		l.locks.SetCommitTime(2 * l.peers.voteDelay)
		l.locks.WoundHolders(l.now)
	}
	for request := l.reader.largeReads.takeDueRead(); request != nil; request = l.reader.largeReads.takeDueRead() {
		l.reader.handleRead(request)
	}
	l.locks.DispatchLongQueues()
	l.locks.DecayContention(l.now)
	l.coordinator.barriers.advanceBarriers()
	l.scanner.advancePages()
	l.log.feeds.enforceRetention()
	l.cuts.advanceCuts()
	l.scheduleErasureBatch()
	l.sweeper.advanceRetention()
	l.barrierReader.advanceReads()
	for l.admission.queuedCount > 0 && l.admission.admitNext() {
		l.locks.DispatchEvents()
	}
	l.stager.advanceStaging()
	l.coordinator.expirer.advanceExpiries()
	l.locks.DispatchEvents()
	l.reader.advanceHoldLookups()
	return l.getNextDeadline()
}

func (l *leader) sweepAttempts() {
	switch {
	case l.now >= l.nextSweep || l.peers.hasChanged:
		l.nextSweep, l.peers.hasChanged = l.now+sweepInterval+l.peers.voteDelay, false
		l.coordinator.sweepTransactions()
		l.coordinator.decisions.sweepDecisions()
		l.coordinator.recoveries.sweepRecoveries()
		l.participant.sweepBranches()
	case l.now >= l.coordinator.nextExpiry:
		l.coordinator.sweepTransactions()
	}
}

func (l *leader) getNextDeadline() time.Duration {
	next := never
	switch {
	case l.locks.HasWaiters():
		next = min(l.nextWound, l.nextTick)
	case l.coordinator.hasWork() || l.admission.queuedCount+l.participant.branches.Len()+len(l.reader.fetches)+len(l.reader.holdLookups)+len(l.cuts.armedCuts) > 0 || l.peers.isProbing:
		next = l.nextTick
	case l.locks.HasContention() || len(l.cuts.openCuts) > 0:
		next = l.now + lock.DecayInterval
	}
	next = min(next, l.getErasureDeadline(), l.sweeper.getNextDeadline())
	// A batch that is already due waits for the log, whose progress causes the next call.
	if dueTime := l.log.open.dueTime; dueTime > l.now {
		next = min(next, dueTime)
	}
	return min(next, l.reader.largeReads.getNextStartTime(), l.stager.getNextChunkTime(), l.admission.getNextBulkTime(), l.barrierReader.getNextDeadline(),
		l.coordinator.barriers.getNextDeadline(), l.coordinator.expirer.getNextDeadline())
}

// stepDown answers every waiting client. The environment already has the new term and leader.
func (l *leader) stepDown() {
	l.admission.stepDown()
	l.stager.stepDown()
	l.coordinator.stepDown()
	l.reader.stepDown()
	l.scanner.stepDown()
	l.cuts.stepDown()
	l.barrierReader.stepDown()
	l.log.stepDown()
}
