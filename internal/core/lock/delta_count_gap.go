package lock

import "github.com/puckett-rail/puckett/kv"

// DeltaCountGap keeps additions from repeating a version that a counter had in an abandoned recovery epoch of the
// shard, where it may have had another value. The zero value has no effect.
type DeltaCountGap struct {
	// A counter whose version is below EndTimestamp has a delta count of at least EndCount after its next write.
	EndTimestamp, EndCount uint64
}

// SetDeltaCountGap applies gap to all later writes.
func (t *Table) SetDeltaCountGap(gap DeltaCountGap) { t.gap = gap }

func (g *DeltaCountGap) skipCounts(row *kv.Row) {
	if row.Version.Timestamp < g.EndTimestamp && row.Kind == kv.RowCounter {
		row.Version.DeltaCount = max(row.Version.DeltaCount, g.EndCount)
	}
}
