package commit

import (
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// attemptPlan is what an attempt is going to do. planAttempt derives it from the request and from the earlier attempts,
// and nothing changes it afterwards.
type attemptPlan struct {
	id protocol.AttemptID
	// number is 1 for the first attempt. The successor of a completed lookup has the number of that lookup.
	number int32
	// termChangeCount is peer.Table.CountTermChanges at the start.
	termChangeCount uint32
	// purpose and onFailure apply to the locks on all shards.
	purpose   lock.Purpose
	onFailure lock.FailurePolicy
	// hasTimeouts is true if a commit creates or extends a hold.
	hasTimeouts bool
	// allowsIntent is true if the attempt may commit in one round.
	allowsIntent bool
	// allowsMembers is true if a participant may grant the attempt without a branch.
	allowsMembers bool
}

// planAttempt fills the lock request for the coordinator's own keys, and returns the plan of the attempt with that number.
func (t *transaction) planAttempt(number int32) attemptPlan {
	c, locks := t.coordinator, &t.locks
	plan := attemptPlan{id: c.takeAttemptID(), number: number, termChangeCount: c.peers.CountTermChanges(), hasTimeouts: t.expansion != nil && t.expansion.HasTimeouts()}
	locks.Reset()
	locks.Handler, locks.Owner, locks.Tiebreak = t, t.owner, [2]uint64{plan.id.Origin, plan.id.Sequence}
	t.selectOwnKeys(&locks.Keys)
	prefersDryRun := !t.hasPassedDryRun && c.locks.PrefersDryRun(locks)
	if t.expansion != nil && t.expansion.IsLookingUpHold() {
		plan.purpose = lock.PurposeLookup
	} else if prefersDryRun {
		plan.purpose = lock.PurposeDryRun
	}
	if t.hasReads() {
		plan.onFailure = lock.FailureKeepsLocks
	} else if t.isInternal() {
		plan.onFailure = lock.FailureListsAll
	}
	plan.allowsIntent = c.Options.CommitRounds == 1 && t.canUseIntent(&plan)
	plan.allowsMembers = t.canUseMembers(&plan)
	locks.Purpose = plan.purpose
	locks.Policy = lock.Policy{OnFailure: plan.onFailure, Deferral: t.selectDeferral(number), AllowsHandoff: !c.Options.DisableEarlyHandoff && !prefersDryRun}
	locks.Policy.DecidesAtOnce, locks.Policy.HasAdvisoryLocks = len(t.voters) == 0, t.hasAdvisoryLocks
	return plan
}

func (t *transaction) selectOwnKeys(keys *lock.Keys) {
	ownShard := t.coordinator.Shard
	if t.outcomeShard == ownShard && !t.isInternal() {
		keys.OutcomeKey = t.outcomeKey
	}
	for index, shard := range t.keyShards {
		switch {
		case shard != ownShard:
		case index < len(t.operations):
			keys.Steps = append(keys.Steps, lock.Step{Operation: t.operations[index], Index: index})
		default:
			keys.Reads = append(keys.Reads, t.reads[index-len(t.operations)])
		}
	}
}

// selectDeferral defers contended locks only in a first attempt. A wounded one has waited with the locks of other shards,
// so its successor takes its own first.
func (t *transaction) selectDeferral(number int32) lock.Deferral {
	switch {
	case len(t.voters) == 0:
		return lock.DeferNothing
	case number == 1 && t.hasSelections && t.countOpenGuards() > 0 && t.hasFailingClaim(t.coordinator.Shard):
		return lock.DeferAllLocks
	case number == 1 && t.countOpenGuards() > 0:
		return lock.DeferContendedLocks
	default:
		return lock.DeferScarceUnits
	}
}
