package commit

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// This file has the rules for slots that migrate, and for shards that are added or removed. A coordinator routes by a hint.
// Each shard checks that it owns a key when it locks it, so a stale hint costs only an attempt. See journal/rerouting.md.

func (m *Manager) bindShardTables() {
	c, p := &m.coordinator, &m.participant
	env.BindShardTable(m.Environment, &c.lists)
	env.BindShardTable(m.Environment, &c.decisions.unacknowledged)
	env.BindShardTable(m.Environment, &c.decisions.memberCommits)
	env.BindShardTable(m.Environment, &p.open)
	env.BindShardTable(m.Environment, &p.budget.small.byCoordinator)
	env.BindShardTable(m.Environment, &p.budget.bulk.byCoordinator)
}

// readLoggedShard reads a participant from a decision record. That shard may have been removed since.
func (table *decisionTable) readLoggedShard(r *codec.Reader) keyspace.ShardID {
	return table.ReserveShard(keyspace.ShardID(r.ReadBounded(keyspace.SlotCount - 1)))
}

// isMisrouted reports whether the client has chosen this coordinator by another map. The transaction could run here, but
// its client would never learn of the migration.
func (t *transaction) isMisrouted() bool {
	return t.outcomeShard != t.coordinator.Shard && !t.isPinned && !t.routing.IsInitial() && !mutation.IsActive("coordinator-accepts-misrouted-commit")
}

// ownsPlannedKeys reports whether the planned attempt may lock the keys that its routing gives to the coordinator.
func (t *transaction) ownsPlannedKeys() bool {
	c := t.coordinator
	isUnchanged := (t.routing == c.Routing || mutation.IsActive("own-keys-are-checked-on-arrival"))
	return t.routing.IsServed && isUnchanged || c.ownsKeys(&t.locks.Keys) || mutation.IsActive("coordinator-locks-foreign-key")
}

// ownsKeys needs no check of the further keys of a choice, which have the tag of the first.
func (s *services) ownsKeys(keys *lock.Keys) bool {
	for index := range keys.Steps {
		if !s.IsOwnKey(keys.Steps[index].Key) {
			return false
		}
	}
	for index := range keys.Reads {
		if !s.IsOwnKey(keys.Reads[index].Key) {
			return false
		}
	}
	return keys.OutcomeKey == "" || s.IsOwnKey(keys.OutcomeKey)
}

// answerWrongShard ends a transaction that has no running attempt.
func (t *transaction) answerWrongShard() {
	t.coordinator.SendWrongShard(t.replyTo)
	t.finishRequest()
}

func (p *participant) newWrongShardVote() *protocol.Vote {
	return &protocol.Vote{Kind: protocol.VoteWrongShard, ShardMap: p.EncodeShards()}
}

// RefuseFrozenRequests ends the attempts and branches that wait for a frozen key, and wounds the holders of one, which
// aborts those that wait elsewhere. The caller must dispatch the lock table's events.
func (m *Manager) RefuseFrozenRequests() {
	c, p := &m.coordinator, &m.participant
	for _, b := range p.branches.Select(func(b *branch) bool { return !p.ownsKeys(&b.locks.Keys) }) {
		if !b.isPrepared() {
			b.declineAttempt(p.newWrongShardVote())
		} else if !b.isInRecovery() {
			p.SendMessage(p.peers.GetLeader(b.id.GetShard()), p.BeginMessage(protocol.KindWound, b.id))
		}
	}
	for _, g := range p.listGroups() {
		previous := g.wounded
		for index, reservations := range g.listUndecided() {
			if slices.ContainsFunc(reservations, func(r lock.Reservation) bool { return !p.IsOwnKey(r.GetEntry().Key) }) {
				g.wounded |= 1 << index
			}
		}
		if g.wounded != previous {
			p.repeatGroupVote(g)
		}
	}
	var holderIDs []protocol.AttemptID
	for _, t := range c.transactions.Select(func(t *transaction) bool { return !c.ownsKeys(&t.locks.Keys) }) {
		if t.hasOwnVerdict() {
			holderIDs = append(holderIDs, t.id)
		} else {
			t.abortAttempt(endRetry)
			t.answerWrongShard()
		}
	}
	for _, id := range holderIDs {
		// A wound dispatches events, which can end the other holders.
		if t := c.findTransaction(id); t != nil {
			t.HandleWound()
		}
	}
}

// endWorkOfRemovedShards ends what waits for a shard that no longer exists. When it was removed, it had no record of a
// decision and no prepared branch. So none of its attempts that are undecided here has committed, it has applied every decision
// that it voted for, and it has not voted for an attempt in recovery.
func (m *Manager) endWorkOfRemovedShards() {
	c, p := &m.coordinator, &m.participant
	if m.CountTableShards() == m.Shards.GetShardCount() || mutation.IsActive("removed-shard-is-awaited") {
		return
	}
	for _, b := range p.branches.Select(func(b *branch) bool { return !b.isInRecovery() && !m.Shards.HasShard(b.id.GetShard()) }) {
		b.abortBranch()
	}
	for _, g := range p.groups.Select(func(g *memberGroup) bool { return !m.Shards.HasShard(g.getShard()) }) {
		for g.undecided != 0 {
			p.finishMember(g, g.undecided.GetFirstIndex(), 0)
		}
		p.recordProgress(g)
	}
	for shard := keyspace.ShardID(m.Shards.GetShardCount()); int(shard) < m.CountTableShards(); shard++ {
		for _, attempt := range slices.Clone(c.recoveries.recoveries) {
			c.recoveries.countVote(attempt, shard, &protocol.Vote{Kind: protocol.VoteAbsent})
		}
		for queue := &c.decisions.unacknowledged[shard]; len(*queue) > 0 && m.log.IsApplied((*queue)[0].group.batch); {
			c.decisions.finishDelivery(shard, (*queue)[0].id)
		}
	}
}
