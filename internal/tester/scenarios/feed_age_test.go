package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simulator"
)

// No status is read before the change of leader, so only the follower's own record can date the transaction.
func TestNewLeaderKnowsTheAgeOfAFeedsBacklog(t *testing.T) {
	const delay = 20 * time.Second
	runScenario(t, newConfig(1), func(f *fixture) {
		f.createFeed()
		f.createCounter("counter/", 0, 5)
		f.RunFor(delay)
		f.FindLeader(0).Crash()
		f.waitUntil("another replica leads", func() bool { return f.FindLeader(0) != nil })
		age := simulator.GetEngineStatus(f.FindLeader(0)).Feeds[0].BacklogAge
		f.requireTrue(age > delay-time.Second && age < 2*delay, "the backlog has the age %v, expected about %v", age, delay)
	})
}
