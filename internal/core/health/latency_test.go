package health

import (
	"testing"
	"time"
)

const (
	millisecond = time.Millisecond
	testMargin  = 4 * millisecond
)

// measureLatency sends a probe at every interval for 10 s, whose round trip is the result of getSample.
func measureLatency(interval time.Duration, getSample func(sendTime time.Duration) time.Duration) Latency {
	var meter Meter
	now := time.Duration(0)
	for sendTime := interval; sendTime <= 10*time.Second; sendTime += interval {
		now = max(now, sendTime+getSample(sendTime))
		meter.RecordSample(sendTime, now)
	}
	return meter.GetLatency(now)
}

// newPauses returns the round trips to a process that pauses at the start of every period.
func newPauses(roundTrip, pause, period time.Duration) func(time.Duration) time.Duration {
	return func(sendTime time.Duration) time.Duration { return roundTrip + max(pause-sendTime%period, 0) }
}

func TestComparisonAtAnySampleRate(t *testing.T) {
	newConstant := func(roundTrip time.Duration) func(time.Duration) time.Duration {
		return newPauses(roundTrip, 0, time.Hour)
	}
	cases := []struct {
		name                 string
		current, alternative func(time.Duration) time.Duration
		isSlower             bool
	}{
		{"slow link", newConstant(20 * millisecond), newConstant(millisecond), true},
		{"small difference", newConstant(3 * millisecond), newConstant(100 * time.Microsecond), false},
		{"distant regions", newConstant(70 * millisecond), newConstant(60 * millisecond), false},
		{"long pauses", newPauses(millisecond, 250*millisecond, 530*millisecond), newConstant(millisecond), true},
		{"short pauses", newPauses(millisecond, 20*millisecond, 23*millisecond), newConstant(millisecond), true},
		{"one old pause", newPauses(millisecond, 2*time.Second, time.Hour), newConstant(millisecond), false},
		{"both pause", newPauses(millisecond, 250*millisecond, 530*millisecond), newPauses(millisecond, 100*millisecond, 330*millisecond), false},
		{"pauses beside a slower link", newPauses(millisecond, 20*millisecond, 23*millisecond), newConstant(14 * millisecond), false},
	}
	for _, c := range cases {
		for _, interval := range []time.Duration{millisecond, 97 * millisecond} {
			current, alternative := measureLatency(interval, c.current), measureLatency(interval, c.alternative)
			if current.IsSlowerThan(alternative, testMargin) != c.isSlower || c.isSlower && alternative.IsSlowerThan(current, testMargin) {
				t.Errorf("%s at an interval of %v: latencies are %+v and %+v, expected isSlower %t", c.name, interval, current, alternative, c.isSlower)
			}
		}
	}
}

func TestLatencyIsUnknownWithoutRecentSamples(t *testing.T) {
	var meter Meter
	for index, step := range []struct {
		sendTime time.Duration
		isKnown  bool
	}{{time.Second, false}, {1400 * millisecond, true}, {time.Minute, false}, {time.Minute + 400*millisecond, true}} {
		meter.RecordSample(step.sendTime, step.sendTime+millisecond)
		if latency := meter.GetLatency(step.sendTime + millisecond); latency.IsKnown != step.isKnown {
			t.Errorf("latency after sample %d is %+v, expected IsKnown %t", index, latency, step.isKnown)
		}
	}
	if latency := meter.GetLatency(time.Hour); latency.IsKnown {
		t.Errorf("latency an hour later is %+v, expected an unknown one", latency)
	}
}

func TestEvidenceNeedsALastingCondition(t *testing.T) {
	cases := map[string]struct {
		step      time.Duration
		pattern   []bool
		isReached bool
	}{
		"mostly true":        {100 * millisecond, []bool{true, true, true, false}, true},
		"alternating":        {100 * millisecond, []bool{true, false}, false},
		"true after a pause": {time.Hour, []bool{false, false, true}, false},
	}
	for name, c := range cases {
		var evidence Evidence
		isReached := false
		for index := range 100 {
			isReached = evidence.RecordCondition(time.Duration(index+1)*c.step, c.pattern[index%len(c.pattern)], time.Second) || isReached
		}
		if isReached != c.isReached {
			t.Errorf("%s: isReached is %t, expected %t", name, isReached, c.isReached)
		}
	}
}

func TestBackoffDoublesUntilALongCalmPeriod(t *testing.T) {
	var backoff Backoff
	now := time.Hour
	for _, step := range []struct{ calmSeconds, expectedSeconds int }{{0, 20}, {5, 40}, {5, 80}, {5, 160}, {5, 320}, {5, 320}, {320, 20}} {
		now += time.Duration(step.calmSeconds) * time.Second
		backoff.BeginPeriod(now)
		if now += time.Duration(step.expectedSeconds) * time.Second; !backoff.IsActive(now-1) || backoff.IsActive(now) {
			t.Errorf("backoff is %+v, expected a period of %d s", backoff, step.expectedSeconds)
		}
	}
}
