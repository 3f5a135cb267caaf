package escrow

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// This file is a transaction's side of escrow blocks, which Table describes.

// ReserveUnits succeeds if all operations on shard are additions to distinct keys, which fit in open blocks. A reversal
// has a guard that only the counter's shard can evaluate.
func (table *Table) ReserveUnits(charges *[]protocol.Charge, shard keyspace.ShardID, operations []kv.Operation, keyShards []keyspace.ShardID) bool {
	if table.count == 0 || len(table.shardBlocks[shard]) == 0 {
		return false
	}
	start := len(*charges)
	for index := range operations {
		operation := &operations[index]
		if keyShards[index] != shard {
			continue
		}
		b := table.findBlock(shard, operation, blockOpen)
		if mutation.IsActive("block-is-spent-before-its-vote") {
			b = table.findBlock(shard, operation, blockRequested)
		}
		isAddition := operation.Kind == kv.OperationAdd && (!operation.HasResultBounds() || mutation.IsActive("block-ignores-result-bounds")) || mutation.IsActive("block-serves-any-operation")
		if b == nil || !isAddition || operation.IsReversal() || !b.hasUnits(operation.Number) ||
			slices.ContainsFunc((*charges)[start:], func(other protocol.Charge) bool { return table.getChargedBlock(other).key == b.key }) {
			*charges = (*charges)[:start]
			return false
		}
		*charges = append(*charges, protocol.Charge{Shard: shard, BlockID: b.id, Delta: operation.Number})
	}
	for _, charge := range (*charges)[start:] {
		b := table.getChargedBlock(charge)
		b.takenUnits, b.additionCount, b.chargeCount = b.takenUnits+lock.GetMagnitude(charge.Delta), b.additionCount+1, b.chargeCount+1
		if b.state == blockOpen && 2*b.takenUnits >= b.units {
			table.renewBlock(b)
		}
	}
	return true
}

// getChargedBlock returns the block of a charge that is not settled, which keeps the block in the table.
func (table *Table) getChargedBlock(charge protocol.Charge) *block {
	return table.findAttempt(charge.Shard, charge.BlockID)
}

func (b *block) hasUnits(delta int64) bool {
	return (lock.GetMagnitude(delta) <= b.units-b.takenUnits || mutation.IsActive("block-is-overspent")) && len(b.usages) < maxUsageCount
}

// SettleCharges implements commit.Escrow.
func (table *Table) SettleCharges(charges []protocol.Charge, isCommitted bool, timestamp uint64) {
	for _, charge := range charges {
		b := table.getChargedBlock(charge)
		if isCommitted {
			table.logUsage(b, charge.Delta, timestamp)
		} else {
			b.takenUnits -= lock.GetMagnitude(charge.Delta)
		}
		if b.chargeCount--; b.state == blockClosing {
			table.closeBlock(b)
		}
	}
}

// logUsage rewrites the decision record of b.
func (table *Table) logUsage(b *block, delta int64, timestamp uint64) {
	isFirst := len(b.usages) == 0
	index := slices.IndexFunc(b.usages, func(usage lock.BlockUsage) bool {
		return usage.Timestamp/wire.BarrierAlignment == timestamp/wire.BarrierAlignment || mutation.IsActive("block-usage-spans-a-barrier")
	})
	if index < 0 {
		index, b.usages = len(b.usages), append(b.usages, lock.BlockUsage{})
	}
	usage := &b.usages[index]
	usage.Timestamp, usage.Count, usage.Delta = max(usage.Timestamp, timestamp), usage.Count+1, usage.Delta+delta
	table.Counters.BlockAdditions++
	if table.Scratch = codec.AppendUint(table.appendResult(b.id.AppendTo(table.Scratch[:0]), b), uint64(b.shard)); isFirst {
		b.recordIndex = table.log.AddRecord(protocol.RecordDecision, table.Scratch)
	} else if !mutation.IsActive("block-logs-only-its-first-addition") {
		table.log.ReplaceRecord(protocol.RecordDecision, b.recordIndex, table.Scratch)
	}
}

// RestoreCharges puts the charges of an intent in recovery into closing blocks of an earlier term.
func (table *Table) RestoreCharges(charges []protocol.Charge) {
	for _, charge := range charges {
		b := table.findAttempt(charge.Shard, charge.BlockID)
		if b == nil {
			b = &block{id: charge.BlockID, shard: charge.Shard, state: blockClosing, deadline: env.Never}
			table.addBlock(b)
		}
		b.takenUnits, b.chargeCount = b.takenUnits+lock.GetMagnitude(charge.Delta), b.chargeCount+1
	}
}

// SetDoubt tells the counter's shard when the doubt of the charge's block changes.
func (table *Table) SetDoubt(charge protocol.Charge, doubt kv.RefusalReason) {
	if b := table.getChargedBlock(charge); b.doubt != doubt {
		b.doubt = doubt
		table.sendDoubt(table.peers.GetLeader(b.shard), b)
	}
}

// sendDoubt sends an inquiry without a fence about a block that waits for recoveries.
func (table *Table) sendDoubt(to wire.Address, b *block) {
	table.SendMessage(to, append(codec.AppendUint(table.BeginMessage(protocol.KindInquiry, b.id), 0), byte(b.doubt)))
}

// RestoreUsages reports whether a decision record is that of a block of RestoreCharges, which then owns it.
func (table *Table) RestoreUsages(index protocol.RecordIndex, body []byte) bool {
	r, result := codec.NewReader(body), protocol.DecisionResult{}
	id := protocol.ReadAttemptID(&r)
	result.ReadFrom(&r)
	b := table.findAttempt(keyspace.ShardID(r.ReadBounded(len(table.shardBlocks)-1)), id)
	if b != nil {
		b.usages, b.recordIndex = protocol.MustDecodeBlockUsages(result.Outcome), index
	}
	return b != nil
}
