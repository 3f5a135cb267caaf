package api

import (
	"testing"
	"testing/synctest"
	"time"
)

// runUnlimitedSender starts messages of 10 requests for one second, within a window of 100. Each is answered
// after the latency that getLatency returns for its number.
func runUnlimitedSender(t *testing.T, getLatency func(messageNumber uint64) time.Duration) (startedCount uint64) {
	synctest.Test(t, func(t *testing.T) {
		window := streamWindow{changed: make(chan struct{}, 1)}
		for endTime := time.Now().Add(time.Second); time.Now().Before(endTime) && startedCount < 1e6; {
			results := make([]itemResult, 10)
			for index := range results {
				results[index].index = startedCount + uint64(index)
			}
			time.AfterFunc(getLatency(startedCount/10), func() { window.removeItems(results) })
			startedCount += 10
			window.addItems(startedCount)
			window.waitForCapacity(t.Context(), 100)
		}
	})
	return startedCount
}

func TestStreamWindowLimitsUnansweredRequests(t *testing.T) {
	for name, testCase := range map[string]struct {
		getLatency       func(messageNumber uint64) time.Duration
		minRate, maxRate uint64
	}{
		"fast shards": {func(uint64) time.Duration { return time.Millisecond }, 100_000, 111_000},
		"slow shards": {func(uint64) time.Duration { return 55 * time.Millisecond }, 10_000, 10_500},
		"stopped shard": {func(messageNumber uint64) time.Duration {
			return time.Millisecond + time.Duration(messageNumber%10/9)*time.Hour
		}, 60_000, 111_000},
	} {
		if rate := runUnlimitedSender(t, testCase.getLatency); rate < testCase.minRate || rate > testCase.maxRate {
			t.Errorf("%s: %d requests started in 1 s, expected %d to %d", name, rate, testCase.minRate, testCase.maxRate)
		}
	}
}
