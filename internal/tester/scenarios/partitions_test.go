package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// A replaced leader resumes, and receives acknowledgements from before its pause and new reads.
func TestCase10PausedLeaderServesNoStaleRead(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		wallet, seat := f.createWallet(0), f.createStock(1, 1)
		paused := f.FindLeader(0)
		reader := f.addClientOf(paused)
		f.AwaitCalls(reader.Read(wallet))
		delayedAcknowledgements := f.DeferMessages(simcluster.MatchTo(paused.Address), simcluster.MatchName("MsgAppResp", "MsgHeartbeatResp"))
		inFlight := reader.Read(wallet)
		f.waitForMessage(delayedAcknowledgements)
		f.RunFor(150 * time.Millisecond)
		paused.Pause()
		f.DropMessages(simcluster.MatchTo(paused.Address), matchFromShard(0))
		f.waitForSuccessor(paused)
		sale := newPurchase(f.NewTransactionID(0), wallet, seat)
		f.requireStatus(sale.startCommit(f.addClientOf(f.FindLeader(0))), kv.StatusCommitted)

		paused.Resume()
		delayedAcknowledgements.Release()
		f.AwaitCalls(inFlight)
		f.requireTrue(paused.GetStatus().IsServing, "node %v stepped down too early for this script", paused.Address)
		reader.Timeout = 2 * time.Second
		reads := []*call{reader.Read(wallet), reader.Read(wallet, seat), reader.GetBounds(wallet), reader.Scan(session.ScanRequest{}), reader.GetOutcome(sale.id)}
		f.AwaitCalls(reads...)
		for index, read := range reads {
			f.requireTrue(read.Err != nil || read.Outcome.Status == kv.StatusRefused, "the replaced leader answered read %d with %+v", index, read)
		}
	})
}

func (f *fixture) sumTerms() (sum uint64) {
	for shard := range keyspace.ShardID(len(f.GetNodes()) / keyspace.ReplicaCount) {
		sum += f.FindLeader(shard).GetStatus().Term
	}
	return sum
}

// Each partition leaves a connected majority, which must elect a stable leader and keep committing.
func TestCase11OneWayAndPartialPartitions(t *testing.T) {
	partitions := map[string]func(f *fixture) simcluster.Filter{
		"leader cannot receive":   func(f *fixture) simcluster.Filter { return simcluster.MatchTo(f.FindLeader(1).Address) },
		"follower cannot receive": func(f *fixture) simcluster.Filter { return simcluster.MatchTo(f.getPeers(f.FindLeader(1))[0].Address) },
		"two leaders are disconnected": func(f *fixture) simcluster.Filter {
			return simcluster.MatchBetween(getAddresses(f.FindLeader(0)), getAddresses(f.FindLeader(1)))
		},
	}
	for name, getFilter := range partitions {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newConfig(3), func(f *fixture) {
				l := f.startPurchases(3, moderateRate)
				f.RunFor(time.Second)
				f.DropMessages(getFilter(f))
				f.RunFor(3 * time.Second)
				settledTerms := f.sumTerms()
				f.requireFullGoodput(l, 27*time.Second)
				f.requireTrue(f.sumTerms() == settledTerms, "%d elections followed the first ones", f.sumTerms()-settledTerms)
				l.stopCalls()
			})
		})
	}
}

// The clock of a participant's or a coordinator's leader jumps 8 hours while a transaction is prepared.
// The wall clocks of clients, which set their priority, are wrong in both directions.
func TestCase12ClockJumpExpiresNothing(t *testing.T) {
	for name, skewedShard := range map[string]keyspace.ShardID{"coordinator": 0, "participant": 1} {
		t.Run(name+" forward", func(t *testing.T) {
			runScenario(t, newConfig(3), func(f *fixture) { f.runClockJumps(f.FindLeader(skewedShard), clockOffset) })
		})
		t.Run(name+" forward and back", func(t *testing.T) {
			runScenario(t, newConfig(3), func(f *fixture) {
				skewed := f.FindLeader(skewedShard)
				f.runClockJumps(skewed, clockOffset, -clockOffset)
				// The timers of a real node use a monotonic clock. This node's are now 8 hours late, which
				// the other nodes have tolerated. The final checks need it to catch up too.
				skewed.Crash()
			})
		})
	}
}

const clockOffset = 8 * time.Hour

func (f *fixture) runClockJumps(skewed *simcluster.Node, jumps ...time.Duration) {
	seats, wallet := f.createStock(1, 10), f.createWallet(2)
	lostDecisions := f.DropMessages(matchDecisions, matchToShard(1))
	sale := newPurchase(f.NewTransactionID(0), wallet, seats)
	f.requireStatus(sale.startCommit(f.client), kv.StatusCommitted)
	for _, jump := range jumps {
		skewed.JumpClock(jump)
		f.RunFor(3 * time.Second)
		f.requireBounds(seats, 9, 10)
		f.requireTrue(f.requireStatus(sale.startCommit(f.client), kv.StatusCommitted).IsDuplicate, "the retry executed the purchase again")
	}
	lostDecisions.Remove()
	var calls []*call
	for _, offset := range []time.Duration{clockOffset, 0, -clockOffset} {
		calls = append(calls, newPurchase(f.NewTransactionID(0), wallet, seats).startInteractive(f.AddClient(offset), 0, false))
	}
	f.requireTrue(f.countStatus(calls, kv.StatusCommitted) == len(calls), "a client with a skewed clock did not commit")
	f.requireCounter(seats, 6)
	l := f.startPurchases(3, moderateRate)
	f.requireFullGoodput(l, 3*time.Second)
	l.stopCalls()
}

// A coordinator is cut off while it has a reservation on a busy row. Only requests that need that
// reservation to end are refused, and they do not block the others.
func TestRuleInDoubtHolderBlocksOnlyItsOwnUnits(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		seats, wallet := f.createStock(1, 3), f.createWallet(1)
		votes := f.DeferMessages(simcluster.MatchName("vote"))
		newPurchase(f.NewTransactionID(0), wallet, seats).startCommit(f.AddClient(0))
		f.waitForMessage(votes)
		votes.Remove()
		f.IsolateNodes(getAddresses(f.GetGroup(0)...)...)
		f.RunFor(3 * time.Second)
		status, inDoubtIDs := simulator.GetEngineStatus(f.FindLeader(1)), f.FindLeader(1).Engine.(*txn.Engine).ListInDoubtIDs()
		f.requireTrue(status.InDoubtCount == 1, "the reservation is not in doubt")
		f.requireTrue(slices.Equal(inDoubtIDs, []string{status.InDoubt[0].Attempt}), "in-doubt IDs are %q, expected that of %+v", inDoubtIDs, status.InDoubt)

		startTime, reader := f.GetTime(), f.client.Read(seats)
		for _, expected := range []kv.Status{kv.StatusCommitted, kv.StatusCommitted, kv.StatusRefused} {
			f.requireStatus(newPurchase(f.NewTransactionID(2), wallet, seats).startCommit(f.client), expected)
		}
		f.AwaitCalls(reader)
		f.requireTrue(reader.Err != nil && f.GetTime()-startTime < 100*time.Millisecond, "the read ended with error %v after %v, expected a prompt refusal", reader.Err, f.GetTime()-startTime)
	})
}

// The one live replica of a shard answers probes, but no request.
func TestShardWithoutAMajorityIsRefusedPromptly(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		wallet, stock := f.createWallet(0), f.createStock(0, 10)
		stopped := f.GetGroup(1)[:2]
		for _, node := range stopped {
			node.Crash()
		}
		f.RunFor(100 * time.Millisecond)
		f.requireStatus(newPurchase(f.NewTransactionID(1), wallet, stock).startCommit(f.client), kv.StatusRefused)
		startTime := f.GetTime()
		outcome := f.requireStatus(newPurchase(f.NewTransactionID(1), wallet, stock).startCommit(f.client), kv.StatusRefused)
		f.requireTrue(outcome.Refusal == kv.RefusalUnreachable && f.GetTime()-startTime < 100*time.Millisecond,
			"refusal %v after %v, expected a prompt unreachable", outcome.Refusal, f.GetTime()-startTime)
		for _, node := range stopped {
			node.Start()
		}
	})
}

// A round trip is longer than the response timeout after which a nearby shard counts as unavailable.
func TestDistantShardsCommit(t *testing.T) {
	c := newConfig(3)
	c.Cluster.NetworkLatency = 100 * time.Millisecond
	runScenario(t, c, func(f *fixture) {
		wallet, stock := f.createWallet(1), f.createStock(2, 10)
		outcome := f.requireStatus(newPurchase(f.NewTransactionID(0), wallet, stock).startCommit(f.client), kv.StatusCommitted)
		f.requireTrue(outcome.AttemptCount <= 3, "the purchase took %d attempts, expected at most one more per participant", outcome.AttemptCount)
	})
}
