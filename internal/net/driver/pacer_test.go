package driver

import (
	"testing"
	"time"
)

func TestIntervalIsAShareOfTheLatency(t *testing.T) {
	for name, c := range map[string]struct {
		unansweredCount   int
		latency, expected time.Duration
	}{
		"few requests":       {pauseDivisor, time.Second, 0},
		"low latency":        {64, 1600 * time.Microsecond, 100 * time.Microsecond},
		"low rate":           {32, 16 * time.Millisecond, time.Millisecond},
		"high rate":          {4000, 16 * time.Millisecond, time.Millisecond},
		"unresponsive shard": {4000, time.Second, baseMaxPause + 48*maxPausePerShard},
	} {
		p := pacer{shardCount: 48, responseCount: 4 * c.unansweredCount}
		if actual := p.getInterval(4*c.latency, c.unansweredCount); actual != c.expected {
			t.Errorf("%s: interval %v, expected %v", name, actual, c.expected)
		}
	}
}
