package commit

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// A claim passes over reserved seats instead of waiting, so claims that fail on another shard keep the best seats from the others, and
// no row becomes scarce. Their coordinator sees those failures. For a train that has many, it postpones the claims: it sends their prepares
// only once the other guards have passed. Bots with empty wallets then never reach the train's shard. See journal/assigned-seats.md.
const (
	// A failure adds failureWeight to the score of a train's slot, and a commit subtracts 1. So the score rises if over a fifth fail.
	failureWeight, postponingScore, maxFailureScore = 4, 16, 64
	// failureLifetime is the time after the last failure at which a score returns to 0.
	failureLifetime = 500 * time.Millisecond
)

// failureScores has a score for each slot, which all coaches of a train share.
type failureScores struct {
	// slots is nil until the first failure.
	slots      *[keyspace.SlotCount]failureScore
	lastExpiry time.Duration
}

type failureScore struct {
	score  int
	expiry time.Duration
}

// findScore returns the score of the slot of key as of now. s.slots must not be nil.
func (s *failureScores) findScore(key string, now time.Duration) *failureScore {
	slot := &s.slots[keyspace.GetSlot(key)]
	if now >= slot.expiry {
		slot.score = 0
	}
	return slot
}

// scoreClaims follows the decision of a transaction with hasSelections.
func (t *transaction) scoreClaims() {
	c, hasFailed := t.coordinator, t.failure.Reason != kv.FailureNone
	scores := &c.failureScores
	if !hasFailed && c.Now >= scores.lastExpiry || mutation.IsActive("failing-claims-are-not-postponed") {
		return
	}
	if scores.slots == nil {
		scores.slots = new([keyspace.SlotCount]failureScore)
	}
	for index := range t.operations {
		if t.operations[index].Kind != kv.OperationClaimBits {
			continue
		}
		switch slot := scores.findScore(t.operations[index].Key, c.Now); {
		case !hasFailed:
			slot.score = max(slot.score-1, 0)
		case t.keyShards[index] == c.Shards.GetShard(t.failure.Key):
			// The guard of a train that is sold out goes first.
			slot.score = 0
		default:
			scores.lastExpiry = c.Now + failureLifetime
			*slot = failureScore{score: min(slot.score+failureWeight, maxFailureScore), expiry: scores.lastExpiry}
		}
	}
}

// hasFailingClaim reports whether a claim on shard should follow the other guards.
func (t *transaction) hasFailingClaim(shard keyspace.ShardID) bool {
	c, minScore := t.coordinator, postponingScore
	if c.Options.GroupingWaiterCount == 1 {
		minScore = 1
	}
	for index := 0; index < len(t.operations) && c.Now < c.failureScores.lastExpiry; index++ {
		operation := &t.operations[index]
		if t.keyShards[index] == shard && operation.Kind == kv.OperationClaimBits && c.failureScores.findScore(operation.Key, c.Now).score >= minScore {
			return true
		}
	}
	return false
}

// postponeFailingClaims precedes the first prepares. It defers the voters with such a claim, as their vote would.
func (t *transaction) postponeFailingClaims() {
	if !t.hasSelections || !t.allowsMembers || t.failure.Reason != kv.FailureNone {
		return
	}
	hasOtherGuard := false
	for index := range t.voters {
		p := &t.voters[index]
		p.isPostponed = p.shard != t.outcomeShard && t.hasFailingClaim(p.shard)
		hasOtherGuard = hasOtherGuard || p.hasGuards && !p.isPostponed
	}
	for index := range t.voters {
		p := &t.voters[index]
		if p.isPostponed = p.isPostponed && hasOtherGuard; p.isPostponed {
			t.deferral = deferralUsed
			t.setVoterState(p, voterDeferred)
			t.coordinator.Counters.DeferredPrepares++
		}
	}
}

// askPostponedVoters continues step 1 of unit_wait.go once the other guards have passed. It reports whether any voter was postponed.
func (t *transaction) askPostponedVoters() (hasAsked bool) {
	deferredCount := 0
	for index := range t.voters {
		if p := &t.voters[index]; p.state == voterDeferred {
			deferredCount, hasAsked = deferredCount+1, hasAsked || p.isPostponed
		}
	}
	if !hasAsked {
		return false
	}
	if deferredCount == 1 && !t.locks.NeedsUnits() {
		t.deferral = deferralOff
	}
	t.encodeMemberHeader()
	for index := range t.voters {
		if p := &t.voters[index]; p.state == voterDeferred && p.isPostponed {
			t.askVoter(p)
		}
	}
	return true
}
