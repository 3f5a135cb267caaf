package commit

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Formats 2 to 4 had escrow blocks, and a log may end with open ones. A block is an attempt with one prepared addition, of
// which its coordinator has spent a part on other transactions. Its decision record has that part, and is delivered like any
// other. A block without one is presumed aborted. Only a block in which intents have charges needs this file: its result is
// known once those are recovered. See journal/escrow-blocks.md.

// chargedBlock has chargeCount charges that are not settled. It has a decision record at recordIndex unless usages is empty.
type chargedBlock struct {
	id          protocol.AttemptID
	shard       keyspace.ShardID
	chargeCount int
	usages      []lock.BlockUsage
	recordIndex protocol.RecordIndex
	// doubt is the highest of the recoveries that have a charge in the block.
	doubt kv.RefusalReason
}

func (table *recoveryTable) findBlock(id protocol.AttemptID) *chargedBlock {
	if index := slices.IndexFunc(table.blocks, func(b *chargedBlock) bool { return b.id == id }); index >= 0 {
		return table.blocks[index]
	}
	return nil
}

func (table *recoveryTable) restoreCharges(charges []protocol.Charge) {
	for _, charge := range charges {
		if table.findBlock(charge.BlockID) == nil {
			table.blocks = append(table.blocks, &chargedBlock{id: charge.BlockID, shard: charge.Shard})
		}
		table.findBlock(charge.BlockID).chargeCount++
	}
}

// restoreUsages reports whether a decision record is that of a block of restoreCharges, which then owns it.
func (table *recoveryTable) restoreUsages(index protocol.RecordIndex, body []byte) bool {
	r, result := codec.NewReader(body), protocol.DecisionResult{}
	b := table.findBlock(protocol.ReadAttemptID(&r))
	if b == nil || mutation.IsActive("recovery-delivers-reserved-block") {
		return false
	}
	result.ReadFrom(&r)
	b.usages, b.recordIndex = protocol.MustDecodeBlockUsages(result.Outcome), index
	return true
}

// settleCharges spends the charges of an attempt that the open batch commits at commitTimestamp. With 0 it returns those of
// an attempt whose abort is durable.
func (table *recoveryTable) settleCharges(attempt *recovery, commitTimestamp uint64) {
	for _, charge := range attempt.charges {
		b := table.findBlock(charge.BlockID)
		if commitTimestamp != 0 && !mutation.IsActive("recovery-spends-no-block") {
			table.logUsage(b, lock.BlockUsage{Timestamp: commitTimestamp, Count: 1, Delta: charge.Delta})
		}
		if b.chargeCount--; b.chargeCount == 0 {
			table.closeBlock(b)
		}
	}
	attempt.charges = nil
}

func (b *chargedBlock) appendResult(buffer []byte) []byte {
	result := protocol.DecisionResult{IsCommitted: true, Outcome: protocol.AppendBlockUsages(nil, b.usages)}
	for _, usage := range b.usages {
		result.Timestamp = max(result.Timestamp, usage.Timestamp)
	}
	return result.AppendTo(buffer)
}

// logUsage rewrites the decision record of b.
func (table *recoveryTable) logUsage(b *chargedBlock, usage lock.BlockUsage) {
	b.usages = append(b.usages, usage)
	if record := codec.AppendUint(b.appendResult(b.id.AppendTo(nil)), uint64(b.shard)); len(b.usages) == 1 {
		b.recordIndex = table.log.AddRecord(protocol.RecordDecision, record)
	} else {
		table.log.ReplaceRecord(protocol.RecordDecision, b.recordIndex, record)
	}
}

// closeBlock tells the counter's shard the usages once the open batch is applied.
func (table *recoveryTable) closeBlock(b *chargedBlock) {
	table.blocks = slices.DeleteFunc(table.blocks, func(other *chargedBlock) bool { return other == b })
	if len(b.usages) == 0 {
		table.SendMessage(table.peers.GetLeader(b.shard), table.BeginMessage(protocol.KindAbort, b.id))
		return
	}
	group := table.decisions.getOpenGroup()
	table.decisions.queueResult(group, b.shard, b.id, b.appendResult(nil))
	group.recordIndexes = append(group.recordIndexes, b.recordIndex)
}

// updateBlockDoubts gives each block the highest doubt of the recoveries that have a charge in it.
func (table *recoveryTable) updateBlockDoubts() {
	doubts := map[protocol.AttemptID]kv.RefusalReason{}
	for _, attempt := range table.recoveries {
		for _, charge := range attempt.charges {
			doubts[charge.BlockID] = max(doubts[charge.BlockID], attempt.doubt)
		}
	}
	for _, b := range table.blocks {
		if b.doubt != doubts[b.id] {
			b.doubt = doubts[b.id]
			table.sendBlockDoubt(table.peers.GetLeader(b.shard), b)
		}
	}
}

// sendBlockDoubt sends an inquiry without a fence.
func (table *recoveryTable) sendBlockDoubt(to wire.Address, b *chargedBlock) {
	table.SendMessage(to, append(codec.AppendUint(table.BeginMessage(protocol.KindInquiry, b.id), 0), byte(b.doubt)))
}
