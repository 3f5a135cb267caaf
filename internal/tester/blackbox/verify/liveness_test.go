package verify

import (
	"slices"
	"testing"
	"time"
)

func TestFaultOnAMinorityExcusesNoLateResolution(t *testing.T) {
	f := newFixture()
	f.addFailedResolutions()
	f.Faults = []Fault{{Interval: Interval{45 * time.Second, 55 * time.Second}, KeepsMajorities: true}}
	if result := CheckRecord(&f.Record); !slices.Contains(result.ListViolated(), PropertyResolution) {
		t.Errorf("expected a violation of %v:\n%v", PropertyResolution, result)
	}
}
