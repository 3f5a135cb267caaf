package txn

import (
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// blockTable has this coordinator's escrow blocks: units of other shards' hot counters, which
// transactions spend without a vote. See journal/escrow-blocks.md.
//
// A block is an attempt with one prepared addition, so the counter's shard treats it like any undecided
// writer. Its decision record says how much is spent. Each transaction that spends rewrites that record
// in the batch of its own decision. Closing the block delivers the record, as the next leader does too.
// An unspent block has no record, and is presumed aborted.
//
// An attempt reserves its units in place of a prepare, and its intent names them. So a block closes only
// after those attempts have ended, under this leader or in the recovery of a later one. A recall wounds
// them, as it would if they had prepared, so a block is in no lasting deadlock.
type blockTable struct {
	coordinator *coordinator
	policy      blockPolicy
	// shardBlocks has the blocks from each shard, and count is their total.
	shardBlocks  [][]*block
	count        int
	usageScratch []byte
}

func newBlockTable(c *coordinator) blockTable {
	return blockTable{coordinator: c, policy: newBlockPolicy(&c.options, c.shards.ShardCount), shardBlocks: make([][]*block, c.shards.ShardCount)}
}

type blockState uint8

const (
	// blockRequested has no vote yet.
	blockRequested blockState = iota
	blockOpen
	// blockRenewing has a requested successor.
	blockRenewing
	// blockClosing accepts no charge, and waits for those that it has.
	blockClosing
	blockClosed
)

type block struct {
	key        string
	isDecrease bool
	state      blockState
	shard      keyspace.ShardID
	// units and takenUnits, which are spent or reserved, are magnitudes. Invariant, except in a
	// block of an earlier term: takenUnits <= units.
	units, takenUnits uint64
	// additionCount counts all charges, and chargeCount those that are not settled.
	additionCount, chargeCount int
	id                         attemptID
	// usages has one element for each interval of wire.BarrierAlignment timestamps, so that no
	// barrier divides one. The block has a decision record at recordIndex unless usages is empty.
	usages      []lock.BlockUsage
	recordIndex recordIndex
	// deadline ends the state.
	grantTime, deadline time.Duration
	predecessor         *block
	// doubt is the highest of the recoveries that have a charge in the block.
	doubt kv.RefusalReason
}

// findBlock returns a block for the addition, in a state from first to blockRenewing, or nil.
func (table *blockTable) findBlock(shard keyspace.ShardID, addition *kv.Operation, first blockState) *block {
	for _, b := range table.shardBlocks[shard] {
		if b.key == addition.Key && b.isDecrease == (addition.Number < 0) && first <= b.state && b.state <= blockRenewing {
			return b
		}
	}
	return nil
}

func (table *blockTable) findAttempt(shard keyspace.ShardID, id attemptID) *block {
	if index := slices.IndexFunc(table.shardBlocks[shard], func(b *block) bool { return b.id == id }); index >= 0 {
		return table.shardBlocks[shard][index]
	}
	return nil
}

func (table *blockTable) addBlock(b *block) {
	table.shardBlocks[b.shard], table.count = append(table.shardBlocks[b.shard], b), table.count+1
}

// appendResult appends the decisionResult of a block that has usages.
func (table *blockTable) appendResult(buffer []byte, b *block) []byte {
	table.usageScratch = appendBlockUsages(table.usageScratch[:0], b.usages)
	result := decisionResult{isCommitted: true, outcome: table.usageScratch}
	for _, usage := range b.usages {
		result.timestamp = max(result.timestamp, usage.Timestamp)
	}
	return result.appendTo(buffer)
}

// handleOffer requests a block for each addition of the attempt on shard.
func (table *blockTable) handleOffer(shard keyspace.ShardID, id attemptID) {
	t := table.coordinator.findTransaction(id)
	if t == nil {
		return
	}
	for index := range t.operations {
		addition := &t.operations[index]
		if t.keyShards[index] == shard && !addition.IsReversal() && len(table.shardBlocks[shard]) < maxBlockCount && table.findBlock(shard, addition, blockRequested) == nil {
			units := min(lock.GetMagnitude(addition.Number), maxBlockUnits) * table.policy.initialAdditionCount
			table.requestBlock(&block{key: strings.Clone(addition.Key), isDecrease: addition.Number < 0, shard: shard}, units)
		}
	}
}

// requestBlock sends the prepare of a new block, once. Every waiter wounds it.
func (table *blockTable) requestBlock(b *block, units uint64) {
	c := table.coordinator
	c.lastSequence++
	b.id, b.units = newAttemptID(c.shard, c.term, c.lastSequence), min(max(units, 1), maxBlockUnits)
	b.deadline = c.now + resendInterval + c.peers.getAllowance(c.peers.getPeer(b.shard))
	table.addBlock(b)
	addition := kv.Add(b.key, int64(b.units))
	if b.isDecrease {
		addition.Number = -addition.Number
	}
	message := format.AppendOwner(c.beginPrepare(b.id, b.deadline), youngestOwner)
	message = append(appendStep(codec.AppendFlags(message), 0, &addition), elementBlock)
	c.sendMessage(c.peers.getPeer(b.shard).leader, message)
}

// handleVote reports whether id is that of a block.
func (table *blockTable) handleVote(shard keyspace.ShardID, id attemptID, v *vote) bool {
	c, b := table.coordinator, table.findAttempt(shard, id)
	switch {
	case b == nil || b.state != blockRequested || !v.kind.isFinal():
	case v.kind == votePrepared:
		c.log.advanceClock(v.timestamp)
		b.state, b.grantTime, b.deadline = blockOpen, c.now, c.now+blockLifetime
		if b.predecessor != nil {
			table.closeBlock(b.predecessor)
			b.predecessor = nil
		}
	default:
		table.closeBlock(b)
	}
	return b != nil
}

// renewBlock requests the successor of an open block, or closes it.
func (table *blockTable) renewBlock(b *block) {
	age := min(max(table.coordinator.now-b.grantTime, time.Millisecond), blockLifetime)
	// This assumes that all coordinators have the same rate.
	if rate := float32(b.additionCount) * float32(len(table.shardBlocks)) / float32(age.Seconds()); rate <= table.policy.minRate/2 {
		table.closeBlock(b)
		return
	}
	b.state, b.deadline = blockRenewing, never
	successor := &block{key: b.key, isDecrease: b.isDecrease, shard: b.shard, predecessor: b}
	period := max(blockLifetime, table.coordinator.peers.voteDelay)
	table.requestBlock(successor, b.takenUnits*uint64(blockSizeFactor*period/max(age, blockLifetime/maxBlockGrowth)))
}

// closeBlock ends a block in any state, once it has no charges. The counter's shard learns its usages when
// the batch that is open then is applied.
func (table *blockTable) closeBlock(b *block) {
	if b.state == blockClosed {
		return
	}
	if b.chargeCount > 0 {
		b.state, b.deadline = blockClosing, never
		return
	}
	c := table.coordinator
	b.state, table.count = blockClosed, table.count-1
	table.shardBlocks[b.shard] = slices.DeleteFunc(table.shardBlocks[b.shard], func(other *block) bool { return other == b })
	if b.predecessor != nil && b.predecessor.state == blockRenewing {
		b.predecessor.deadline = c.now
	}
	if len(b.usages) == 0 {
		c.sendMessage(c.peers.getPeer(b.shard).leader, c.beginMessage(kindAbort, b.id))
		return
	}
	group := c.decisions.getOpenGroup()
	c.scratch = table.appendResult(c.scratch[:0], b)
	c.decisions.queueResult(group, b.shard, b.id, c.scratch)
	group.recordIndexes = append(group.recordIndexes, b.recordIndex)
}

// handleQuery reports whether id is that of a block which is not closed, and closes it for a wound.
func (table *blockTable) handleQuery(from wire.Address, id attemptID, isWound bool) bool {
	b := table.findAttempt(from.GetShard(), id)
	switch {
	case b == nil:
	case id.getTerm() < table.coordinator.term:
		table.coordinator.recoveries.sendDoubt(from, b)
	case isWound:
		if table.closeBlock(b); b.state == blockClosing {
			table.woundChargers(b)
		}
	}
	return b != nil
}

// sweepBlocks renews or closes the blocks that have reached their deadline.
func (table *blockTable) sweepBlocks() {
	for shard := 0; table.count > 0 && shard < len(table.shardBlocks); shard++ {
		for _, b := range slices.Backward(table.shardBlocks[shard]) {
			switch {
			case table.coordinator.now < b.deadline:
			case b.state == blockOpen:
				table.renewBlock(b)
			default:
				table.closeBlock(b)
			}
		}
	}
}
