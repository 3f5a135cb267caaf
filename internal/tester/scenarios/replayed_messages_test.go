package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// replayMessages delivers each message between nodes that passes filter after up to maxDelay, and half of them again
// after up to maxReplayDelay, to the receiving shard's leader of that time.
func (f *fixture) replayMessages(random *rand.Rand, maxDelay, maxReplayDelay time.Duration, filter simcluster.Filter) *simcluster.Rule {
	// Every order of magnitude of delay is likely.
	drawDelay := func(limit time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(limit))) >> random.IntN(8)
	}
	return f.DropMessages(func(m *simcluster.Message) bool {
		if m.From.IsClient() || m.To.IsClient() || !filter(m) {
			return false
		}
		f.ScheduleAction(drawDelay(maxDelay), func() { f.DeliverMessage(m) })
		if replay := *m; random.IntN(2) == 0 {
			f.ScheduleAction(drawDelay(maxReplayDelay), func() {
				if leader := f.FindLeader(m.To.GetShard()); leader != nil {
					replay.To = leader.Address
					f.DeliverMessage(&replay)
				}
			})
		}
		return true
	})
}

func (f *fixture) newRandom() *rand.Rand { return rand.New(rand.NewPCG(f.GetTraceHash(), 0)) }

// One client increments the counters of the shards in turn, so every state has descending counters that differ by at most 1. Its readers
// and restore points share overlapping barriers, whose messages are reordered and replayed, also while a shard has two leaders.
func TestBarriersWithReplayedMessagesShowOnlyRealStates(t *testing.T) {
	const shardCount, readerCount, maxReplayDelay = 3, 3, 300 * time.Millisecond
	runScenario(t, withBarrierReads(newDualLeaderConfig(shardCount)), func(f *fixture) {
		random, feed := f.newRandom(), f.CreateFeed(kv.Feed{Name: "all"}, true, nil)
		f.waitUntil("the feed exists", func() bool { return len(feed.Consumers) > 0 })
		var keys []string
		for shard := range keyspace.ShardID(shardCount) {
			keys = append(keys, f.createCounter("counter/", shard, 0))
		}
		readers := make([]*simulator.Client, readerCount)
		for index := range readers {
			readers[index] = f.addBarrierClient()
		}
		// Half of the time, each request that could advance the clock of shard 2 arrives late.
		f.DelayMessages(25*time.Millisecond, simcluster.MatchName("barrier-advance-request", "barrier-read-request", "feed-read-request"), matchToShard(2),
			func(*simcluster.Message) bool { return f.GetTime()/(200*time.Millisecond)%2 == 0 })
		replays := f.replayMessages(random, 30*time.Millisecond, maxReplayDelay, func(m *simcluster.Message) bool {
			return strings.HasPrefix(m.GetName(), "barrier-") || m.GetName() == "writers"
		})
		var increments, reads []*call
		f.client.Timeout = 2 * waitTimeout
		loads := []*load{
			f.startClosedLoop(1, func() *call {
				shard := keyspace.ShardID(len(increments) % shardCount)
				coordinator := simcluster.DrawOne(random, shard, shard, shard, (shard+1)%shardCount)
				increments = append(increments, f.startCommit(coordinator, kv.Add(keys[shard], 1)))
				return increments[len(increments)-1]
			}),
			f.startOpenLoop(7*time.Millisecond, func() *call {
				reads = append(reads, readers[random.IntN(readerCount)].Read(keys...))
				return reads[len(reads)-1]
			}),
			f.startOpenLoop(90*time.Millisecond, func() *call { return readers[0].TakeRestorePoint(feed) }),
		}
		f.RunFor(500 * time.Millisecond)
		deposed, _ := f.deposeLeader(keyspace.ShardID(random.IntN(2)))
		readers[1] = f.addClientOf(deposed)
		f.RunFor(time.Second)
		for _, l := range loads {
			l.stopCalls()
		}
		replays.Remove()
		f.RunFor(maxReplayDelay)
		f.HealFaults()
		f.requireTrue(f.countStatus(increments, kv.StatusCommitted) == len(increments), "not all %d increments have committed", len(increments))
		f.AwaitCalls(reads...)
		for _, read := range reads {
			if rows := read.Rows; read.Err == nil {
				f.requireTrue(rows[0].Counter >= rows[1].Counter && rows[1].Counter >= rows[2].Counter && rows[2].Counter >= rows[0].Counter-1, "a read returned %+v, which was never the state", rows)
			}
		}
		servedCount := simulator.GetEngineStatus(f.FindLeader(2)).Counters.BarrierReads
		f.requireTrue(servedCount >= 20, "barriers served %d reads, expected at least 20", servedCount)
	})
}

// Half of the buyers cannot pay, so that their members are aborted by their attempts, while prepares, votes and aborts are reordered and replayed.
func TestClaimsWithReplayedAbortsSellEachSeatOnce(t *testing.T) {
	const shardCount, seatCount, maxReplayDelay = 3, 2000, 300 * time.Millisecond
	kinds := []simcluster.Filter{
		matchKind(protocol.KindAbort), matchKind(protocol.KindPrepare), matchKind(protocol.KindMemberPrepares), matchKind(protocol.KindGroupVote), matchKind(protocol.KindGroupAborts),
	}
	runScenario(t, newDefaultConfig(shardCount), func(f *fixture) {
		random, coaches := f.newRandom(), f.createCoaches(1, 1, seatCount)
		wallets := []string{f.createCounter("counter/", 2, 0), f.createCounter("counter/", 2, seatCount)}
		replays := f.replayMessages(random, 60*time.Millisecond, maxReplayDelay, func(m *simcluster.Message) bool {
			return slices.ContainsFunc(kinds, func(isMatch simcluster.Filter) bool { return isMatch(m) })
		})
		var purchases []*call
		var tickets []string
		f.client.Timeout = waitTimeout
		l := f.startOpenLoop(4*time.Millisecond, func() *call {
			ticket := f.NewKey("ticket/", keyspace.ShardID(2*random.IntN(2)))
			purchase := f.startCommit(keyspace.ShardID(2*random.IntN(2)), claimAdjacentSeats(coaches, 1), kv.Add(wallets[random.IntN(2)], -1), kv.PutWithSelections(ticket, nil))
			purchases, tickets = append(purchases, purchase), append(tickets, ticket)
			return purchase
		})
		f.RunFor(300 * time.Millisecond)
		f.crashLeader(keyspace.ShardID(random.IntN(shardCount)))
		f.RunFor(300 * time.Millisecond)
		l.stopCalls()
		replays.Remove()
		f.RunFor(maxReplayDelay)
		f.AwaitCalls(purchases...)
		soldSeats := make([]byte, seatCount)
		for index, purchase := range purchases {
			if outcome := f.requireStatus(purchase, kv.StatusCommitted, kv.StatusRejected); outcome.Status == kv.StatusCommitted {
				seat := outcome.Selections[0].Units[0]
				soldSeats[seat]++
				f.requireBytes(tickets[index], fmt.Appendf(nil, "\n"+`[{"key":%q,"units":[%d]}]`, coaches[0], seat)...)
			}
		}
		f.requireBytes(coaches[0], soldSeats...)
	})
}
