package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// blockUnits is the size of the block of openBlock, and blockedValue the counter before any of it is spent.
	blockUnits, blockedValue = 8, 98
	// recallTimeout is far below the lifetime of a block.
	recallTimeout = 60 * time.Millisecond
)

func newBlockConfig(shardCount int) config {
	c := newConfig(shardCount)
	c.Transaction.BlockHolderCount = 1
	return c
}

// openBlock returns a counter on shard 0, for whose decreases shard 1 has a block.
func (f *fixture) openBlock() (counter string) {
	counter = f.createCounter("counter/", 0, blockedValue+2)
	f.commitOperations(1, kv.Add(counter, -2))
	f.RunFor(10 * time.Millisecond)
	f.requireBounds(counter, blockedValue-blockUnits, blockedValue)
	return counter
}

// spendBlock takes one unit from the block of openBlock.
func (f *fixture) spendBlock(counter string) {
	f.t.Helper()
	expectedCount := f.GetBlockTotals().AdditionCount + 1
	f.commitOperations(1, kv.Add(counter, -1))
	f.requireTrue(f.GetBlockTotals().AdditionCount == expectedCount, "the addition did not use a block")
}

func (f *fixture) requireRecall(c *call) {
	f.t.Helper()
	f.requireTrue(f.RunUntil(recallTimeout, func() bool { return c.IsDone }) && c.Err == nil, "the call has no result after %v, and error %v", recallTimeout, c.Err)
}

// startHotAdditions takes single units of a new counter on shard 0, from shards 1 and 2, so fast that the
// default policy uses blocks.
func (f *fixture) startHotAdditions(value int64) (counter string, additions *load) {
	counter, number := f.createCounter("counter/", 0, value), 0
	return counter, f.startOpenLoop(100*time.Microsecond, func() *call {
		number++
		return f.client.Commit(f.NewTransactionID(keyspace.ShardID(1+number%2)), kv.Add(counter, -1))
	})
}

// runHotAdditions runs a script that calls startHotAdditions.
func runHotAdditions(t *testing.T, script func(f *fixture)) {
	if testing.Short() {
		t.Skip("simulates up to 70,000 transactions")
	}
	t.Parallel()
	c := newConfig(3)
	c.Cluster.SyncLatency = 5 * time.Millisecond
	runOnce(t, c, script)
}

// measureBlockShare runs for duration, and returns the share of the commits that used a block.
func (f *fixture) measureBlockShare(additions *load, duration time.Duration) float64 {
	before := f.GetBlockTotals().AdditionCount
	commitCount, _ := additions.measureCommits(duration)
	return float64(f.GetBlockTotals().AdditionCount-before) / float64(commitCount)
}

func TestHotCounterUsesBlocksUnlessItIsRead(t *testing.T) {
	runHotAdditions(t, func(f *fixture) {
		counter, additions := f.startHotAdditions(1_000_000)
		f.RunFor(300 * time.Millisecond)
		share := f.measureBlockShare(additions, time.Second)
		f.requireTrue(share > 0.98, "blocks served %.3f of the additions", share)

		reader := f.addBarrierClient()
		reads := f.startOpenLoop(500*time.Millisecond, func() *call { return reader.Read(counter) })
		f.RunFor(300 * time.Millisecond)
		share = f.measureBlockShare(additions, 1500*time.Millisecond)
		f.requireTrue(share == 0, "blocks served %.3f of the additions between exact reads", share)

		reads.stopCalls()
		f.RunFor(3500 * time.Millisecond)
		share = f.measureBlockShare(additions, 300*time.Millisecond)
		f.requireTrue(share > 0.98, "blocks served %.3f of the additions after the reads", share)
		additions.stopCalls()
	})
}

// A stalled participant makes many additions overlap, but the counter's rate is too low to pay for blocks.
func TestSlowAdditionsGetNoBlocks(t *testing.T) {
	runOnce(t, newConfig(4), func(f *fixture) {
		counter, votes := f.createCounter("counter/", 0, 1_000_000), f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(3))
		var calls []*call
		for index := range keyspace.ShardID(100) {
			calls = append(calls, f.client.Commit(f.NewTransactionID(1+index%2), kv.Add(counter, -1), kv.Put(f.NewKey("note", 3), nil)))
		}
		f.waitUntil("all additions are prepared", func() bool { return simulator.GetEngineStatus(f.FindLeader(0)).PreparedCount >= len(calls) })
		votes.Release()
		f.AwaitCalls(calls...)
		f.requireTrue(f.GetBlockTotals().GrantCount == 0, "block totals are %+v, expected no grant", f.GetBlockTotals())
	})
}

func TestBlocksEndBeforeTheCounterSellsOut(t *testing.T) {
	const value = 70_000
	runHotAdditions(t, func(f *fixture) {
		counter, additions := f.startHotAdditions(value)
		f.RunFor(7100 * time.Millisecond)
		additions.stopCalls()
		f.requireCounter(counter, 0)
		totals := f.GetBlockTotals()
		f.requireTrue(totals.AdditionCount > value/10 && totals.RecallCount == 0, "block totals are %+v, expected additions and no recall", totals)
	})
}

// Rule: whatever needs the exact row recalls its blocks, and then sees what they have spent.
func TestRuleExactAccessRecallsBlocks(t *testing.T) {
	const value = blockedValue - 1
	commit := func(f *fixture, expected kv.Status, operation kv.Operation) {
		c := f.client.Commit(f.NewTransactionID(2), operation)
		f.requireRecall(c)
		f.requireStatus(c, expected)
	}
	accesses := map[string]func(f *fixture, counter string){
		"read": func(f *fixture, counter string) {
			read := f.addBarrierClient().Read(counter)
			f.requireRecall(read)
			f.requireCounters(read, value)
		},
		"scan": func(f *fixture, counter string) {
			scan := f.client.Scan(session.ScanRequest{Prefix: counter})
			f.requireRecall(scan)
			f.requireTrue(scan.Page.Entries[0].Row.Counter == value, "the scan returned %+v, expected %d", scan.Page.Entries, value)
		},
		"transact": func(f *fixture, counter string) {
			transact := f.client.Transact(f.NewTransactionID(2), simulator.Transaction{
				Rounds: [][]string{{counter}}, Decide: func(rows []kv.Row) []kv.Operation { return []kv.Operation{kv.SetCounter(counter, 2*rows[0].Counter)} },
			})
			f.requireRecall(transact)
			f.requireCounter(counter, 2*value)
		},
		"last units":     func(f *fixture, counter string) { commit(f, kv.StatusCommitted, kv.Add(counter, -value)) },
		"spent unit":     func(f *fixture, counter string) { commit(f, kv.StatusRejected, kv.Add(counter, -value-1)) },
		"tight minimum":  func(f *fixture, counter string) { commit(f, kv.StatusCommitted, kv.SetMin(counter, value)) },
		"higher minimum": func(f *fixture, counter string) { commit(f, kv.StatusRejected, kv.SetMin(counter, value+1)) },
	}
	for name, access := range accesses {
		for _, c := range []config{newBlockConfig(3), withBarrierReads(newBlockConfig(3))} {
			t.Run(fmt.Sprint(name, " with barrier reads ", c.Transaction.DeferAllReads), func(t *testing.T) {
				runOnce(t, c, func(f *fixture) {
					counter := f.openBlock()
					f.spendBlock(counter)
					access(f, counter)
				})
			})
		}
	}
}

// startChargedIntent has shard 1 take a unit from the block of openBlock, and write on shard 2. It returns once
// the intent is applied.
func (f *fixture) startChargedIntent(client *simulator.Client, counter string) *call {
	countRecords := func() int { return simulator.GetEngineStatus(f.FindLeader(1)).DecisionCount }
	// The earlier decisions are forgotten meanwhile.
	f.RunFor(60 * time.Millisecond)
	expectedCount := countRecords() + 1
	addition := client.Commit(f.NewTransactionID(1), kv.Add(counter, -1), kv.Put(f.NewKey("note", 2), nil))
	f.waitUntil("the intent is applied", func() bool { return countRecords() == expectedCount })
	return addition
}

// Rule: a recalled block stays open for the attempts that have reserved units in it. They commit in one round.
func TestRuleRecallWaitsForReservations(t *testing.T) {
	runScenario(t, newBlockConfig(3), func(f *fixture) {
		counter := f.openBlock()
		votes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(2))
		addition := f.startChargedIntent(f.client, counter)
		read := f.AddClient(0).Read(counter)
		f.RunFor(30 * time.Millisecond)
		votes.Release()
		f.requireStatus(addition, kv.StatusCommitted)
		f.requireCounters(read, blockedValue-1)
		counters := simulator.GetEngineStatus(f.FindLeader(1)).Counters
		f.requireTrue(counters.BlockAdditions == 1 && counters.OneRoundCommits == counters.Committed, "counters are %+v, expected one round with a block", counters)
	})
}

// Rule: a recall wounds an attempt that keeps the block open while it waits for a lock.
//
// The older transaction holds the note and waits for the block. The addition has a reservation and waits for the note.
func TestRuleRecallWoundsBlockedIntent(t *testing.T) {
	runScenario(t, newBlockConfig(3), func(f *fixture) {
		counter, note := f.openBlock(), f.NewKey("note", 2)
		prepares := f.DeferMessages(simcluster.MatchName("prepare"), matchFromShard(2))
		older := f.client.Commit(f.NewTransactionID(2), kv.Put(note, nil), kv.SetCounter(counter, 50))
		f.waitForMessage(prepares)
		addition := f.client.Commit(f.NewTransactionID(1), kv.Add(counter, -1), kv.Put(note, nil))
		f.RunFor(10 * time.Millisecond)
		prepares.Release()
		f.requireRecall(older)
		f.requireStatus(addition, kv.StatusCommitted)
		f.requireCounter(counter, 49)
	})
}

// Rule: a block outlives its leader until the intents that name it are recovered. The deposed leader may have
// told their clients that they have committed.
func TestRuleRecoverySettlesReservations(t *testing.T) {
	for _, spentCount := range []int64{0, 1} {
		for heldMessage, commitCount := range map[string]uint64{"vote": 1, "prepare": 0} {
			t.Run(fmt.Sprint(spentCount, " spent, late ", heldMessage), func(t *testing.T) {
				runScenario(t, newBlockConfig(3), func(f *fixture) {
					counter := f.openBlock()
					if spentCount > 0 {
						f.spendBlock(counter)
					}
					lost := f.DropMessages(simcluster.MatchName(heldMessage))
					f.startChargedIntent(f.addClientOf(f.FindLeader(1)), counter)
					f.RunFor(20 * time.Millisecond)
					f.DropMessages(simcluster.MatchName("commit-request"))
					inquiries := f.DeferMessages(simcluster.MatchName("inquiry"), matchToShard(2))
					successor := f.crashLeader(1)
					lost.Remove()
					f.RunFor(time.Second)
					inquiries.Release()
					f.waitForRecovery(successor, commitCount, 1-commitCount)
					f.requireCounter(counter, blockedValue-spentCount-int64(commitCount))
				})
			})
		}
	}
}

// A block whose reservation is in doubt is in doubt too, although its coordinator answers. A read is
// therefore refused, and does not stop the additions behind it.
func TestBlockOfAnInDoubtRecoveryStopsNoOtherAddition(t *testing.T) {
	runScenario(t, newBlockConfig(3), func(f *fixture) {
		counter := f.openBlock()
		votes := f.DropMessages(simcluster.MatchName("vote"))
		f.startChargedIntent(f.client, counter)
		f.RunFor(20 * time.Millisecond)
		partition := f.IsolateNodes(getAddresses(f.GetGroup(2)...)...)
		successor := f.crashLeader(1)
		votes.Remove()
		f.RunFor(3 * time.Second)
		read := f.client.Read(counter)
		f.requireTrue(f.RunUntil(100*time.Millisecond, func() bool { return read.IsDone }) && read.Err != nil, "the read has error %v, expected a prompt refusal", read.Err)
		f.commitOperations(0, kv.Add(counter, -(blockedValue-blockUnits)))
		partition.Remove()
		f.waitForRecovery(successor, 1, 0)
		f.RunFor(time.Second)
		f.requireCounter(counter, blockUnits-1)
	})
}

// Rule: a block serves only additions in its direction, up to its size, on a shard that has nothing else to do.
func TestRuleBlockReplacesOnlyTheVoteThatItCovers(t *testing.T) {
	requests := map[string]func(f *fixture, counter string) *call{
		"increase": func(f *fixture, counter string) *call {
			return f.client.Commit(f.NewTransactionID(1), kv.Add(counter, 1))
		},
		"excess": func(f *fixture, counter string) *call {
			return f.client.Commit(f.NewTransactionID(1), kv.Add(counter, -blockUnits-1))
		},
		"repeated key": func(f *fixture, counter string) *call {
			return f.client.Commit(f.NewTransactionID(1), kv.Add(counter, -blockUnits), kv.Add(counter, -blockUnits))
		},
		"put": func(f *fixture, counter string) *call {
			return f.client.Commit(f.NewTransactionID(1), kv.PutCounter(counter, -1, -1, 0))
		},
		"read": func(f *fixture, counter string) *call {
			return f.client.Transact(f.NewTransactionID(1), simulator.Transaction{
				Rounds: [][]string{{f.NewKey("note", 0)}}, Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{kv.Add(counter, -1)} },
			})
		},
	}
	for name, request := range requests {
		t.Run(name, func(t *testing.T) {
			runOnce(t, newBlockConfig(2), func(f *fixture) {
				f.requireStatus(request(f, f.openBlock()), kv.StatusCommitted)
				f.requireTrue(f.GetBlockTotals().AdditionCount == 0, "the request used a block")
			})
		})
	}
}

// Rule: what a block has spent is durable with the transactions, and survives the leaders of both shards.
func TestRuleBlockSurvivesFailover(t *testing.T) {
	for shard := range keyspace.ShardID(2) {
		runScenario(t, newBlockConfig(2), func(f *fixture) {
			counter := f.openBlock()
			f.spendBlock(counter)
			f.spendBlock(counter)
			f.crashLeader(shard)
			f.requireCounter(counter, blockedValue-2)
		})
	}
}

// Rule: a query about an open block is not answered with an abort, although the block has no delivery.
//
// The counter's new leader asks for the result of every prepared branch.
func TestRuleOpenBlockIsNotPresumedAborted(t *testing.T) {
	runScenario(t, newBlockConfig(2), func(f *fixture) {
		counter := f.openBlock()
		f.spendBlock(counter)
		queries, leader := f.ObserveMessages(simcluster.MatchName("query")), f.FindLeader(0)
		leader.Replica.BeginHandOver()
		leader.Wake()
		f.waitForMessage(queries)
		f.RunFor(5 * time.Millisecond)
		f.spendBlock(counter)
		f.requireCounter(counter, blockedValue-2)
	})
}

// Rule: a block's additions are on the same side of a backup as their transactions.
func TestRuleBackupDividesABlock(t *testing.T) {
	runScenario(t, newBlockConfig(2), func(f *fixture) {
		counter := f.openBlock()
		f.spendBlock(counter)
		captures := f.ObserveMessages(simcluster.MatchName("cut-capture-request"))
		backup := f.AddClient(0).Backup()
		f.waitForMessage(captures)
		f.spendBlock(counter)
		f.AwaitCalls(backup)
		// The checker compares the backup's rows with the history.
		f.requireTrue(backup.Err == nil && f.GetBlockTotals().RecallCount == 0, "the backup has error %v, and the block totals are %+v", backup.Err, f.GetBlockTotals())
	})
}

// Rule: a barrier read has the additions of a block up to its timestamp, and no later one.
func TestRuleBarrierReadDividesABlock(t *testing.T) {
	runScenario(t, withBarrierReads(newBlockConfig(2)), func(f *fixture) {
		reader, counter := f.addBarrierClient(), f.openBlock()
		f.spendBlock(counter)
		recalls, confirmations := f.DeferMessages(simcluster.MatchName("wound")), f.ObserveMessages(simcluster.MatchName("barrier-release-response"))
		read := reader.Read(counter)
		f.waitForMessage(confirmations)
		f.spendBlock(counter)
		recalls.Release()
		f.requireCounters(read, blockedValue-1)
	})
}

// Rule: an addition from a block is ordered after the writes that preceded the grant.
//
// The clock of the counter's shard jumps between the offer and the grant.
func TestRuleBlockOrdersItsAdditionsAfterItsVote(t *testing.T) {
	runScenario(t, newBlockConfig(2), func(f *fixture) {
		counter := f.createCounter("counter/", 0, blockedValue)
		offers := f.ObserveMessages(simcluster.MatchName("offer"))
		first := f.client.Commit(f.NewTransactionID(1), kv.Add(counter, -2))
		f.waitForMessage(offers)
		requests := f.DeferMessages(simcluster.MatchName("prepare"))
		f.requireStatus(first, kv.StatusCommitted)
		writer := f.AddClient(0)
		writer.MinTimestamp = 1000
		put := f.requireStatus(writer.Commit(f.NewTransactionID(0), kv.SetCounter(counter, blockedValue)), kv.StatusCommitted)
		requests.Release()
		f.RunFor(10 * time.Millisecond)
		addition := f.requireStatus(f.client.Commit(f.NewTransactionID(1), kv.Add(counter, -1)), kv.StatusCommitted)
		f.requireTrue(f.GetBlockTotals().AdditionCount == 1 && addition.Timestamp > put.Timestamp,
			"the addition has timestamp %d after a put at %d, and the block totals are %+v", addition.Timestamp, put.Timestamp, f.GetBlockTotals())
	})
}

// A coordinator that is cut off keeps only the units of its block. Exact reads are refused until it returns.
func TestStrandedBlockStopsNoOtherAddition(t *testing.T) {
	runScenario(t, newBlockConfig(3), func(f *fixture) {
		counter := f.openBlock()
		f.spendBlock(counter)
		partition := f.IsolateNodes(getAddresses(f.GetGroup(1)...)...)
		f.RunFor(3 * time.Second)
		f.commitOperations(2, kv.Add(counter, -(blockedValue-blockUnits)))
		f.requireStatus(f.client.Commit(f.NewTransactionID(2), kv.Add(counter, -1)), kv.StatusRefused)
		read := f.client.Read(counter)
		f.AwaitCalls(read)
		f.requireTrue(read.Err != nil, "the read returned %+v while a block was in doubt", read.Rows)
		partition.Remove()
		f.RunFor(time.Second)
		f.requireCounter(counter, blockUnits-1)
	})
}
