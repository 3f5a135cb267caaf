package storage

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// TestSorterMatchesComparisonSort uses few distinct bytes, zero included, so that keys repeat,
// share long prefixes, and equal the padding of each other's abbreviations.
func TestSorterMatchesComparisonSort(t *testing.T) {
	fragment := rapid.SampledFrom([]string{"\x00", "\x00\x00\x00\x00\x00\x00\x00", "a", "b", "\xff", "long/prefix/"})
	rapid.Check(t, func(t *rapid.T) {
		var (
			records recordArena
			offsets []uint32
			keys    []string
		)
		for _, fragments := range rapid.SliceOfN(rapid.SliceOfN(fragment, 0, 3), 200, 600).Draw(t, "keys") {
			key := strings.Join(fragments, "")
			keys, offsets = append(keys, key), append(offsets, records.appendRecord(key, nil, false))
		}
		new(recordSorter).sortOffsets(records, offsets)
		slices.Sort(keys)
		for index, expected := range keys {
			if actual := records.getKey(offsets[index]); actual != expected {
				t.Fatalf("key %d is %q, expected %q", index, actual, expected)
			}
		}
	})
}
