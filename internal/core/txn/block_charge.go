package txn

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// This file is a transaction's side of escrow blocks, which blockTable describes.

// blockCharge is an addition, and the block that has reserved units for it.
type blockCharge struct {
	block *block
	delta int64
}

// reserveBlocks replaces the vote of shard with charges and returns true, if all that t needs of shard is
// additions to distinct keys, which fit in open blocks. A recall wounds regardless of age, so only a first
// attempt uses blocks. A reversal has a guard that only the counter's shard can evaluate.
func (t *transaction) reserveBlocks(shard keyspace.ShardID) bool {
	table := &t.coordinator.blocks
	if table.count == 0 || len(table.shardBlocks[shard]) == 0 || t.attemptCount > 1 || shard == t.outcomeShard || t.hasReadsOn(shard) {
		return false
	}
	start := len(t.charges)
	for index := range t.operations {
		operation := &t.operations[index]
		if t.keyShards[index] != shard {
			continue
		}
		b := table.findBlock(shard, operation, blockOpen)
		if b == nil || operation.Kind != kv.OperationAdd || operation.IsReversal() || !b.hasUnits(operation.Number) ||
			slices.ContainsFunc(t.charges[start:], func(other blockCharge) bool { return other.block.key == b.key }) {
			t.charges = t.charges[:start]
			return false
		}
		t.charges = append(t.charges, blockCharge{b, operation.Number})
	}
	for _, charge := range t.charges[start:] {
		b := charge.block
		b.takenUnits, b.additionCount, b.chargeCount = b.takenUnits+lock.GetMagnitude(charge.delta), b.additionCount+1, b.chargeCount+1
		if b.state == blockOpen && 2*b.takenUnits >= b.units {
			table.renewBlock(b)
		}
	}
	return true
}

func (b *block) hasUnits(delta int64) bool {
	return lock.GetMagnitude(delta) <= b.units-b.takenUnits && len(b.usages) < maxUsageCount
}

// settleCharges ends the reservations of an attempt whose result is in the open batch, or that no leader can commit.
func (table *blockTable) settleCharges(charges *[]blockCharge, result *decisionResult) {
	for _, charge := range *charges {
		b := charge.block
		if result.isCommitted {
			table.logUsage(charge, result.timestamp)
		} else {
			b.takenUnits -= lock.GetMagnitude(charge.delta)
		}
		if b.chargeCount--; b.state == blockClosing {
			table.closeBlock(b)
		}
	}
	*charges = (*charges)[:0]
}

// logUsage rewrites the decision record of the charge's block.
func (table *blockTable) logUsage(charge blockCharge, timestamp uint64) {
	c, b, isFirst := table.coordinator, charge.block, len(charge.block.usages) == 0
	index := slices.IndexFunc(b.usages, func(usage lock.BlockUsage) bool {
		return usage.Timestamp/wire.BarrierAlignment == timestamp/wire.BarrierAlignment
	})
	if index < 0 {
		index, b.usages = len(b.usages), append(b.usages, lock.BlockUsage{})
	}
	usage := &b.usages[index]
	usage.Timestamp, usage.Count, usage.Delta = max(usage.Timestamp, timestamp), usage.Count+1, usage.Delta+charge.delta
	c.counters.BlockAdditions++
	if c.scratch = codec.AppendUint(table.appendResult(b.id.appendTo(c.scratch[:0]), b), uint64(b.shard)); isFirst {
		b.recordIndex = c.log.addRecord(recordDecision, c.scratch)
	} else {
		c.log.replaceRecord(recordDecision, b.recordIndex, c.scratch)
	}
}

// woundChargers aborts the attempts that keep a recalled block open while they wait for a lock, now or later.
func (table *blockTable) woundChargers(b *block) {
	var ids []attemptID
	for _, t := range table.coordinator.transactions.Select(nil) {
		if slices.ContainsFunc(t.charges, func(charge blockCharge) bool { return charge.block == b }) {
			ids = append(ids, t.id)
		}
	}
	for _, id := range ids {
		// An earlier wound may have let this attempt finish.
		if t := table.coordinator.findTransaction(id); t != nil {
			t.HandleWound()
		}
	}
}

// restoreCharge returns the charge of an intent in recovery, in a closing block of an earlier term.
func (table *blockTable) restoreCharge(charge loggedCharge) blockCharge {
	b := table.findAttempt(charge.shard, charge.blockID)
	if b == nil {
		b = &block{id: charge.blockID, shard: charge.shard, state: blockClosing, deadline: never}
		table.addBlock(b)
	}
	b.takenUnits, b.chargeCount = b.takenUnits+lock.GetMagnitude(charge.delta), b.chargeCount+1
	return blockCharge{b, charge.delta}
}

// restoreUsages reports whether a decision record is that of a block of restoreCharge, which then owns it.
func (table *blockTable) restoreUsages(index recordIndex, body []byte) bool {
	r, result := codec.NewReader(body), decisionResult{}
	id := readAttemptID(&r)
	result.readFrom(&r)
	b := table.findAttempt(keyspace.ShardID(r.ReadBounded(len(table.shardBlocks)-1)), id)
	if b != nil {
		b.usages, b.recordIndex = mustDecodeBlockUsages(result.outcome), index
	}
	return b != nil
}
