package txn

import (
	"math"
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
// A transaction spends only at its decision, and prepares late if the block is gone by then. So a block
// can be closed at any moment, and is in no deadlock.
type blockTable struct {
	coordinator *coordinator
	policy      blockPolicy
	// shardBlocks has the blocks from each shard, and count is their total.
	shardBlocks [][]*block
	count       int
	// charges is the result of findCharges.
	charges      []blockCharge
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
	// blockRetiring serves only the attempts that have already omitted their prepare.
	blockRetiring
	blockClosed
)

type block struct {
	key        string
	isDecrease bool
	state      blockState
	shard      keyspace.ShardID
	// units and spentUnits are magnitudes. Invariant: spentUnits <= units.
	units, spentUnits uint64
	additionCount     uint64
	id                attemptID
	// usages has one element for each interval of wire.SnapshotAlignment timestamps, so that no cut or
	// snapshot divides one. The block has a decision record at recordIndex unless usages is empty.
	usages      []lock.BlockUsage
	recordIndex recordIndex
	// deadline ends the state.
	grantTime, deadline time.Duration
	predecessor         *block
}

// blockCharge is an addition and the block that has units for it.
type blockCharge struct {
	block *block
	delta int64
}

// findBlock returns a block for the addition, in a state from first to last, or nil.
func (table *blockTable) findBlock(shard keyspace.ShardID, addition *kv.Operation, first, last blockState) *block {
	for _, b := range table.shardBlocks[shard] {
		if b.key == addition.Key && b.isDecrease == (addition.Number < 0) && first <= b.state && b.state <= last {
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

// findCharges appends to charges and returns true if all that t needs of shard is additions to distinct
// keys, which fit in granted blocks up to lastState.
func (table *blockTable) findCharges(t *transaction, shard keyspace.ShardID, lastState blockState) bool {
	if shard == t.outcomeShard || t.hasReadsOn(shard) {
		return false
	}
	start := len(table.charges)
	for index := range t.operations {
		operation := &t.operations[index]
		if t.keyShards[index] != shard {
			continue
		}
		b := table.findBlock(shard, operation, blockOpen, lastState)
		if b == nil || operation.Kind != kv.OperationAdd || !b.hasUnits(operation.Number) ||
			slices.ContainsFunc(table.charges[start:], func(other blockCharge) bool { return other.block.key == b.key }) {
			return false
		}
		table.charges = append(table.charges, blockCharge{b, operation.Number})
	}
	return true
}

func (b *block) hasUnits(delta int64) bool {
	return lock.GetMagnitude(delta) <= b.units-b.spentUnits && len(b.usages) < maxUsageCount
}

// omitPrepare reports whether blocks can probably replace the vote of p, which then stays idle.
func (t *transaction) omitPrepare(p *voter) bool {
	table := &t.coordinator.blocks
	if table.count == 0 || len(table.shardBlocks[p.shard]) == 0 {
		return false
	}
	table.charges = table.charges[:0]
	isOmitted := table.findCharges(t, p.shard, blockRenewing)
	t.usesBlocks = t.usesBlocks || isOmitted
	return isOmitted
}

// canOmitPrepare reports whether omitPrepare is true for any voter. The attempt then needs two rounds,
// because only its decision spends the blocks.
func (t *transaction) canOmitPrepare() bool {
	return slices.ContainsFunc(t.voters, func(p voter) bool { return t.omitPrepare(&p) })
}

// confirmBlocks reports whether an attempt with all its votes can be decided. If it will commit, it leaves
// the argument of spendCharges in the table. Otherwise it sends the omitted prepares that blocks no longer replace.
func (t *transaction) confirmBlocks() bool {
	if !t.usesBlocks || t.failure.Reason != kv.FailureNone {
		return true
	}
	table := &t.coordinator.blocks
	table.charges = table.charges[:0]
	for index := range t.voters {
		if p := &t.voters[index]; p.state == voterIdle && !table.findCharges(t, p.shard, blockRetiring) {
			t.coordinator.counters.LatePrepares++
			t.setState(p, voterAsked)
			t.sendPrepare(p)
		}
	}
	return t.pendingVoteCount == 0
}

// spendCharges logs the additions of the transaction that has just passed confirmBlocks, and commits at timestamp.
func (table *blockTable) spendCharges(timestamp uint64) {
	c := table.coordinator
	for _, charge := range table.charges {
		b, isFirst := charge.block, len(charge.block.usages) == 0
		if isFirst || b.usages[len(b.usages)-1].Timestamp/wire.SnapshotAlignment != timestamp/wire.SnapshotAlignment {
			b.usages = append(b.usages, lock.BlockUsage{})
		}
		usage := &b.usages[len(b.usages)-1]
		usage.Timestamp, usage.Count, usage.Delta = timestamp, usage.Count+1, usage.Delta+charge.delta
		b.spentUnits, b.additionCount = b.spentUnits+lock.GetMagnitude(charge.delta), b.additionCount+1
		c.counters.BlockAdditions++
		if c.scratch = codec.AppendUint(table.appendResult(b.id.appendTo(c.scratch[:0]), b), uint64(b.shard)); isFirst {
			b.recordIndex = c.log.addRecord(recordDecision, c.scratch)
		} else {
			c.log.replaceRecord(recordDecision, b.recordIndex, c.scratch)
		}
		if b.state == blockOpen && 2*b.spentUnits >= b.units {
			table.renewBlock(b)
		}
	}
}

// appendResult appends the decisionResult of a block that has usages.
func (table *blockTable) appendResult(buffer []byte, b *block) []byte {
	table.usageScratch = appendBlockUsages(table.usageScratch[:0], b.usages)
	result := decisionResult{timestamp: b.usages[len(b.usages)-1].Timestamp, isCommitted: true, outcome: table.usageScratch}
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
		if t.keyShards[index] == shard && len(table.shardBlocks[shard]) < maxBlockCount && table.findBlock(shard, addition, blockRequested, blockRenewing) == nil {
			units := min(lock.GetMagnitude(addition.Number), maxBlockUnits) * table.policy.initialAdditionCount
			table.requestBlock(&block{key: strings.Clone(addition.Key), isDecrease: addition.Number < 0, shard: shard}, units)
		}
	}
}

// requestBlock sends the prepare of a new block, once. Its owner is younger than any client's, so every waiter wounds it.
func (table *blockTable) requestBlock(b *block, units uint64) {
	c := table.coordinator
	c.lastSequence++
	b.id, b.units = newAttemptID(c.shard, c.term, c.lastSequence), min(max(units, 1), maxBlockUnits)
	b.deadline = c.now + resendInterval + c.peers.getAllowance(c.peers.getPeer(b.shard))
	table.shardBlocks[b.shard], table.count = append(table.shardBlocks[b.shard], b), table.count+1
	addition := kv.Add(b.key, int64(b.units))
	if b.isDecrease {
		addition.Number = -addition.Number
	}
	message := format.AppendOwner(c.beginPrepare(b.id, b.deadline), lock.Owner{Priority: math.MaxInt64})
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

// renewBlock requests the successor of an open block, or retires it.
func (table *blockTable) renewBlock(b *block) {
	age := min(max(table.coordinator.now-b.grantTime, time.Millisecond), blockLifetime)
	// This assumes that all coordinators have the same rate.
	if rate := float32(b.additionCount) * float32(len(table.shardBlocks)) / float32(age.Seconds()); rate <= table.getMinRate()/2 {
		table.retireBlock(b)
		return
	}
	b.state, b.deadline = blockRenewing, never
	successor := &block{key: b.key, isDecrease: b.isDecrease, shard: b.shard, predecessor: b}
	period := max(blockLifetime, table.coordinator.peers.voteDelay)
	table.requestBlock(successor, b.spentUnits*uint64(blockSizeFactor*period/max(age, blockLifetime/maxBlockGrowth)))
}

func (table *blockTable) retireBlock(b *block) {
	c := table.coordinator
	b.state, b.deadline = blockRetiring, c.now+min(2*c.peers.voteDelay, blockLifetime)
}

// closeBlock ends a block in any state. The counter's shard learns its usages once the open batch is applied.
func (table *blockTable) closeBlock(b *block) {
	if b.state == blockClosed {
		return
	}
	c := table.coordinator
	b.state, table.count = blockClosed, table.count-1
	table.shardBlocks[b.shard] = slices.DeleteFunc(table.shardBlocks[b.shard], func(other *block) bool { return other == b })
	if b.predecessor != nil && b.predecessor.state == blockRenewing {
		table.retireBlock(b.predecessor)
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
func (table *blockTable) handleQuery(shard keyspace.ShardID, id attemptID, isWound bool) bool {
	b := table.findAttempt(shard, id)
	if b != nil && isWound {
		table.closeBlock(b)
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
