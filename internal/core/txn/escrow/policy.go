package escrow

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
)

const (
	// blockLifetime is the age at which a block is replaced or closed.
	blockLifetime = 200 * time.Millisecond
	// A successor has blockSizeFactor times the units that its predecessor's rate needs in one lifetime, or in one
	// vote delay if that is longer. That rate counts as at most maxBlockGrowth times its spent units in a lifetime.
	blockSizeFactor, maxBlockGrowth = 4, 4
	// maxBlockUnits keeps every sum and product of units far from an overflow.
	maxBlockUnits = 1 << 48
	// maxBlockCount limits the blocks that a coordinator has from one shard, and so the cost of a lookup.
	maxBlockCount = 32
	// A block with maxUsageCount usages accepts no charge, which limits the size of its decision record.
	maxUsageCount = 32
)

// blockPolicy says when escrow blocks are used. It affects only speed. See journal/escrow-blocks.md.
type blockPolicy struct {
	// minHolderCount is the number of undecided additions from which a counter's shard offers blocks.
	// Every shard then usually has one, so blocks leave few more rows in doubt during a partition.
	minHolderCount int
	// minRate is the additions a second that an offer needs too. Blocks get successors down to half of it.
	minRate float32
	// backoffCount is the argument of lock.Table.SetBlockBackoff. It amortizes the cost of a recall.
	backoffCount int32
	// headroomFactor is the number of blocks of the requested size that must fit before the counter's bound.
	headroomFactor uint64
	// initialAdditionCount is the size of a first block, in additions like the one that caused the offer.
	initialAdditionCount uint64
}

func newBlockPolicy(options *env.Options, shardCount int) blockPolicy {
	if count := options.BlockHolderCount; count > 0 {
		return blockPolicy{minHolderCount: count, backoffCount: int32(count - 1), headroomFactor: 1, initialAdditionCount: 4}
	}
	return blockPolicy{
		// At minRate a block serves 16 additions.
		minHolderCount: max(2*shardCount, 64), minRate: 80 * float32(shardCount),
		backoffCount: 1 << 15, headroomFactor: 4 * uint64(shardCount), initialAdditionCount: 128,
	}
}

// AllowsOffer needs twice the headroom of a grant, so that few requests for a first block are refused.
func (table *Table) AllowsOffer(request *lock.Request) bool {
	policy := &table.policy
	headroomFactor := 2 * policy.initialAdditionCount * policy.headroomFactor
	return request.AllowsBlocks(policy.minHolderCount, policy.minRate, headroomFactor) && request.Purpose != lock.PurposeBlock && table.Options.AllowsEscrowBlocks
}

// AllowsGrant implements commit.EscrowPolicy.
func (table *Table) AllowsGrant(request *lock.Request) bool {
	return table.Options.AllowsEscrowBlocks && request.AllowsBlocks(0, 0, table.policy.headroomFactor)
}
