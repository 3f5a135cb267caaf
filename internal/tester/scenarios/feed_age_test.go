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

// With a page of one byte, the oldest entries are in rows.
func TestBacklogAgeSurvivesARestartOfAllReplicas(t *testing.T) {
	const delay = 20 * time.Second
	for _, pageBytes := range []int{0, 1} {
		config := newConfig(1)
		config.Transaction.FeedPageBytes = pageBytes
		runScenario(t, config, func(f *fixture) {
			f.createFeed()
			f.createCounter("first/", 0, 5)
			f.RunFor(delay)
			f.createCounter("second/", 0, 5)
			f.restartFromCheckpoints(0)
			simulator.GetEngineStatus(f.FindLeader(0))
			f.RunFor(time.Second)
			age := simulator.GetEngineStatus(f.FindLeader(0)).Feeds[0].BacklogAge
			f.requireTrue(age > delay && age < 2*delay, "the backlog has the age %v, expected a little more than %v", age, delay)
		})
	}
}
