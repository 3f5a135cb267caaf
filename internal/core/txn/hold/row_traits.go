package hold

import (
	"math"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
)

// activeRowHeaderBytes covers all of an active row but its reversal. It includes the deadline, which LookupTable reads.
const activeRowHeaderBytes = 32

// GetRowTraits is a lock.RowClassifier. Both rows of a hold are control rows, because the failure of a reversal on
// another shard is true only while the hold is active.
func GetRowTraits(key string) lock.RowTraits {
	switch {
	case strings.HasPrefix(key, keyspace.ActiveHoldPrefix):
		return lock.RowTraits{IsControlRow: true, ResidentBytes: activeRowHeaderBytes}
	case strings.HasPrefix(key, keyspace.EndedHoldPrefix):
		return lock.RowTraits{IsControlRow: true, ResidentBytes: math.MaxInt}
	case keyspace.GetKeyClass(key) == keyspace.OutcomeKey:
		// Selections can make an outcome large.
		return lock.RowTraits{ResidentBytes: math.MaxInt}
	default:
		return lock.RowTraits{}
	}
}
