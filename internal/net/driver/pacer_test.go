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
