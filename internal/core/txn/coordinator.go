package txn

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/hashtable"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// coordinator runs the commit and resolve requests that this leader receives.
//
// With two rounds it logs nothing before a decision, so a crash or a step-down aborts the attempt: no
// later leader finds a record of it, and a participant that asks is told so. The decision is in the
// same batch as the coordinator's own writes, and is revealed only once that batch is applied.
// intent.go describes one round.
type coordinator struct {
	*environment
	peers     *peerTable
	locks     *lock.Table
	log       *batchLog
	writer    *rowWriter
	reader    *reader
	loader    *rowLoader
	admission *admission
	stager    *valueStager

	// transactions are the undecided transactions, by the ID of their current attempt. An attempt is
	// in at most one of transactions and decisions.
	transactions hashtable.Table[transaction]
	decisions    decisionTable
	suspensions  []suspension
	recoveries   recoveryTable
	blocks       blockTable
	barriers     barrierTable
	expirer      expirer
	// lastSequence is that of the last attempt ID of this term.
	lastSequence uint64
	// nextExpiry is no later than the expiry of any active transaction.
	nextExpiry time.Duration

	pool                          pool.Pool[transaction]
	outcomeScratch, branchScratch []byte
}

func (c *coordinator) findTransaction(id attemptID) *transaction {
	return c.transactions.Find(id.getHash(), func(t *transaction) bool { return t.id == id })
}

func (c *coordinator) hasWork() bool {
	return c.transactions.Len()+c.decisions.groupCount+c.blocks.count > 0
}

func (c *coordinator) handleVote(from wire.Address, id attemptID, r *codec.Reader) {
	var v vote
	if v.readFrom(r); r.Finish() != nil {
		return
	}
	c.peers.recordReply(from)
	t := c.findTransaction(id)
	if t == nil {
		if attempt := c.recoveries.findRecovery(id); attempt != nil {
			c.recoveries.countVote(attempt, from.GetShard(), &v)
		} else if !c.blocks.handleVote(from.GetShard(), id, &v) && v.kind == votePrepared {
			c.handleQuery(from, id, false)
		}
		return
	}
	if p := t.getVoter(from.GetShard()); p != nil && p.isPending() {
		t.countVote(p, &v)
	}
}

// handleQuery tells a participant the result of an attempt, if it is decided or aborted.
//
// An attempt of this or an earlier term that is not running, in recovery or recorded can never commit.
// This leader has applied an entry of its own term, so no other record of an earlier term can
// commit, and a delivery ends only after its participant has durably applied it. That
// holds even if this leader has been deposed. An attempt of a later term is not known here.
func (c *coordinator) handleQuery(from wire.Address, id attemptID, isWound bool) {
	t, attempt, d := c.findTransaction(id), c.recoveries.findRecovery(id), c.decisions.findDelivery(from.GetShard(), id)
	switch {
	case id.getTerm() > c.term:
	case t != nil:
		if isWound {
			t.HandleWound()
		}
	case attempt != nil:
		// A new leader of the participant has yet to hear of any doubt.
		c.recoveries.sendInquiry(from, attempt)
	case c.blocks.handleQuery(from, id, isWound):
	case d == nil:
		c.sendMessage(from, c.beginMessage(kindAbort, id))
	case c.log.isApplied(d.group.batch):
		c.sender.Send(from, d.message)
	}
}

// sweepTransactions handles deadlines, silent participants and lost prepares.
func (c *coordinator) sweepTransactions() {
	c.nextExpiry = never
	for _, t := range c.transactions.Select(nil) {
		expiry := t.deadline
		if !t.hasSentPrepares {
			expiry = t.getLatestStart()
		}
		if reason := t.checkVoters(); reason != kv.RefusalNone {
			t.refuseRequest(reason)
		} else if c.now >= expiry {
			t.refuseRequest(kv.RefusalTimeout)
		} else {
			c.nextExpiry = min(c.nextExpiry, expiry)
		}
	}
}

// stepDown sends the client of every undecided transaction to the next leader, and aborts those without an intent.
func (c *coordinator) stepDown() {
	for _, t := range c.transactions.Select(nil) {
		if t.intent != nil {
			c.sendUnknown(t.replyTo)
		} else {
			t.abortVoters(true)
			c.sendNotLeader(t.replyTo)
		}
	}
}
