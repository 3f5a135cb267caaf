package lock

import (
	"fmt"
	"math"
	"testing"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func TestKnownIssueSlightlyContendedKeysKeepAnotherFromTurningHot(t *testing.T) {
	const conflictCount = 100
	checkKeyTurnsHot := func(contendedCount int) error {
		f := newFixture(math.MaxInt32, math.MaxInt64)
		for index := range contendedCount {
			f.addContention(f.PinKey(fmt.Sprint("key/", index)), deltaWeight)
		}
		entry := f.PinKey("busy")
		for range conflictCount {
			f.addContention(entry, conflictWeight)
		}
		if !entry.isHot {
			return fmt.Errorf("beside %d contended keys, a key with %d conflicts is not hot", contendedCount, conflictCount)
		}
		return nil
	}
	if err := checkKeyTurnsHot(maxContendedCount - 1); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "16,384 contended keys keep others from turning hot", checkKeyTurnsHot(maxContendedCount))
}
