package backup

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/session"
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

func TestBarriersBesideAVerySlowShardAreSpacedAndDoNotOverlap(t *testing.T) {
	const millisecond = time.Millisecond
	for name, c := range map[string]struct {
		level                             int
		advanceDuration, expectedInterval time.Duration
		err                               error
		expectsOverlap                    bool
	}{
		"fast":                       {0, 2 * millisecond, time.Second, nil, true},
		"round trip of 500 ms":       {9, 1010 * millisecond, time.Second, nil, true},
		"round trip of 600 ms":       {9, 1200 * millisecond, 2400 * millisecond, nil, false},
		"round trip of 950 ms":       {9, 1900 * millisecond, 3800 * millisecond, nil, false},
		"one late response":          {0, time.Minute, time.Second, nil, true},
		"fast refusal":               {9, 10 * millisecond, 210 * millisecond, &session.RefusedError{}, false},
		"refusal after the deferral": {9, 2400 * millisecond, 4 * time.Second, &session.RefusedError{}, false},
	} {
		attempt := &barrierAttempt{level: c.level, duration: c.advanceDuration, err: c.err, done: make(chan struct{})}
		attempt.point.End = attempt.point.Start.Add(c.advanceDuration)
		close(attempt.done)
		sequence := barrierSequence{level: c.level}
		requireSuccess(t, new(follower).finishBarrier(t.Context(), &sequence, attempt, nil))
		if interval := c.advanceDuration + sequence.getDelay(c.advanceDuration); interval != c.expectedInterval || sequence.allowsOverlap() != c.expectsOverlap {
			t.Errorf("%s: interval %v and overlap %t, expected %v and %t", name, interval, sequence.allowsOverlap(), c.expectedInterval, c.expectsOverlap)
		}
	}
}

func TestRoundTripOfTheWriterIsNoDeferral(t *testing.T) {
	const millisecond = time.Millisecond
	for name, c := range map[string]struct{ advanceDuration, writerRoundTrip, expectedInterval time.Duration }{
		"shard 0 at 420 ms": {1260 * millisecond, 420 * millisecond, 0},
		"shard 0 at 500 ms": {1500 * millisecond, 500 * millisecond, 0},
		"shard 0 at 600 ms": {1800 * millisecond, 600 * millisecond, 2400 * millisecond},
		"shard 1 at 600 ms": {1201 * millisecond, millisecond, 2400 * millisecond},
		"distant writer":    {1200 * millisecond, 1190 * millisecond, 0},
	} {
		attempt := &barrierAttempt{level: maxDeferralLevel, writerRoundTrip: c.writerRoundTrip}
		attempt.point.End = attempt.point.Start.Add(c.advanceDuration)
		if interval := attempt.getSlowInterval(); interval != c.expectedInterval {
			t.Errorf("%s: getSlowInterval returned %v, expected %v", name, interval, c.expectedInterval)
		}
	}
}
