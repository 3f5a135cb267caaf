package txn

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// tickInterval is the period of probes and lease checks while any work is outstanding.
	tickInterval = 20 * time.Millisecond
	// sweepInterval is the period of the pass over all attempts, unless a peer or a deadline needs one.
	sweepInterval = 100 * time.Millisecond
	// maxHintTimestamp caps min_timestamp, so that no client can make a clock overflow.
	maxHintTimestamp = 1 << 62
)

// leader is the state of a serving leader. None of it survives the term.
type leader struct {
	*Engine
	locks *lock.Table
	log   batchLog
	// clock is the shard's logical clock. Every batch records it.
	clock uint64

	inbox        inbox
	admission    admissionQueue
	lastSequence uint64
	attemptTables

	fetches      []*fetch
	ownerFetches map[lock.Owner][]*fetch
	grouper      readGrouper
	waitingPages []*pageRequest
	backup       *backup

	nextTick, nextWound time.Duration
	// nextSweep is no later than the expiry of any active transaction.
	nextSweep time.Duration
	// isProbing is true while some shard has not answered a probe.
	isProbing bool

	transactionPool            pool.Pool[transaction]
	decisionPool               pool.Pool[decision]
	partPool                   pool.Pool[part]
	response                   wire.Response
	rowScratch, outcomeScratch []byte
}

// newLeader restores the prepared locks and the unacknowledged decisions of earlier terms.
func newLeader(e *Engine) *leader {
	l := &leader{Engine: e, clock: e.state.clock, ownerFetches: map[lock.Owner][]*fetch{}}
	l.locks = lock.NewTable(e.term, l.loadRow)
	l.log.openBatch(1)
	for index := range e.peers {
		e.peers[index].peerWatch = peerWatch{}
	}
	l.log.slotCount = recordSlot(len(e.state.records))
	for slot, content := range slices.Backward(e.state.records) {
		switch content.kind {
		case recordPrepare:
			l.restorePart(recordSlot(slot), content.body)
		case recordDecision:
			l.restoreDecision(recordSlot(slot), content.body)
		default:
			l.log.freeSlots = append(l.log.freeSlots, recordSlot(slot))
		}
	}
	return l
}

func (l *leader) loadRow(key string) kv.Row {
	value, found := l.rows.Get(key)
	if !found {
		return kv.Row{}
	}
	return mustDecodeStoredValue(key, value)
}

func (l *leader) advanceClock(timestamp uint64) { l.clock = max(l.clock, timestamp) }

func (l *leader) takeTimestamp() uint64 {
	l.clock++
	return l.clock
}

func (l *leader) advance() time.Duration {
	l.handleInbox()
	if l.now >= l.nextTick {
		l.nextTick = l.now + tickInterval
		l.watchPeers()
		l.sweepAttempts()
		l.sweepFetches()
		l.sweepBackup()
	}
	if l.locks.HasWaiters() && l.now >= l.nextWound {
		l.nextWound = l.now + lock.WoundGrace
		l.locks.WoundHolders(l.now)
	}
	l.locks.Dispatch()
	l.locks.Cool(l.now)
	l.advancePages()
	l.admitTransactions()
	return l.getNextDeadline()
}

func (l *leader) sweepAttempts() {
	if l.now < l.nextSweep && !l.hasPeerChanged {
		return
	}
	l.nextSweep, l.hasPeerChanged = l.now+sweepInterval, false
	l.sweepTransactions()
	l.sweepDecisions()
	l.sweepParts()
}

func (l *leader) getNextDeadline() time.Duration {
	next := never
	switch {
	case l.locks.HasWaiters():
		next = min(l.nextWound, l.nextTick)
	case l.transactions.Len()+l.decisions.Len()+l.parts.Len()+len(l.fetches)+len(l.admission.waiting) > 0 || l.isProbing:
		next = l.nextTick
	case l.locks.HasHeat() || l.backup != nil:
		next = l.now + lock.CoolingInterval
	}
	// A batch that is already due waits for the log, whose progress causes the next call.
	if dueTime := l.log.open.dueTime; dueTime > l.now {
		next = min(next, dueTime)
	}
	return next
}

// stepDown answers every waiting client. The engine already has the new term and leader.
func (l *leader) stepDown() {
	for _, t := range l.admission.waiting {
		l.sendNotLeader(t.caller)
	}
	for _, t := range l.transactions.Select(nil) {
		t.abortParticipants(true)
		l.sendNotLeader(t.caller)
	}
	for _, f := range l.fetches {
		if f.locks.IsWaiting() {
			l.sendNotLeader(f.caller)
		}
	}
	pages := l.waitingPages
	for index, b := range append(l.log.sealed, l.log.open) {
		b.visitMessages(func(to wire.Address, payload []byte) { l.retractAnswer(to, payload, index < l.log.takenCount) })
		pages = append(pages, b.pages...)
	}
	for _, page := range pages {
		l.sendNotLeader(page.caller)
	}
}

// retractAnswer replaces an answer whose batch is not applied. A proposed one may still commit.
func (l *leader) retractAnswer(to wire.Address, payload []byte, wasProposed bool) {
	var response wire.Response
	if response.Decode(payload) != nil {
		return
	}
	c := caller{client: to, requestID: response.ID, method: response.Method}
	if wasProposed && (c.method == wire.MethodCommit || c.method == wire.MethodResolve) {
		l.sendResponse(c, &wire.Response{Code: wire.CodeUnknown, Leader: l.leaderReplica, Term: l.term})
	} else {
		l.sendNotLeader(c)
	}
}
