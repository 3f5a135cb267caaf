package lock

import (
	"math"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/kv"
)

// DeltaCountGap keeps additions and bit operations from repeating a version that a row had in an abandoned recovery epoch of the
// shard, where it may have had another value. The zero value has no effect.
//
// The gap replaces only the high 32 bits of a delta count. So the count after a set of additions is independent of their
// order, which differs between the leader's row, a barrier read and a cut.
type DeltaCountGap struct {
	// A counter whose version is below EndTimestamp has a delta count of at least EndCount, a multiple of 2^32, after its next write.
	EndTimestamp, EndCount uint64
}

// SetDeltaCountGap applies gap to all later writes.
func (t *Table) SetDeltaCountGap(gap DeltaCountGap) { t.gap = gap }

// GetDeltaCountGap returns the argument of the last SetDeltaCountGap.
func (t *Table) GetDeltaCountGap() DeltaCountGap { return t.gap }

// MergeWith returns a gap that skips at least the counts of both.
func (g DeltaCountGap) MergeWith(other DeltaCountGap) DeltaCountGap {
	return DeltaCountGap{EndTimestamp: max(g.EndTimestamp, other.EndTimestamp), EndCount: max(g.EndCount, other.EndCount)}
}

// skipCounts follows a write to row, whose version was previous.
func (g *DeltaCountGap) skipCounts(row *kv.Row, previous kv.Version) {
	if row.Version.Timestamp >= g.EndTimestamp || mutation.IsActive("history-repeats-delta-counts") {
		return
	}
	if row.Kind != kv.RowCounter && (row.Version.DeltaCount == 0 || mutation.IsActive("bit-row-repeats-delta-counts")) {
		return
	}
	if row.Version.Timestamp != previous.Timestamp {
		previous.DeltaCount = 0
	}
	if previous.DeltaCount < g.EndCount {
		row.Version.DeltaCount += g.EndCount - previous.DeltaCount&^math.MaxUint32
	}
}

// UndoDeltaCount removes a write of additionCount additions from deltaCount, which was previousCount before that write. If
// no later addition remains, it removes a DeltaCountGap too.
func UndoDeltaCount(deltaCount, additionCount, previousCount uint64) uint64 {
	deltaCount -= additionCount
	if uint32(deltaCount) == uint32(previousCount) && !mutation.IsActive("barrier-read-keeps-the-delta-count-gap") {
		return previousCount
	}
	return deltaCount
}
