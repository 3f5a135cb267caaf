package scenarios

import (
	"testing"
	"time"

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
