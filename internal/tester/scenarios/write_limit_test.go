package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// writeLimit, in bytes a second, is a quarter of what startLimitedPuts offers.
	writeLimit                    = 50_000
	limitedShard keyspace.ShardID = 1
)

func (f *fixture) setWriteLimit(bytesPerSecond float64, pressure rowstore.WritePressure, nodes ...*simcluster.Node) {
	for _, node := range nodes {
		node.SetWriteLimit(bytesPerSecond, pressure)
	}
}

// startLimitedPuts offers 200 puts of 1,000 bytes a second to limitedShard.
func (f *fixture) startLimitedPuts(coordinator keyspace.ShardID) *load {
	f.client.Timeout = 2 * time.Second
	return f.startOpenLoop(5*time.Millisecond, func() *call {
		return f.client.Commit(f.NewTransactionID(coordinator), kv.Put(f.NewKey("row/", limitedShard), make([]byte, 1000)), kv.Put(f.NewKey("row/", coordinator), nil))
	})
}

// All replicas are at their limit, so a change of leader would only add unknown outcomes.
func TestWriteLimitRefusesTheExcessAndKeepsTheLeader(t *testing.T) {
	const duration = 3 * time.Second
	for _, coordinator := range []keyspace.ShardID{limitedShard, 0} {
		t.Run(fmt.Sprint("coordinator ", coordinator), func(t *testing.T) {
			t.Parallel()
			runOnce(t, newConfig(2), func(f *fixture) {
				counter, reader, leader := f.createCounter("counter/", limitedShard, 0), f.AddClient(0), f.FindLeader(limitedShard)
				term := leader.GetStatus().Term
				f.setWriteLimit(writeLimit, rowstore.PressureAtLimit, f.GetGroup(limitedShard)...)
				l := f.startLimitedPuts(coordinator)
				failureCounts := map[string]int{}
				l.onEnd = func(c *call) {
					if c.Outcome.Status != kv.StatusCommitted && c.Outcome.Refusal != kv.RefusalOverloaded {
						failureCounts[fmt.Sprint(c.Outcome.Status, " ", c.Outcome.Refusal)]++
					}
				}
				f.RunFor(duration)
				startBytes := leader.Store.GetWriteLimit().WrittenBytes
				f.RunFor(duration)
				rate := float64(leader.Store.GetWriteLimit().WrittenBytes-startBytes) / duration.Seconds()
				f.requireTrue(rate > 0.8*writeLimit && rate < 1.2*writeLimit, "the leader wrote %.0f bytes a second, expected about %d", rate, writeLimit)
				f.requireReadWithin(reader, counter, 50*time.Millisecond)
				f.requireTrue(len(failureCounts) == 0, "the failures are %v, expected only refusals as overloaded", failureCounts)
				f.requireTrue(leader.GetStatus().Term == term, "the term is %d, expected %d", leader.GetStatus().Term, term)

				f.setWriteLimit(0, rowstore.PressureNone, f.GetGroup(limitedShard)...)
				f.RunFor(2 * time.Second)
				f.requireOnlyCommits(l, time.Second)
				l.stopCalls()
			})
		})
	}
}

func TestWriteLimitOfOneStoreMovesTheLeader(t *testing.T) {
	t.Parallel()
	runOnce(t, newDefaultConfig(2), func(f *fixture) {
		slowNode := f.FindLeader(limitedShard)
		f.setWriteLimit(writeLimit, rowstore.PressureAtLimit, slowNode)
		l := f.startLimitedPuts(limitedShard)
		f.waitUntil("another replica leads", func() bool { leader := f.FindLeader(limitedShard); return leader != nil && leader != slowNode })
		// The limit of a follower slows no commit.
		f.RunFor(2 * time.Second)
		f.requireOnlyCommits(l, 2*time.Second)
		l.stopCalls()
	})
}

// The large transaction uses the limit of the next 8 s.
func TestWriteLimitKeepsAShareForSmallTransactions(t *testing.T) {
	t.Parallel()
	runOnce(t, newConfig(2), func(f *fixture) {
		f.setWriteLimit(writeLimit, rowstore.PressureNone, f.GetGroup(limitedShard)...)
		f.RunFor(100 * time.Millisecond)
		var puts []kv.Operation
		for range 8 {
			puts = append(puts, kv.Put(f.NewKey("large/", limitedShard), make([]byte, writeLimit)))
		}
		f.requireStatus(f.client.Commit(f.NewTransactionID(limitedShard), puts...), kv.StatusCommitted)
		f.client.Timeout = time.Second
		l := f.startUncontendedCommits(2, 40)
		f.requireOnlyCommits(l, 3*time.Second)
		l.stopCalls()
	})
}
