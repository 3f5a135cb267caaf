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

func buildTestStore(feeds []format.Feed, entryCount uint64) (Store, error) {
	var builder StoreBuilder
	for timestamp := range entryCount {
		builder.AddEntry(feeds, newTestEntry(timestamp+1), discardedRows{}.Put)
	}
	err := builder.FinishEntries(feeds, discardedRows{}.Put)
	return builder.GetStore(feeds), err
}

func TestRestoreCountsOnlyTheBacklogOfEachFeed(t *testing.T) {
	feeds := []format.Feed{newTestFeed(1<<30, 0), newTestFeed(3*testValueBytes, 998)}
	store, err := buildTestStore(feeds, 1000)
	if byteCount := store.countUnacknowledgedBytes(&feeds[1]); err != nil || byteCount <= 2*testValueBytes || byteCount > 3*testValueBytes {
		t.Errorf("the backlog has %d bytes and error %v, expected the size of two entries", byteCount, err)
	}
}

func TestRestoreRefusesOnlyAFeedThatWouldExpire(t *testing.T) {
	const entryCount = 1000
	for excessBytes, isAccepted := range map[int64]bool{feedPageBytes / 2: true, feedPageBytes: false} {
		feeds := []format.Feed{newTestFeed(1<<30, 0), newTestFeed(entryCount*testValueBytes-excessBytes, 0)}
		store, err := buildTestStore(feeds, entryCount)
		if isOverLimit := store.isOverLimit(&feeds[1]); (err == nil) != isAccepted || isOverLimit == isAccepted {
			t.Errorf("values of %d bytes above MaxBytes have error %v and isOverLimit %t, expected acceptance: %t", excessBytes, err, isOverLimit, isAccepted)
		}
	}
}
