package commit

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

// This file is where attempts and branches meet the escrow blocks of package escrow.

// reserveBlocks replaces the vote of shard with charges and returns true, if blocks have all that t needs of shard.
// A recall wounds regardless of age, so only a first attempt uses blocks.
func (t *transaction) reserveBlocks(shard keyspace.ShardID) bool {
	if t.number > 1 || shard == t.outcomeShard || t.hasReadsOn(shard) && !mutation.IsActive("block-replaces-validation") {
		return false
	}
	return t.coordinator.features.Escrow.ReserveUnits(&t.charges, shard, t.operations, t.keyShards)
}

// settleCharges ends the reservations of an attempt whose result is in the open batch, or, with a nil result, that no leader can commit.
func (c *coordinator) settleCharges(charges *[]protocol.Charge, result *protocol.DecisionResult) {
	switch {
	case len(*charges) == 0:
		return
	case result == nil:
		c.features.Escrow.SettleCharges(*charges, false, 0)
	default:
		c.features.Escrow.SettleCharges(*charges, result.IsCommitted, result.Timestamp)
	}
	*charges = (*charges)[:0]
}

func (c *coordinator) handleOffer(shard keyspace.ShardID, id protocol.AttemptID) {
	if t := c.findTransaction(id); t != nil {
		c.features.Escrow.HandleOffer(shard, t.operations, t.keyShards)
	}
}

// BeginBlockPrepare returns the attempt ID of a new escrow block, and the start of its prepare, up to the branch request.
func (m *Manager) BeginBlockPrepare(deadline time.Duration) (id protocol.AttemptID, message []byte) {
	id = m.coordinator.takeAttemptID()
	return id, m.coordinator.beginPrepare(id, deadline)
}

// DeliverBlockResult sends shard the encoded result of a block once the open batch is applied. It forgets the block's
// decision record, which is at index, after the acknowledgement.
func (m *Manager) DeliverBlockResult(shard keyspace.ShardID, blockID protocol.AttemptID, result []byte, index protocol.RecordIndex) {
	group := m.coordinator.decisions.getOpenGroup()
	m.coordinator.decisions.queueResult(group, shard, blockID, result)
	group.recordIndexes = append(group.recordIndexes, index)
}

// WoundChargers aborts the attempts that keep a recalled block open while they wait for a lock, now or later.
func (m *Manager) WoundChargers(blockID protocol.AttemptID) {
	var ids []protocol.AttemptID
	for _, t := range m.coordinator.transactions.Select(nil) {
		if slices.ContainsFunc(t.charges, func(charge protocol.Charge) bool { return charge.BlockID == blockID }) {
			ids = append(ids, t.id)
		}
	}
	for _, id := range ids {
		// An earlier wound may have let this attempt finish.
		if t := m.coordinator.findTransaction(id); t != nil {
			t.HandleWound()
		}
	}
}

// offerBlocks tells the coordinator of a prepared branch if blocks could have replaced it.
func (b *branch) offerBlocks() {
	if p := b.participant; p.features.EscrowPolicy.AllowsOffer(&b.locks) {
		p.SendMessage(b.coordinator, p.BeginMessage(protocol.KindOffer, b.id))
	}
}

// grantBlock prepares a block at once, or refuses it.
func (b *branch) grantBlock() {
	p := b.participant
	if p.features.EscrowPolicy.AllowsGrant(&b.locks) && p.locks.AcquireLocks(&b.locks, p.Now) == lock.Granted {
		p.Counters.BlockGrants++
		b.HandleVerdict(lock.Granted)
		return
	}
	p.locks.SuspendBlocks(&b.locks)
	b.declineAttempt(&protocol.Vote{Kind: protocol.VoteRefused, Refusal: kv.RefusalConflict})
}

// recallBlock asks the coordinator to settle the branch, if it is a block. The block's lifetime makes
// up for a lost message.
func (b *branch) recallBlock() {
	p := b.participant
	if b.isBlock() && !b.isRecalled {
		b.isRecalled = true
		p.Counters.BlockRecalls++
		p.locks.SuspendBlocks(&b.locks)
		b.sendQuery()
	}
}
