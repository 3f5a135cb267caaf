package driver

import (
	"testing"
	"time"
)

func TestPacerPausesOnlyUnderLoad(t *testing.T) {
	var p pacer
	steps := []struct {
		eventCount    int
		elapsed, work time.Duration
		expectedPause time.Duration
	}{
		{1, time.Second, 0, 0},
		{200, rateWindow, pacingInterval / 4, 3 * pacingInterval / 4},
		{200, rateWindow, pacingInterval, 0},
		{1000, rateWindow, pacingInterval / 4, 7 * pacingInterval / 4},
		// A single request after an idle period.
		{1, time.Second, 0, 0},
	}
	var now time.Duration
	for index, step := range steps {
		now += step.elapsed
		p.eventCount += step.eventCount
		if pause := p.getPause(now-step.work, now); pause != step.expectedPause {
			t.Errorf("step %d: pause %v, expected %v", index, pause, step.expectedPause)
		}
	}
}

func TestHeavyPaceFollowsShardCount(t *testing.T) {
	for shardCount, expected := range map[int]time.Duration{4: 2 * time.Millisecond, 96: 4 * time.Millisecond, 334: maxPacingInterval} {
		p := pacer{shardCount: shardCount, eventCount: heavyEventRate}
		if pause := p.getPause(time.Second, time.Second); pause != expected {
			t.Errorf("%d shards: pause %v, expected %v", shardCount, pause, expected)
		}
	}
}
