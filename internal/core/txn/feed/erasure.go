package feed

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// EraseEntries removes the acknowledged entries that a trim leaves, because they share a segment with an
// unacknowledged entry or follow it in the log. They end with the first chunk that resolves their timestamps.
func (f *Log) EraseEntries() {
	if sequence, _ := f.store.findPosition(getLowestAcknowledged(f.feeds)); !f.isErasing {
		f.erasePage(sequence)
	}
}

// erasePage may complete after a step-down. Its records then go to a batch that is never proposed.
func (f *Log) erasePage(sequence uint64) {
	f.isErasing, sequence = true, max(sequence, f.store.firstSequence)
	f.store.readChunks(sequence, getPageBytes(&f.Options), f.rows, func(chunks [][]byte, hasMore bool) {
		f.isErasing = false
		feeds := f.feeds
		if mutation.IsActive("feed-erasure-ignores-other-feeds") {
			feeds = feeds[:min(len(feeds), 1)]
		}
		for index, chunk := range chunks {
			entries, resolved := appendNeededEntries(nil, chunk, feeds)
			if remainder := append(codec.AppendUint(nil, resolved), entries...); len(remainder) < len(chunk) {
				f.log.AddStateRecord(codec.AppendBytes(codec.AppendUint([]byte{byte(protocol.RecordFeedRewrite)}, sequence+uint64(index)), remainder))
				f.log.SealIfFull()
			}
			if resolved > getLowestAcknowledged(f.feeds) {
				return
			}
		}
		if hasMore {
			f.erasePage(sequence + uint64(len(chunks)))
		}
	})
}
