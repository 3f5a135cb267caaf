package txn

import (
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// One-round commit. While the participants prepare, the coordinator logs a prepare record for its own
// locks, and an intent record that lists the participants. The attempt is implicitly committed once
// that intent is durable and every participant has durably prepared within maxVoteDistance of the
// coordinator's vote. Its timestamp follows the highest vote, so every leader derives the same one.
// The client is answered then, and the decision is logged and delivered as with two rounds.
//
// A later leader commits such an attempt (intent_recovery.go). So an attempt with an intent never
// aborts: it first withdraws the intent, and keeps its locks until that is durable.
// See journal/one-round-commit.md.
const (
	// maxVoteDistance lets a recovery fence a participant by advancing its clock. It exceeds the usual
	// difference between two shards' clocks. An attempt with a higher vote takes the second round.
	maxVoteDistance = 1 << 20

	// maxOneRoundCount is the number of running transactions above which a coordinator takes two rounds,
	// because they cost less CPU time and log space.
	maxOneRoundCount = 128
	// A withdrawal adds a round. After a vote that would cause one, a coordinator takes two rounds for
	// withdrawalBackoff.
	withdrawalBackoff = 100 * time.Millisecond
)

// intent is the state of an attempt that has an intent record.
type intent struct {
	prepareIndex, intentIndex recordIndex
	// ownVote is the timestamp of the coordinator's prepare record. highestVote includes it.
	ownVote, highestVote uint64
	// batch adds the records, and after a withdrawal removes them.
	batch uint64
	// resume, unless it is nil, runs once batch is applied. Until then the attempt ignores every event.
	resume func(*transaction)
}

// intentTable is a coordinator's state for one-round commit.
type intentTable struct {
	// suspended are the transactions whose intent has resume.
	suspended  []*transaction
	backoffEnd time.Duration
	pool       pool.Pool[intent]
}

// canLogIntent reports whether the attempt needs nothing but the votes of its participants.
func (t *transaction) canLogIntent() bool {
	return t.holdsOutcomeRow && t.hasOwnVerdict && !t.locks.HasFailed() && len(t.voters) > 0 && !t.hasReads() && t.staged == nil &&
		t.coordinator.log.formatVersion >= format.Version2 && kv.ValidateUnusedTransactionID(t.getTransactionID()) == nil && !t.canOmitPrepare() &&
		!t.needsTwoRounds()
}

// isLightLoad reports whether this coordinator can afford one round.
func (c *coordinator) isLightLoad() bool {
	return c.admission.limit.GetCount() <= maxOneRoundCount && c.admission.queuedCount == 0 && !c.isHostSaturated
}

// prefersOneRound reports whether one round is worth its cost. Either result is safe.
func (t *transaction) prefersOneRound() bool {
	c := t.coordinator
	if c.options.CommitRounds != 0 {
		return c.options.CommitRounds == 1
	}
	isUncontended := t.ticket.class == classRunning && t.attemptCount == 1 && !t.isPinned && c.now >= c.intents.backoffEnd
	return c.isLightLoad() && isUncontended && len(t.payload) <= maxPooledBytes && !c.peers.isProbing
}

// getCommitOutcome returns the outcome of a commit at timestamp.
func (t *transaction) getCommitOutcome(timestamp uint64) kv.Outcome {
	outcome := kv.Outcome{Status: kv.StatusCommitted, Timestamp: timestamp, AttemptCount: t.attemptCount}
	t.describeRequest(&outcome)
	return outcome
}

func (t *transaction) logIntent() {
	c := t.coordinator
	ownVote := c.log.takeTimestamp()
	t.intent = c.intents.pool.Get()
	*t.intent = intent{ownVote: ownVote, highestVote: ownVote, batch: c.log.open.sequence}
	c.scratch = t.appendBranchRequest(appendPrepareHeader(c.scratch[:0], t.id, ownVote, &t.locks.Failure), c.shard)
	t.intent.prepareIndex = c.log.addRecord(recordPrepare, c.scratch)

	outcome := t.getCommitOutcome(ownVote)
	c.scratch = format.AppendOutcome(t.id.appendTo(c.scratch[:0]), &outcome)
	for index := range t.voters {
		c.scratch = codec.AppendUint(c.scratch, uint64(t.voters[index].shard))
	}
	c.scratch = c.log.feeds.appendIntentOperations(c.scratch, t)
	t.intent.intentIndex = c.log.addRecord(recordIntent, c.scratch)
	c.log.scheduleBatch(0)
	c.log.sealIfFull()
}

func (t *transaction) forgetIntentRecords() {
	t.coordinator.log.forgetRecord(t.intent.prepareIndex)
	t.coordinator.log.forgetRecord(t.intent.intentIndex)
}

func (t *transaction) releaseIntent() {
	t.coordinator.intents.pool.Put(t.intent)
	t.intent = nil
}

// acceptIntentVote returns false for a vote that must not be counted now. One that ends the attempt is
// counted after a withdrawal: its participant could still prepare a late copy of the request.
func (t *transaction) acceptIntentVote(p *voter, v *vote) bool {
	switch {
	case t.intent.resume != nil:
		return false
	case v.kind == votePrepared:
		t.intent.highestVote = max(t.intent.highestVote, v.timestamp)
	case v.kind.isFinal():
		retained := *v
		retained.failure.Key = strings.Clone(v.failure.Key)
		t.withdrawIntent(func(t *transaction) { t.countVote(p, &retained) })
		return false
	}
	return true
}

// withdrawIntent calls next once the attempt is durably one of two rounds. It does nothing if the
// attempt is already suspended, since that ends it too.
func (t *transaction) withdrawIntent(next func(*transaction)) {
	if t.intent.resume != nil {
		return
	}
	c := t.coordinator
	c.counters.Withdrawals++
	t.forgetIntentRecords()
	t.intent.batch = c.log.open.sequence
	c.log.scheduleBatch(0)
	t.suspendAttempt(func(t *transaction) {
		t.releaseIntent()
		next(t)
	})
}

func (t *transaction) suspendAttempt(resume func(*transaction)) {
	t.intent.resume = resume
	t.coordinator.intents.suspended = append(t.coordinator.intents.suspended, t)
}

// resumeAttempts continues the suspended attempts whose batch is applied.
func (c *coordinator) resumeAttempts() {
	for index := 0; index < len(c.intents.suspended); {
		t := c.intents.suspended[index]
		if !c.log.isApplied(t.intent.batch) {
			index++
			continue
		}
		c.intents.suspended = slices.Delete(c.intents.suspended, index, index+1)
		t.intent.resume(t)
		c.locks.DispatchEvents()
	}
}

// commitIntent ends an attempt whose participants have all prepared.
func (t *transaction) commitIntent() {
	c := t.coordinator
	if !c.log.isApplied(t.intent.batch) {
		t.suspendAttempt((*transaction).commitIntent)
		return
	}
	timestamp, isImplicit := getImplicitTimestamp(t.intent.ownVote, t.intent.highestVote)
	t.forgetIntentRecords()
	if t.releaseIntent(); !isImplicit {
		t.decideOutcome()
		return
	}
	c.counters.Committed++
	c.counters.OneRoundCommits++
	response := wire.Response{IsCongested: t.isCongested, Outcome: t.getCommitOutcome(timestamp)}
	c.log.hold.sendOrHold(timestamp, t.replyTo.client, c.encodeResponse(t.replyTo, &response))
	c.admission.returnTicket(&t.ticket, true)
	t.logDecision(&response.Outcome, timestamp)
}

// getImplicitTimestamp returns the timestamp of an attempt whose participants have all prepared, and
// whether that has committed it.
func getImplicitTimestamp(ownVote, highestVote uint64) (timestamp uint64, isCommitted bool) {
	return getNextTimestamp(highestVote), highestVote <= ownVote+maxVoteDistance
}

// listIntentWriters returns the attempts of this leader that may still commit at or below timestamp.
func (c *coordinator) listIntentWriters(timestamp uint64) (writers writerList) {
	for _, t := range c.transactions.Select(func(t *transaction) bool { return t.mayCommitBy(timestamp) }) {
		writers = append(writers, t.id)
	}
	return writers
}

func (t *transaction) mayCommitBy(timestamp uint64) bool {
	return t.intent != nil && t.intent.ownVote <= timestamp
}

func (t *transaction) getTransactionID() string { return t.outcomeKey[len(keyspace.OutcomePrefix):] }
