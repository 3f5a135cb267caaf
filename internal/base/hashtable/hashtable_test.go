package hashtable

import (
	"math/rand/v2"
	"testing"
)

func TestTableMatchesMapThroughGrowthAndShrinking(t *testing.T) {
	const keyCount = 3000
	random := rand.New(rand.NewPCG(1, 2))
	var table Table[int]
	expected := map[int]*int{}
	for step := range 200000 {
		// Three keys share each hash, and the insert probability alternates between high and zero.
		key, isFilling := random.IntN(keyCount), step/25000%2 == 0
		hash := uint64(key/3) * 0x9e3779b97f4a7c15 >> 20
		value := table.Find(hash, func(candidate *int) bool { return *candidate == key })
		if value != expected[key] || table.Len() != len(expected) {
			t.Fatalf("step %d, key %d: found %v among %d values, expected %v among %d", step, key, value, table.Len(), expected[key], len(expected))
		}
		if value == nil && isFilling {
			expected[key] = &key
			table.Insert(hash, &key)
		} else if value != nil && (!isFilling || random.IntN(4) == 0) {
			delete(expected, key)
			table.Remove(hash, value)
		}
	}
	if len(table.Select(nil)) != len(expected) || len(table.slots) > 2*minSlotCount {
		t.Errorf("%d values in %d slots, expected %d values in a shrunken table", len(table.Select(nil)), len(table.slots), len(expected))
	}
}
