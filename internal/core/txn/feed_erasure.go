package txn

import "github.com/puckett-rail/puckett/internal/base/codec"

// eraseEntries removes the acknowledged entries that a trim leaves, because they share a segment with an
// unacknowledged entry or follow it in the log. They end with the first block that resolves their timestamps.
func (f *feedLog) eraseEntries() {
	if sequence, _ := f.store.findPosition(getLowestAcknowledged(f.feeds)); !f.isErasing {
		f.erasePage(sequence)
	}
}

// erasePage may complete after a step-down. Its records then go to a batch that is never proposed.
func (f *feedLog) erasePage(sequence uint64) {
	f.isErasing, sequence = true, max(sequence, f.store.firstSequence)
	f.store.readBlocks(sequence, f.log.options.getFeedPageBytes(), f.coordinator.loader.rows, func(blocks [][]byte, hasMore bool) {
		f.isErasing = false
		for index, block := range blocks {
			entries, resolved := appendNeededEntries(nil, block, f.feeds)
			if remainder := append(codec.AppendUint(nil, resolved), entries...); len(remainder) < len(block) {
				f.log.addStateRecord(codec.AppendBytes(codec.AppendUint([]byte{byte(recordFeedRewrite)}, sequence+uint64(index)), remainder))
				f.log.sealIfFull()
			}
			if resolved > getLowestAcknowledged(f.feeds) {
				return
			}
		}
		if hasMore {
			f.erasePage(sequence + uint64(len(blocks)))
		}
	})
}
