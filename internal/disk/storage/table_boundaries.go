package storage

import (
	"errors"
	"slices"
	"sort"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// A checkpoint is divided into tables so that compactions do not rewrite appended rows, such as the orders and outcomes of time-ordered
// IDs. Pebble ingests a table that overlaps no stored key into its last level, and rewrites it only if a table above spans its keys.
// The division affects only the cost, never the rows. See journal/table-boundaries.md.
const (
	// rowsPerSample is the distance of the sampled keys in each sorted run of a buffer.
	rowsPerSample = 64
	// An appended range gets its own table if it has minAppendedRowCount rows, and 1/maxAppendedRangeCount of the checkpoint.
	minAppendedRowCount, maxAppendedRangeCount = 8192, 16
	// A table ends before stored tables that it would span without a key in them, if those have
	// minSkippedBytes, and 1/maxSkipCount of their level.
	minSkippedBytes, maxSkipCount = 256 << 10, 32
)

// tableBoundaries says where the tables of one checkpoint start.
type tableBoundaries struct {
	// startKeys is ascending, and has the start and the end of each appended range.
	startKeys []string
	// storedTables is the part of the last level that is not below previousKey.
	storedTables    []pebble.SSTableInfo
	minSkippedBytes uint64
	previousKey     string
	// hasScatteredRows is true if many rows that the cache does not admit lie outside the appended ranges, as those of random IDs do.
	hasScatteredRows bool
}

// findTableBoundaries reads a few blocks of each table in level 0. It may be called on any goroutine.
func (s *DiskStore) findTableBoundaries(records sortedRecords) (*tableBoundaries, error) {
	levels, err := s.database.SSTables()
	if err != nil {
		return nil, err
	}
	boundaries := &tableBoundaries{storedTables: levels[len(levels)-1]}
	var levelBytes uint64
	for index := range boundaries.storedTables {
		levelBytes += boundaries.storedTables[index].Size
	}
	boundaries.minSkippedBytes = max(minSkippedBytes, levelBytes/maxSkipCount)
	stored, err := s.database.NewIter(nil)
	if err != nil {
		return nil, err
	}
	samples := sampleRows(records)
	boundaries.startKeys = findAppendedRanges(samples, stored)
	boundaries.hasScatteredRows = countScatteredSamples(samples, boundaries.startKeys)*rowsPerSample >= minAppendedRowCount
	return boundaries, errors.Join(stored.Error(), stored.Close())
}

type sampledRow struct {
	key                 string
	isDeleted, isCached bool
}

// sampleRows returns one in rowsPerSample records, in key order.
func sampleRows(records sortedRecords) []sampledRow {
	samples := make([]sampledRow, len(records.offsets)/rowsPerSample)
	for index := range samples {
		offset := records.offsets[index*rowsPerSample]
		key := records.records.getKey(offset)
		value, isDeleted := records.records.getValue(offset)
		samples[index] = sampledRow{key: key, isDeleted: isDeleted, isCached: !isOutcomeKey(key) && isCachedOnWrite(key, value)}
	}
	slices.SortFunc(samples, func(a, b sampledRow) int { return strings.Compare(a.key, b.key) })
	return samples
}

// findAppendedRanges returns the start and the end of each large range of samples that has no stored key.
func findAppendedRanges(samples []sampledRow, stored *pebble.Iterator) (boundaryKeys []string) {
	minSampleCount := max(minAppendedRowCount/rowsPerSample, len(samples)/maxAppendedRangeCount)
	isAppended := func(first, last int) bool {
		// Only a compaction removes tombstones, so a range with many of them must not avoid it.
		return !slices.ContainsFunc(samples[first:last+1], func(row sampledRow) bool { return row.isDeleted }) &&
			(stored.SeekGEWithLimit([]byte(samples[first].key), []byte(samples[last].key+"\x00")) != pebble.IterValid || viewString(stored.Key()) > samples[last].key)
	}
	// Every range of minSampleCount contains one whole probe.
	probeLength := minSampleCount / 2
	for previousEnd, probe := 0, 0; probe+probeLength < len(samples); probe += probeLength {
		if !isAppended(probe, probe+probeLength) {
			continue
		}
		earliest := max(probe-probeLength, previousEnd)
		first := earliest + sort.Search(probe-earliest, func(offset int) bool { return isAppended(earliest+offset, probe) })
		last := probe + sort.Search(len(samples)-probe, func(offset int) bool { return !isAppended(probe, probe+offset) }) - 1
		if last-first >= minSampleCount {
			boundaryKeys = append(boundaryKeys, samples[first].key, findRangeEnd(samples, last, stored))
		}
		previousEnd, probe = last+1, last+1-probeLength
	}
	return boundaryKeys
}

// countScatteredSamples counts the uncached samples outside the ranges of findAppendedRanges.
func countScatteredSamples(samples []sampledRow, boundaryKeys []string) (count int) {
	for _, row := range samples {
		passedCount := sort.Search(len(boundaryKeys), func(index int) bool { return boundaryKeys[index] > row.key })
		if passedCount%2 == 0 && !row.isCached {
			count++
		}
	}
	return count
}

// findRangeEnd returns the first stored or sampled key after samples[last]. The next checkpoint will append to the
// range, so none of its rows should be left to the following table.
func findRangeEnd(samples []sampledRow, last int, stored *pebble.Iterator) string {
	endKey := metadataChunkPrefix
	if last+1 < len(samples) {
		endKey = samples[last+1].key
	}
	if stored.SeekGEWithLimit([]byte(samples[last].key), []byte(endKey)) == pebble.IterValid {
		return min(endKey, string(stored.Key()))
	}
	return endKey
}

// isTableStart must be called with each key of the checkpoint, in ascending order.
func (b *tableBoundaries) isTableStart(key string) (isStart bool) {
	for len(b.startKeys) > 0 && b.startKeys[0] <= key {
		isStart, b.startKeys = true, b.startKeys[1:]
	}
	var skippedBytes uint64
	for len(b.storedTables) > 0 && viewString(b.storedTables[0].Largest.UserKey) < key {
		if viewString(b.storedTables[0].Smallest.UserKey) > b.previousKey {
			skippedBytes += b.storedTables[0].Size
		}
		b.storedTables = b.storedTables[1:]
	}
	b.previousKey = key
	return isStart || skippedBytes >= b.minSkippedBytes
}
