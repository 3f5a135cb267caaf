package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// A read that takes locks sends a second fetch.
func TestExactReadOfBusyShardsTakesLocksOnlyInAnOutage(t *testing.T) {
	const maxLatency = 3 * time.Second
	for name, c := range map[string]struct {
		failureDuration    time.Duration
		expectedFetchCount int
	}{"brief failures": {1500 * time.Millisecond, 1}, "outage": {time.Minute, 2}} {
		t.Run(name, func(t *testing.T) {
			runOnce(t, withBarrierReads(newConfig(2)), func(f *fixture) {
				counter, reader := f.createCounter("counter/", 1, 0), f.addBarrierClient()
				reader.Timeout = 10 * time.Second
				f.requireCounters(reader.Read(counter), 0)
				f.DelayMessages(20*time.Millisecond, simcluster.MatchName("barrier-read-arm-response"))
				for range 40 {
					f.requireCounters(reader.Read(counter), 0)
				}
				f.ScheduleAction(c.failureDuration, f.DropMessages(simcluster.MatchName("barrier-advance-request")).Remove)
				fetches := f.ObserveMessages(simcluster.MatchName("fetch-response"))
				f.requireReadWithin(reader, counter, maxLatency)
				f.requireTrue(len(fetches.Messages) == c.expectedFetchCount, "the read sent %d fetches, expected %d", len(fetches.Messages), c.expectedFetchCount)
			})
		})
	}
}

// The barrier takes longer than a third of the short timeout.
func TestShortTimeoutOfAnExactReadDelaysNoOther(t *testing.T) {
	const barrierDelay = 200 * time.Millisecond
	runScenario(t, withBarrierReads(newConfig(2)), func(f *fixture) {
		counter, reader := f.createCounter("counter/", 1, 0), f.addBarrierClient()
		f.DelayMessages(barrierDelay, simcluster.MatchName("barrier-response"))
		reader.Timeout = 10 * time.Second
		// The other two reads wait for the interval that this one's group begins.
		reader.Read(counter)
		f.RunFor(time.Millisecond)
		reader.Timeout = 350 * time.Millisecond
		reader.Read(counter)
		reader.Timeout = 10 * time.Second
		f.requireReadWithin(reader, counter, barrierDelay*5/4)
	})
}

func TestConcurrencyLimitCountsTheDecisionsThatAReadDefers(t *testing.T) {
	const clientCount, commitsPerClient = 4, 200
	runOnce(t, withBarrierReads(newConfig(3)), func(f *fixture) {
		counter := f.createCounter("counter/", 1, 0)
		var clients []*simulator.Client
		for range clientCount {
			clients = append(clients, f.addBarrierClient())
		}
		_, lateAdvance := f.startStalledRead(2, counter)
		var commits []*call
		for index := range clientCount * commitsPerClient {
			commits = append(commits, clients[index%clientCount].Commit(f.NewTransactionID(1), kv.Add(counter, 1)))
		}
		f.RunFor(5 * time.Millisecond)
		status := simulator.GetEngineStatus(f.FindLeader(1))
		f.requireTrue(f.getDeferralCount(1) > 0 && status.ActiveCount <= status.AdmissionLimit,
			"%d transactions run and %d were deferred, expected some deferred and at most %d running", status.ActiveCount, f.getDeferralCount(1), status.AdmissionLimit)
		lateAdvance.Release()
		for _, commit := range commits {
			f.requireStatus(commit, kv.StatusCommitted)
		}
	})
}

// The fetch stops many additions for longer than a group's interval, but waits only for those that were granted before it.
func TestLoneRewriteCommitsBesideSlowAdditions(t *testing.T) {
	const decisionDelay, maxLatency = 900 * time.Millisecond, 2 * time.Second
	runOnce(t, newConfig(2), func(f *fixture) {
		stock, wallet, rewriter := f.createStock(0, 1_000_000), f.createWallet(0), f.AddClient(0)
		buyerWallet := f.createWallet(1)
		f.client.Timeout, rewriter.Timeout = 10*time.Second, 10*time.Second
		f.DelayMessages(decisionDelay, matchDecisions, matchToShard(0))
		l := f.startOpenLoop(time.Millisecond, func() *call { return newPurchase(f.NewTransactionID(1), buyerWallet, stock).startCommit(f.client) })
		f.RunFor(2 * decisionDelay)
		startTime := f.GetTime()
		f.requireStatus(newPurchase(f.NewTransactionID(0), wallet, stock).startInteractive(rewriter, 0, false), kv.StatusCommitted)
		f.requireTrue(f.GetTime()-startTime <= maxLatency, "the rewrite took %v, expected at most %v", f.GetTime()-startTime, maxLatency)
		l.stopCalls()
	})
}

// rewriteBesideDistantAdditions starts a rewrite every rewriteInterval, and returns an error unless all commit. The additions
// of the distant coordinator are always older than a fetch when they pass it.
func (f *fixture) rewriteBesideDistantAdditions(additionInterval, rewriteInterval time.Duration) error {
	const distance, timeout, rewriteCount = 250 * time.Millisecond, 1800 * time.Millisecond, 5
	stock, rewriter := f.createStock(0, 1_000_000), f.AddClient(0)
	wallets := []string{f.createWallet(0), f.createWallet(1), f.createWallet(0)}
	f.client.Timeout, rewriter.Timeout = 10*time.Second, timeout
	f.DelayMessages(distance, matchFromShard(1), matchToShard(0))
	startPurchases := func(shard keyspace.ShardID, interval time.Duration) *load {
		return f.startOpenLoop(interval, func() *call {
			return newPurchase(f.NewTransactionID(shard), wallets[shard], stock).startCommit(f.client)
		})
	}
	local, distant := startPurchases(0, additionInterval), startPurchases(1, 20*time.Millisecond)
	var rewrites []*call
	for range rewriteCount {
		f.RunFor(rewriteInterval)
		rewrites = append(rewrites, newPurchase(f.NewTransactionID(0), wallets[2], stock).startInteractive(rewriter, 0, false))
	}
	f.AwaitCalls(rewrites...)
	local.stopCalls()
	distant.stopCalls()
	for index, rewrite := range rewrites {
		if rewrite.Outcome.Status != kv.StatusCommitted {
			return fmt.Errorf("rewrite %d is %v, expected a commit", index, rewrite.Outcome.Status)
		}
	}
	return nil
}

// At 6,000 additions a second, the pause of one rewrite makes the leader queue transactions.
func TestRewritesCommitBesideDistantAdditions(t *testing.T) {
	for name, intervals := range map[string]struct{ addition, rewrite time.Duration }{
		"lone, 1,000 additions a second":        {time.Millisecond, 1100 * time.Millisecond},
		"lone, 6,000 additions a second":        {time.Second / 6000, 1100 * time.Millisecond},
		"overlapping, 1,000 additions a second": {time.Millisecond, 450 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runOnce(t, newDistantAdditionsConfig(), func(f *fixture) {
				err := f.rewriteBesideDistantAdditions(intervals.addition, intervals.rewrite)
				f.requireTrue(err == nil, "%v", err)
			})
		})
	}
}

func TestKnownIssueOverlappingRewritesBesideDistantAdditions(t *testing.T) {
	runOnce(t, newDistantAdditionsConfig(), func(f *fixture) {
		knownbug.ExpectFailure(f.t, "Overlapping readers of a hot row can time out beside a distant coordinator", f.rewriteBesideDistantAdditions(time.Second/6000, 450*time.Millisecond))
	})
}

func newDistantAdditionsConfig() config {
	c := newConfig(2)
	c.Cluster.InvariantInterval = time.Second
	return c
}
