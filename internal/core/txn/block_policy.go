package txn

import "time"

const (
	// blockLifetime is the age at which a block is replaced or retired.
	blockLifetime = 200 * time.Millisecond
	// A successor has blockSizeFactor times the units that its predecessor's rate needs in one lifetime,
	// and at most maxBlockGrowth times that many if the predecessor was half spent early.
	blockSizeFactor, maxBlockGrowth = 4, 4
	// maxBlockUnits keeps every sum and product of units far from an overflow.
	maxBlockUnits = 1 << 48
	// maxBlockCount limits the blocks that a coordinator has from one shard, and so the cost of a lookup.
	maxBlockCount = 32
	// maxUsageCount limits the size of a block's decision record.
	maxUsageCount = 32
)

// blockPolicy says when escrow blocks are used. It affects only speed. See journal/escrow-blocks.md.
type blockPolicy struct {
	// Under light load a block costs its transactions their one-round commit, so the thresholds are higher.
	heavyLoad, lightLoad blockThresholds
	// backoffCount is the argument of lock.Table.SetBlockBackoff. It amortizes the cost of a recall.
	backoffCount int32
	// headroomFactor is the number of blocks of the requested size that must fit before the counter's bound.
	headroomFactor uint64
	// initialAdditionCount is the size of a first block, in additions like the one that caused the offer.
	initialAdditionCount uint64
}

// blockThresholds say how hot a counter must be.
type blockThresholds struct {
	// minHolderCount is the number of undecided additions from which the counter's shard offers blocks.
	// Every shard then usually has one, so blocks leave few more rows in doubt during a partition.
	minHolderCount int
	// minAdditionCount is the number of additions in a lifetime from which a block gets a successor.
	minAdditionCount uint64
}

func newBlockPolicy(options *Options, shardCount int) blockPolicy {
	if count := options.BlockHolderCount; count > 0 {
		thresholds := blockThresholds{minHolderCount: count, minAdditionCount: 1}
		return blockPolicy{heavyLoad: thresholds, lightLoad: thresholds, backoffCount: int32(count - 1), headroomFactor: 1, initialAdditionCount: 4}
	}
	return blockPolicy{
		heavyLoad: blockThresholds{minHolderCount: max(2*shardCount, 64), minAdditionCount: 8},
		// 6,000 additions in a lifetime are 30,000 a second, about a quarter of what one leader can take.
		lightLoad:    blockThresholds{minHolderCount: max(2*shardCount, 1024), minAdditionCount: uint64(max(6000/shardCount, 8))},
		backoffCount: 1 << 15, headroomFactor: 4 * uint64(shardCount), initialAdditionCount: 128,
	}
}

func (table *blockTable) getThresholds() blockThresholds {
	if c := table.coordinator; c.isLightLoad() && c.options.CommitRounds != 2 {
		return table.policy.lightLoad
	}
	return table.policy.heavyLoad
}
