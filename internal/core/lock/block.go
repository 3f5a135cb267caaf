package lock

// A block is a prepared delta of which its coordinator has spent a part on other transactions. Only the logs of formats 2 to 4
// have any. To every other request it is an ordinary holder. See journal/escrow-blocks.md.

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
