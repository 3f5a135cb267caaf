package watch

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// decodeRows returns copies of rows in key order. A row that shared the response would retain all of it.
func decodeRows(rows []wire.StoredRow, clusterID uint64) ([]kv.Entry, error) {
	entries := make([]kv.Entry, len(rows))
	for index, stored := range rows {
		if entries[index].Key = strings.Clone(stored.Key); len(stored.Value) == 0 {
			continue
		}
		row, err := format.DecodeRow(bytes.Clone(stored.Value))
		if err != nil {
			return nil, fmt.Errorf("decode the row of %q: %w", stored.Key, err)
		}
		row.Version.ClusterID = clusterID
		entries[index].Row = row
	}
	slices.SortFunc(entries, func(a, b kv.Entry) int { return strings.Compare(a.Key, b.Key) })
	return entries, nil
}

// mergeRows returns previous as received modifies it, and the rows that differ. All four are in key order.
// With hasAllRows, a row that received lacks is deleted. The arguments do not change.
func mergeRows(previous, received []kv.Entry, hasAllRows bool) (merged, changes []kv.Entry) {
	if len(received) == 0 && !hasAllRows {
		return previous, nil
	}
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
