package watch

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"strings"
	"unsafe"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// cloneRows replaces the keys and values of rows with copies in two allocations.
func cloneRows(rows []wire.StoredRow) {
	keyBytes, valueBytes := 0, 0
	for _, row := range rows {
		keyBytes, valueBytes = keyBytes+len(row.Key), valueBytes+len(row.Value)
	}
	var keys strings.Builder
	keys.Grow(keyBytes)
	values := make([]byte, 0, valueBytes)
	for index, row := range rows {
		keys.WriteString(row.Key)
		values = append(values, row.Value...)
		rows[index] = wire.StoredRow{Key: keys.String()[keys.Len()-len(row.Key):], Value: slices.Clip(values[len(values)-len(row.Value):])}
	}
}

// decodeRows returns copies of rows in key order, and overwrites rows. With hasAllRows the copies share their memory, which spares the
// garbage collector two objects for each, and retains at most one outdated state. Changes would each retain another response.
func decodeRows(rows []wire.StoredRow, hasAllRows bool, clusterID uint64) ([]kv.Entry, error) {
	if hasAllRows {
		cloneRows(rows)
	}
	entries := make([]kv.Entry, len(rows))
	for index := range rows {
		if !hasAllRows {
			cloneRows(rows[index : index+1])
		}
		stored := rows[index]
		if entries[index].Key = stored.Key; len(stored.Value) == 0 {
			continue
		}
		row, err := format.DecodeRow(stored.Value)
		if err != nil {
			return nil, fmt.Errorf("decode the row of %q: %w", stored.Key, err)
		}
		row.Version.ClusterID = clusterID
		entries[index].Row = row
	}
	slices.SortFunc(entries, func(a, b kv.Entry) int { return strings.Compare(a.Key, b.Key) })
	return entries, nil
}

// maxChunkLength limits the rows that an update copies for each row that changes.
const maxChunkLength = 32

// Rows is an immutable list of rows in key order. An update shares all the chunks that it does not change, so it does not cost a copy of a
// train's departures.
type Rows struct {
	// chunks are not empty.
	chunks    [][]kv.Entry
	byteCount int
}

// GetBytes returns the memory of the rows.
func (r Rows) GetBytes() int { return r.byteCount }

func countEntryBytes(entries []kv.Entry) (byteCount int) {
	for index := range entries {
		byteCount += int(unsafe.Sizeof(entries[index])) + len(entries[index].Key) + len(entries[index].Row.Value)
	}
	return byteCount
}

// ListEntries returns all rows in new memory.
func (r Rows) ListEntries() []kv.Entry { return slices.Concat(r.chunks...) }

// applyChanges is mergeRows, and takes ownership of received.
func (r Rows) applyChanges(received []kv.Entry, hasAllRows bool) (merged Rows, changes []kv.Entry) {
	switch {
	case len(r.chunks) == 0:
		entries := slices.DeleteFunc(received, func(entry kv.Entry) bool { return !entry.Row.Exists() })
		return Rows{appendChunks(nil, entries), countEntryBytes(entries)}, entries
	case hasAllRows:
		entries, changes := mergeRows(r.ListEntries(), received, hasAllRows, nil)
		return Rows{appendChunks(nil, entries), countEntryBytes(entries)}, changes
	case len(received) == 0:
		return r, nil
	}
	chunks, changes := make([][]kv.Entry, 0, len(r.chunks)+1), make([]kv.Entry, 0, len(received))
	for remaining, byteCount := r.chunks, r.byteCount; ; remaining = remaining[1:] {
		if len(received) == 0 {
			return Rows{append(chunks, remaining...), byteCount}, changes
		}
		// A key belongs to the last chunk that begins at or below it, or else to the first.
		index := sort.Search(len(remaining)-1, func(index int) bool { return remaining[index+1][0].Key > received[0].Key })
		chunks, remaining = append(chunks, remaining[:index]...), remaining[index:]
		count := sort.Search(len(received), func(index int) bool { return len(remaining) > 1 && received[index].Key >= remaining[1][0].Key })
		var entries []kv.Entry
		entries, changes = mergeRows(remaining[0], received[:count], false, changes)
		byteCount += countEntryBytes(entries) - countEntryBytes(remaining[0])
		chunks, received = appendChunks(chunks, entries), received[count:]
	}
}

// appendChunks divides long entries into copies, so that no chunk retains the old values of another.
func appendChunks(chunks [][]kv.Entry, entries []kv.Entry) [][]kv.Entry {
	switch {
	case len(entries) > maxChunkLength:
		for chunk := range slices.Chunk(entries, maxChunkLength/2+1) {
			chunks = append(chunks, slices.Clone(chunk))
		}
	case len(entries) > 0:
		chunks = append(chunks, entries)
	}
	return chunks
}

// mergeRows returns previous as received modifies it, and appends the rows that differ to changes. All are in key order.
// With hasAllRows, a row that received lacks is deleted.
func mergeRows(previous, received []kv.Entry, hasAllRows bool, changes []kv.Entry) (merged, _ []kv.Entry) {
	merged = make([]kv.Entry, 0, max(len(previous), len(received)))
	for len(previous)+len(received) > 0 {
		var before, after kv.Entry
		if len(received) == 0 || len(previous) > 0 && previous[0].Key < received[0].Key {
			before, after, previous = previous[0], previous[0], previous[1:]
			if hasAllRows {
				after.Row = kv.Row{}
			}
		} else if after, received = received[0], received[1:]; len(previous) > 0 && previous[0].Key == after.Key {
			before, previous = previous[0], previous[1:]
		}
		if after.Row.Exists() {
			merged = append(merged, after)
		}
		if !isSameRow(&before.Row, &after.Row) {
			changes = append(changes, after)
		}
	}
	return merged, changes
}

func isSameRow(a, b *kv.Row) bool {
	return a.Kind == b.Kind && a.Version == b.Version && a.Counter == b.Counter && a.Min == b.Min && a.Max == b.Max && bytes.Equal(a.Value, b.Value)
}
