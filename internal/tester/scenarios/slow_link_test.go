package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// startUncontendedCommits starts commits of new keys on two shards, so that none waits for a lock. The shards take turns as coordinator.
func (f *fixture) startUncontendedCommits(shardCount keyspace.ShardID, commitsPerSecond int) *load {
	var shard keyspace.ShardID
	return f.startOpenLoop(time.Second/time.Duration(commitsPerSecond), func() *call {
		shard = (shard + 1) % shardCount
		return f.client.Commit(f.NewTransactionID(shard), kv.Put(f.NewKey("row/", shard), nil), kv.Put(f.NewKey("row/", (shard+1)%shardCount), nil))
	})
}

// requireOnlyCommits runs for duration, and requires that some calls of l end, and all of them as committed.
func (f *fixture) requireOnlyCommits(l *load, duration time.Duration) {
	f.t.Helper()
	failureCounts := map[string]int{}
	l.onEnd = func(c *call) {
		if c.Outcome.Status != kv.StatusCommitted {
			failureCounts[fmt.Sprint(c.Outcome.Status, " ", c.Outcome.Refusal)]++
		}
	}
	commitCount, _ := l.measureCommits(duration)
	f.requireTrue(commitCount > 0 && len(failureCounts) == 0, "%d commits and the failures %v, expected only commits", commitCount, failureCounts)
}

// The prepares of the other shards keep all proposals of the slow leader in flight. If its followers are as slow, it keeps its role.
func TestLeaderWithSlowLinkAdmitsItsClients(t *testing.T) {
	const shardCount = 3
	for name, matchSlowSenders := range map[string]func(*fixture) simcluster.Filter{
		"slow leader": func(f *fixture) simcluster.Filter { return simcluster.MatchFrom(f.FindLeader(1).Address) },
		"slow shard":  func(*fixture) simcluster.Filter { return matchFromShard(1) },
	} {
		for _, proposalCount := range []int{1, 8, 32} {
			t.Run(fmt.Sprint(name, " with max_proposals_in_flight=", proposalCount), func(t *testing.T) {
				t.Parallel()
				c := newDefaultConfig(shardCount)
				c.Cluster.Options.MaxProposalsInFlight = proposalCount
				runOnce(t, c, func(f *fixture) {
					f.client.Timeout = 2 * time.Second
					l := f.startUncontendedCommits(shardCount, 600)
					f.requireOnlyCommits(l, time.Second)
					delay := f.DelayMessages(40*time.Millisecond, matchSlowSenders(f))
					f.requireOnlyCommits(l, 4*time.Second)
					l.stopCalls()
					delay.Remove()
					f.AwaitDelayedMessages()
				})
			})
		}
	}
}

// runRoundTripJump calls check with 200 commits a second on four shards, just after the round-trip time has risen to 600 ms.
func runRoundTripJump(t *testing.T, options replica.Options, check func(*fixture, *load)) {
	const shardCount, roundTrip = 4, 600 * time.Millisecond
	c := newDefaultConfig(shardCount)
	c.Cluster.Options = options
	runOnce(t, c, func(f *fixture) {
		f.client.Timeout = 10 * time.Second
		l := f.startUncontendedCommits(shardCount, 200)
		f.requireOnlyCommits(l, 3*time.Second)
		delay := f.DelayMessages(roundTrip / 2)
		check(f, l)
		l.stopCalls()
		delay.Remove()
		f.AwaitDelayedMessages()
	})
}

func TestRoundTripJumpWithoutElectionsIsNotOverload(t *testing.T) {
	t.Parallel()
	for _, proposalCount := range []int{1, 8} {
		runRoundTripJump(t, replica.Options{MaxProposalsInFlight: proposalCount, ElectionTimeout: 3 * time.Second}, func(f *fixture, l *load) {
			f.requireOnlyCommits(l, 20*time.Second)
		})
	}
}

// For one round trip the leaders receive no answer.
func TestRoundTripJumpCausesNoElection(t *testing.T) {
	t.Parallel()
	runRoundTripJump(t, replica.Options{}, func(f *fixture, l *load) {
		f.requireOnlyCommits(l, 30*time.Second)
		for _, node := range f.GetNodes() {
			f.requireTrue(node.GetStatus().Term == 1, "node %v is in term %d, expected 1", node.Address, node.GetStatus().Term)
		}
	})
}

// The work in progress must grow by the factor of the jump, which is far beyond the spare capacity of the limits and windows.
func TestRoundTripJumpAtHighRateKeepsTheThroughput(t *testing.T) {
	t.Parallel()
	const shardCount, commitsPerSecond, roundTrip = 2, 4000, 150 * time.Millisecond
	c := newDefaultConfig(shardCount)
	c.Cluster.InvariantInterval = 100 * time.Millisecond
	runOnce(t, c, func(f *fixture) {
		f.client.Timeout = 5 * time.Second
		l := f.startUncontendedCommits(shardCount, commitsPerSecond)
		f.requireOnlyCommits(l, time.Second)
		delay := f.DelayMessages(roundTrip / 2)
		// A commit needs up to 6 round trips. One that meets the old limits also waits for the first answer, which needs 5.
		l.requireLatency(3*time.Second, 11*roundTrip)
		l.stopCalls()
		delay.Remove()
		f.AwaitDelayedMessages()
	})
}
