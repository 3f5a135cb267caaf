package backup

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
)

func TestPointEndsBeforeItsStateOnlyIfThatShowsNoChange(t *testing.T) {
	start := time.Unix(1000, 0)
	previous, barrierEnd := RestorePoint{Start: start, End: start.Add(time.Second)}, start.Add(2*time.Second)
	previousState := ClusterState{Feeds: []FeedState{{Name: "mail"}}}
	acknowledgedState := ClusterState{MinIDTime: 1, Feeds: []FeedState{{Name: "mail", Acknowledged: []format.FeedCheckpoint{{Timestamp: 1}}}}}
	for name, c := range map[string]struct {
		state                 ClusterState
		stateEnd, expectedEnd time.Duration
	}{
		"no gap":       {acknowledgedState, 2500 * time.Millisecond, 2500 * time.Millisecond},
		"late state":   {acknowledgedState, 5 * time.Second, 2 * time.Second},
		"deleted feed": {ClusterState{}, 5 * time.Second, 5 * time.Second},
	} {
		if actual := selectPointEnd(previous, barrierEnd, start.Add(c.stateEnd), c.state.hasSameDefinitions(previousState)).Sub(start); actual != c.expectedEnd {
			t.Errorf("%s: the point ends after %v, expected %v", name, actual, c.expectedEnd)
		}
	}
}
