package simcluster

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

const (
	// FirstLossSeed begins the second range of seeds, whose runs start with an accepted loss.
	FirstLossSeed = 10_000_000_000_000_000_000
	// PinnedSeedCount seeds at the start of each range keep their features, because tests and mutations depend on their schedules.
	PinnedSeedCount = 1_000_000
)

func isPinnedSeed(seed uint64) bool { return seed%FirstLossSeed < PinnedSeedCount }

// GetFeatureSeed returns the number whose remainder selects feature in the run of seed. For a pinned seed that is seed
// itself, which correlates features whose moduli have a common factor. For any other seed all features are independent.
func GetFeatureSeed(seed uint64, feature string) uint64 {
	if isPinnedSeed(seed) {
		return seed
	}
	return xxhash.Sum64String(fmt.Sprint(feature, " ", seed))
}
