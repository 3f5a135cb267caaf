package lock

import (
	"math"
	"testing"

	"pgregory.net/rapid"

	"github.com/puckett-rail/puckett/kv"
)

// A cut applies the additions below its timestamp to a preserved row, and a barrier read undoes those above it.
func TestVersionAtABarrierIsIndependentOfTheOrderOfAdditions(t *testing.T) {
	const endCount = 7 << 32
	rapid.Check(t, func(t *rapid.T) {
		gap := &DeltaCountGap{EndTimestamp: 10, EndCount: endCount}
		initialCount := rapid.SampledFrom([]uint64{0, 5, math.MaxUint32 - 1, 3<<32 + 1, endCount}).Draw(t, "initialCount")
		initial := kv.Row{Kind: kv.RowCounter, Version: kv.Version{Timestamp: 1, DeltaCount: initialCount}}
		leaderRow, cutRow, earlierCount := initial, initial, uint64(0)
		var undoRecords [][2]uint64
		for _, additionCount := range rapid.SliceOfN(rapid.Uint64Range(1, 3), 1, 5).Draw(t, "additionCounts") {
			write := Write{gap: gap, usage: &BlockUsage{Count: additionCount}}
			if rapid.Bool().Draw(t, "isBelowBarrier") {
				earlierCount += additionCount
				write.ApplyTo(&cutRow, 11)
			} else {
				undoRecords = append([][2]uint64{{additionCount, leaderRow.Version.DeltaCount}}, undoRecords...)
			}
			write.ApplyTo(&leaderRow, 11)
		}
		readCount, expected := leaderRow.Version.DeltaCount, initialCount
		for _, record := range undoRecords {
			readCount = UndoDeltaCount(readCount, record[0], record[1])
		}
		if earlierCount > 0 {
			expected = endCount + initialCount%(1<<32) + earlierCount
		}
		if readCount != expected || cutRow.Version.DeltaCount != expected {
			t.Fatalf("the barrier read has delta count %d and the cut %d, expected %d", readCount, cutRow.Version.DeltaCount, expected)
		}
	})
}
