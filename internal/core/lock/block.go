package lock

import "github.com/puckett-rail/puckett/kv"

// A block is a prepared delta that its coordinator spends on many transactions. To every other request
// it is an ordinary holder. See journal/escrow-blocks.md.

// BlockUsage is Count additions with the sum Delta, of which the last committed at Timestamp.
type BlockUsage struct {
	Timestamp, Count uint64
	Delta            int64
}

// GetMagnitude returns the absolute value of delta.
func GetMagnitude(delta int64) uint64 {
	if delta < 0 {
		return -uint64(delta)
	}
	return uint64(delta)
}

// SetBlockBackoff sets the number of additions that a key must receive, after any other kind of
// request, before it allows blocks again.
func (t *Table) SetBlockBackoff(additionCount int32) { t.blockBackoff = additionCount }

// SuspendBlocks starts the backoff on the key of a block.
func (t *Table) SuspendBlocks(block *Request) { block.claims[0].entry.blockBackoff = t.blockBackoff }

// AllowsBlocks reports whether a loaded request only adds to counters that are not in a backoff, have at least
// minHolderCount holders and minRate writes a second, and stay within their bounds after headroomFactor such requests.
func (r *Request) AllowsBlocks(minHolderCount int, minRate float32, headroomFactor uint64) bool {
	for index := range r.claims {
		c := &r.claims[index]
		entry := c.entry
		if len(entry.holders) < minHolderCount || entry.writeRate < minRate || c.mode != ModeDelta || c.isMixed || entry.blockBackoff > 0 || entry.row.Kind != kv.RowCounter {
			return false
		}
		if entry.getHeadroom(c.isDecrease)/headroomFactor < GetMagnitude(c.delta) {
			return false
		}
	}
	return true
}

// CommitBlock is CommitWrites for a block. It applies usages, and frees the remaining units.
func (t *Table) CommitBlock(block *Request, usages []BlockUsage, beforeWrite func(Write, uint64)) {
	c := &block.claims[0]
	c.entry.lastWriterID = block.id
	for index := range usages {
		write := Write{claim: c, usage: &usages[index], gap: &t.gap}
		c.entry.writeRate += float32(write.usage.Count)
		beforeWrite(write, write.usage.Timestamp)
		write.ApplyTo(t.GetRow(c.entry), write.usage.Timestamp)
	}
	t.releaseLocks(block, true)
}
