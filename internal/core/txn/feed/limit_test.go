package feed

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/kv"
)

const testValueBytes = 1000

func newTestEntry(timestamp uint64) format.FeedEntry {
	put := kv.Put("key", make([]byte, testValueBytes))
	return format.FeedEntry{Timestamp: timestamp, IsCommitted: true, TransactionID: "id", Operations: format.AppendOperation(nil, &put)}
}

func newTestFeed(maxBytes int64, acknowledged uint64) format.Feed {
	return format.Feed{Feed: kv.Feed{MaxBytes: maxBytes}, Acknowledged: format.FeedCheckpoint{Timestamp: acknowledged}}
}

// discardedRows accepts the chunks that are no longer recent.
type discardedRows struct{ rowstore.Rows }

func (discardedRows) Put(string, []byte) {}

func TestAcknowledgedEntriesOfASegmentDoNotExpireAFeed(t *testing.T) {
	const chunkCount, segmentChunkCount, recentChunkCount = 100, 10, 35
	var store Store
	var chunkBytes int
	for timestamp := uint64(1); timestamp <= chunkCount; timestamp++ {
		entry := newTestEntry(timestamp)
		chunk := format.AppendFeedEntry(codec.AppendUint(nil, timestamp), &entry)
		chunkBytes = len(chunk)
		r := codec.NewReader(codec.AppendBytes(codec.AppendUint(codec.AppendFlags(nil, timestamp%segmentChunkCount == 1), timestamp), chunk))
		store.applyChunk(&r, discardedRows{}, recentChunkCount*chunkBytes)
	}
	for acknowledged := range uint64(chunkCount + 1) {
		backlogBytes := int64(chunkCount-acknowledged) * int64(chunkBytes)
		if feed := newTestFeed(backlogBytes, acknowledged); store.isOverLimit(&feed) {
			t.Errorf("a feed at timestamp %d expires with a backlog of exactly its limit", acknowledged)
		}
		toleranceBytes := int64(segmentChunkCount * chunkBytes)
		if acknowledged >= chunkCount-recentChunkCount {
			toleranceBytes = 0
		}
		if feed := newTestFeed(backlogBytes-toleranceBytes-1, acknowledged); !store.isOverLimit(&feed) {
			t.Errorf("a feed at timestamp %d stays active with a backlog of %d bytes and a limit of %d", acknowledged, backlogBytes, feed.MaxBytes)
		}
	}
}

func TestRestoreCountsOnlyTheBacklogOfEachFeed(t *testing.T) {
	for maxBytes, isAccepted := range map[int64]bool{3 * testValueBytes: true, 2 * testValueBytes: false} {
		var builder StoreBuilder
		feeds, writeRow := []format.Feed{newTestFeed(1<<30, 0), newTestFeed(maxBytes, 98)}, discardedRows{}.Put
		for timestamp := range uint64(100) {
			builder.AddEntry(feeds, newTestEntry(timestamp+1), writeRow)
		}
		if err := builder.FinishEntries(feeds, writeRow); (err == nil) != isAccepted {
			t.Errorf("a limit of %d bytes for two entries has error %v, expected acceptance: %v", maxBytes, err, isAccepted)
		}
	}
}
