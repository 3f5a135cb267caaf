// Package escrow lets coordinators spend the units of other shards' hot counters without a vote for each transaction.
package escrow

import (
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/commit"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Table has this coordinator's escrow blocks: units of other shards' hot counters, which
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
type Table struct {
	*env.Environment
	peers   *peer.Table
	log     *batchlog.Log
	manager *commit.Manager
	policy  blockPolicy
	// shardBlocks has the blocks from each shard, and count is their total.
	shardBlocks  [][]*block
	count        int
	usageScratch []byte
}

// NewTable returns a table without blocks, and sets the backoff of locks after a recall.
func NewTable(e *env.Environment, peers *peer.Table, locks *lock.Table, log *batchlog.Log, manager *commit.Manager) *Table {
	policy := newBlockPolicy(&e.Options, e.Shards.ShardCount)
	locks.SetBlockBackoff(policy.backoffCount)
	return &Table{Environment: e, peers: peers, log: log, manager: manager, policy: policy, shardBlocks: make([][]*block, e.Shards.ShardCount)}
}

// HasBlocks reports whether a block is not closed, so that SweepBlocks must be called periodically.
func (table *Table) HasBlocks() bool { return table.count > 0 }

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
	id                         protocol.AttemptID
	// usages has one element for each interval of wire.BarrierAlignment timestamps, so that no
	// barrier divides one. The block has a decision record at recordIndex unless usages is empty.
	usages      []lock.BlockUsage
	recordIndex protocol.RecordIndex
	// deadline ends the state.
	grantTime, deadline time.Duration
	predecessor         *block
	// doubt is the highest of the recoveries that have a charge in the block.
	doubt kv.RefusalReason
}

// findBlock returns a block for the addition, in a state from first to blockRenewing, or nil.
func (table *Table) findBlock(shard keyspace.ShardID, addition *kv.Operation, first blockState) *block {
	for _, b := range table.shardBlocks[shard] {
		hasDirection := b.isDecrease == (addition.Number < 0) || mutation.IsActive("block-serves-both-directions")
		if b.key == addition.Key && hasDirection && first <= b.state && b.state <= blockRenewing {
			return b
		}
	}
	return nil
}

func (table *Table) findAttempt(shard keyspace.ShardID, id protocol.AttemptID) *block {
	if index := slices.IndexFunc(table.shardBlocks[shard], func(b *block) bool { return b.id == id }); index >= 0 {
		return table.shardBlocks[shard][index]
	}
	return nil
}

func (table *Table) addBlock(b *block) {
	table.shardBlocks[b.shard], table.count = append(table.shardBlocks[b.shard], b), table.count+1
}

// appendResult appends the protocol.DecisionResult of a block that has usages.
func (table *Table) appendResult(buffer []byte, b *block) []byte {
	table.usageScratch = protocol.AppendBlockUsages(table.usageScratch[:0], b.usages)
	result := protocol.DecisionResult{IsCommitted: true, Outcome: table.usageScratch}
	for _, usage := range b.usages {
		result.Timestamp = max(result.Timestamp, usage.Timestamp)
	}
	return result.AppendTo(buffer)
}

// HandleOffer requests a block for each addition on shard.
func (table *Table) HandleOffer(shard keyspace.ShardID, operations []kv.Operation, keyShards []keyspace.ShardID) {
	for index := range operations {
		addition := &operations[index]
		if keyShards[index] == shard && !addition.IsReversal() && len(table.shardBlocks[shard]) < maxBlockCount && table.findBlock(shard, addition, blockRequested) == nil {
			units := min(lock.GetMagnitude(addition.Number), maxBlockUnits) * table.policy.initialAdditionCount
			table.requestBlock(&block{key: strings.Clone(addition.Key), isDecrease: addition.Number < 0, shard: shard}, units)
		}
	}
}

// requestBlock sends the prepare of a new block, once. Every waiter wounds it.
func (table *Table) requestBlock(b *block, units uint64) {
	b.units, b.deadline = min(max(units, 1), maxBlockUnits), table.Now+table.peers.GetResendTimeout(b.shard)
	id, message := table.manager.BeginBlockPrepare(b.deadline)
	b.id = id
	table.addBlock(b)
	addition := kv.Add(b.key, int64(b.units))
	if b.isDecrease {
		addition.Number = -addition.Number
	}
	message = protocol.BranchHeader{Owner: protocol.YoungestOwner}.AppendTo(message)
	message = append(protocol.AppendStep(message, 0, &addition), protocol.ElementBlock)
	table.SendMessage(table.peers.GetLeader(b.shard), message)
}

// HandleVote reports whether id is that of a block.
func (table *Table) HandleVote(shard keyspace.ShardID, id protocol.AttemptID, kind protocol.VoteKind, timestamp uint64) bool {
	b := table.findAttempt(shard, id)
	switch {
	case b == nil || b.state != blockRequested || !kind.IsFinal():
	case kind == protocol.VotePrepared:
		if !mutation.IsActive("block-vote-does-not-advance-clock") {
			table.log.AdvanceClock(timestamp)
		}
		b.state, b.grantTime, b.deadline = blockOpen, table.Now, table.Now+blockLifetime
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
func (table *Table) renewBlock(b *block) {
	age := min(max(table.Now-b.grantTime, time.Millisecond), blockLifetime)
	// This assumes that all coordinators have the same rate.
	if rate := float32(b.additionCount) * float32(len(table.shardBlocks)) / float32(age.Seconds()); rate <= table.policy.minRate/2 {
		table.closeBlock(b)
		return
	}
	b.state, b.deadline = blockRenewing, env.Never
	successor := &block{key: b.key, isDecrease: b.isDecrease, shard: b.shard, predecessor: b}
	period := max(blockLifetime, table.peers.GetVoteDelay())
	table.requestBlock(successor, b.takenUnits*uint64(blockSizeFactor*period/max(age, blockLifetime/maxBlockGrowth)))
}

// closeBlock ends a block in any state, once it has no charges. The counter's shard learns its usages when
// the batch that is open then is applied.
func (table *Table) closeBlock(b *block) {
	if b.state == blockClosed {
		return
	}
	if b.chargeCount > 0 && !mutation.IsActive("block-closes-with-reservations") {
		b.state, b.deadline = blockClosing, env.Never
		return
	}
	b.state, table.count = blockClosed, table.count-1
	table.shardBlocks[b.shard] = slices.DeleteFunc(table.shardBlocks[b.shard], func(other *block) bool { return other == b })
	if b.predecessor != nil && b.predecessor.state == blockRenewing {
		b.predecessor.deadline = table.Now
	}
	if len(b.usages) == 0 {
		table.SendMessage(table.peers.GetLeader(b.shard), table.BeginMessage(protocol.KindAbort, b.id))
		return
	}
	table.Scratch = table.appendResult(table.Scratch[:0], b)
	table.manager.DeliverBlockResult(b.shard, b.id, table.Scratch, b.recordIndex)
}

// HandleQuery reports whether id is that of a block which is not closed, and closes it for a wound.
func (table *Table) HandleQuery(from wire.Address, id protocol.AttemptID, isWound bool) bool {
	b := table.findAttempt(from.GetShard(), id)
	switch {
	case b == nil:
	case id.GetTerm() < table.Term:
		table.sendDoubt(from, b)
	case isWound:
		if table.closeBlock(b); b.state == blockClosing && !mutation.IsActive("recall-wounds-no-reservation") {
			table.manager.WoundChargers(b.id)
		}
	}
	return b != nil
}

// SweepBlocks renews or closes the blocks that have reached their deadline.
func (table *Table) SweepBlocks() {
	for shard := 0; table.count > 0 && shard < len(table.shardBlocks); shard++ {
		for _, b := range slices.Backward(table.shardBlocks[shard]) {
			switch {
			case table.Now < b.deadline:
			case b.state == blockOpen:
				table.renewBlock(b)
			default:
				table.closeBlock(b)
			}
		}
	}
}
