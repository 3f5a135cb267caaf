package feed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

// buildPage returns the entries from start to end that are above checkpoint, of a log with one entry of 16 KiB in each chunk.
func buildPage(timestamps []uint64, start, end int, checkpoint uint64) wire.FeedPage {
	operations := make([]byte, 16<<10)
	response := wire.FeedPage{NextSequence: uint64(end), HasMore: end < len(timestamps), Resolved: slices.Max(timestamps)}
	if response.HasMore {
		response.Resolved = slices.Min(timestamps[end:]) - 1
	}
	for _, timestamp := range timestamps[start:end] {
		if timestamp > checkpoint {
			response.Entries = format.AppendFeedEntry(response.Entries, &format.FeedEntry{Timestamp: timestamp, IsCommitted: true, TransactionID: "id", Operations: operations})
		}
	}
	return response
}

func TestLateEntriesAreDeliveredInOrderWithBoundedBuffer(t *testing.T) {
	const entryCount, lateCount, maxPageLength = 1000, 3, 16
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var timestamps []uint64
		for index := range uint64(entryCount) {
			timestamps = append(timestamps, index+1)
		}
		expected := slices.Clone(timestamps)
		for range lateCount {
			index := random.IntN(entryCount / 2)
			late := timestamps[index]
			timestamps = slices.Insert(slices.Delete(timestamps, index, index+1), entryCount/2+random.IntN(entryCount/2), late)
		}
		reader := &Reader{shards: make([]feedShard, 1), shardIDs: []keyspace.ShardID{0}}
		var actual []uint64
		for readCount := 0; reader.GetTimestamp() < entryCount; {
			start := int(reader.shards[0].nextSequence)
			end := min(start+1+random.IntN(maxPageLength), entryCount)
			response := buildPage(timestamps, start, end, reader.readyCheckpoint.Timestamp)
			if err := reader.addPage(0, &response); err != nil {
				t.Fatal(err)
			}
			if byteCount := reader.shards[0].byteCount; byteCount > 2<<20 {
				t.Fatalf("seed %d: %d buffered bytes, expected at most 2 MiB", seed, byteCount)
			}
			if readCount += max(end-start, 1); readCount > (lateCount+2)*entryCount {
				t.Fatalf("seed %d: %d entries read, expected at most %d passes", seed, readCount, lateCount+2)
			}
			entries, _ := reader.TakeEntries(1 << 30)
			for _, entry := range entries {
				actual = append(actual, entry.Timestamp)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("seed %d: timestamps %v, expected 1 to %d", seed, actual, entryCount)
		}
	}
}

func TestReaderIsScanningOnlyInTheBacklogOfALateEntry(t *testing.T) {
	const entryCount, pageLength = 1000, 16
	for _, lateCount := range []uint64{0, 1} {
		var timestamps []uint64
		for index := range uint64(entryCount) {
			timestamps = append(timestamps, (index+lateCount)%entryCount+1)
		}
		reader := &Reader{shards: make([]feedShard, 1), shardIDs: []keyspace.ShardID{0}}
		var states []bool
		for reader.GetTimestamp() < entryCount {
			start := int(reader.shards[0].nextSequence)
			response := buildPage(timestamps, start, min(start+pageLength, entryCount), reader.readyCheckpoint.Timestamp)
			if err := reader.addPage(0, &response); err != nil {
				t.Fatal(err)
			}
			reader.TakeEntries(1 << 30)
			states = append(states, reader.IsScanning())
		}
		// The scan begins within the first 8 pages (2 MiB), and ends with the last page.
		for index := 8; index < len(states); index++ {
			if expected := lateCount > 0 && index < len(states)-1; states[index] != expected {
				t.Fatalf("%d late entries: IsScanning is %t after page %d of %d, expected %t", lateCount, states[index], index+1, len(states), expected)
			}
		}
	}
}

// countBacklogPasses returns the transferred bytes divided by the size of a backlog whose first entry is logged last.
// With reopensReader, each batch comes from a new reader, as on a server that did not return the previous batch.
func countBacklogPasses(t *testing.T, reopensReader bool) int {
	const entryCount, pageLength = 1000, 16
	var timestamps []uint64
	for index := range uint64(entryCount) {
		timestamps = append(timestamps, (index+1)%entryCount+1)
	}
	reader := &Reader{shards: make([]feedShard, 1), shardIDs: []keyspace.ShardID{0}}
	transferredBytes := 0
	for pageCount := 0; reader.GetTimestamp() < entryCount; pageCount++ {
		if pageCount > entryCount*entryCount/pageLength {
			t.Fatalf("the timestamp is %d after %d pages, expected %d", reader.GetTimestamp(), pageCount, entryCount)
		}
		start := int(reader.shards[0].nextSequence)
		response := buildPage(timestamps, start, min(start+pageLength, entryCount), reader.readyCheckpoint.Timestamp)
		if err := reader.addPage(0, &response); err != nil {
			t.Fatal(err)
		}
		transferredBytes += len(response.Entries)
		if _, hasAdvanced := reader.TakeEntries(1 << 30); hasAdvanced && reopensReader {
			reader = &Reader{shards: make([]feedShard, 1), shardIDs: reader.shardIDs, cursor: reader.cursor, readyCheckpoint: reader.GetCheckpoint()}
		}
	}
	return transferredBytes / len(buildPage(timestamps, 0, entryCount, 0).Entries)
}

func TestNewReaderDoesNotRepeatTheScanForLateEntries(t *testing.T) {
	const maxPassCount = 3
	if passCount := countBacklogPasses(t, false); passCount > maxPassCount {
		t.Fatalf("one reader read the backlog %d times, expected at most %d", passCount, maxPassCount)
	}
	var violation error
	if passCount := countBacklogPasses(t, true); passCount > maxPassCount {
		violation = fmt.Errorf("the readers read the backlog %d times, expected at most %d", passCount, maxPassCount)
	}
	knownbug.ExpectFailure(t, "A feed consumer that alternates between servers rereads a backlog", violation)
}
