package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
)

func TestBarrierRoundTripIsThatToShardZero(t *testing.T) {
	const delay = 200 * time.Millisecond
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		f.createCounter("units/", 0, 1)
		nearDelay, distantDelay := f.DelayMessages(delay, matchToShard(0)), f.DelayMessages(3*delay, matchToShard(1))
		var measured time.Duration
		f.client.GetSession().MeasureBarrierRoundTrip(session.Options{Timeout: waitTimeout}, func(roundTrip time.Duration, err error) {
			f.requireTrue(err == nil, "the measurement failed: %v", err)
			measured = roundTrip
		})
		f.client.Wake()
		f.waitUntil("the measurement returns", func() bool { return measured > 0 })
		f.requireTrue(measured >= delay && measured < 2*delay, "the round trip is %v, expected about %v", measured, delay)
		nearDelay.Remove()
		distantDelay.Remove()
	})
}
