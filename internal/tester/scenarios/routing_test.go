package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/reshard"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// These scenarios give clients and coordinators maps that are out of date, or ahead of a shard. Each new client has the initial map.

var matchShardMaps = simcluster.MatchName("shard-map")

func runRoutingScenario(t *testing.T, shardCount int, script func(f *fixture)) {
	c := newConfig(shardCount)
	c.HasMigrations = true
	runSeeds(t, c, 2, script)
	runSeeds(t, withIntents(c), 1, script)
}

func (f *fixture) startKeyMigration(target keyspace.ShardID, keys ...string) *simulator.Resharder {
	slots := &keyspace.SlotSet{}
	for _, key := range keys {
		slots.AddSlot(keyspace.GetSlot(key))
	}
	return f.StartResharder(reshard.Goal{Slots: slots, Target: target})
}

// migrateWithoutPurge leaves the source with its copy of the rows, and the other shards with their maps, until the result is called.
func (f *fixture) migrateWithoutPurge(target keyspace.ShardID, keys ...string) (resume func()) {
	f.t.Helper()
	isFromTarget := simcluster.MatchFrom(f.listShardNodes(target)...)
	rule := f.DropMessages(func(m *simcluster.Message) bool {
		return matchShardMaps(m) || m.GetName() == "slot-offer" && isFromTarget(m)
	})
	resharder := f.startKeyMigration(target, keys...)
	f.waitForOwner(target, keys[0])
	resharder.Stop()
	return rule.Remove
}

func (f *fixture) ownsKey(shard keyspace.ShardID, key string) bool {
	leader := f.FindLeader(shard)
	return leader != nil && leader.GetMigrationState().Ownership.Slots.ContainsKey(key)
}

func (f *fixture) waitForOwner(shard keyspace.ShardID, key string) {
	f.t.Helper()
	f.waitUntil("the target has adopted the key", func() bool { return f.ownsKey(shard, key) })
}

func (f *fixture) waitForPurge(source keyspace.ShardID) {
	f.t.Helper()
	f.waitUntil("the source has purged its rows", func() bool { return f.FindLeader(source).GetMigrationState().Phase == protocol.MigrationIdle })
}

func (f *fixture) setShardCount(shardCount int) {
	f.t.Helper()
	resharder := f.StartResharder(reshard.Goal{ShardCount: shardCount})
	resharder.AwaitGoal()
	f.requireTrue(resharder.Err == nil, "the change to %d shards failed with %v", shardCount, resharder.Err)
}

// newCurrentID returns an unused ID whose outcome row is on shard now.
func (f *fixture) newCurrentID(shard keyspace.ShardID) string {
	for index := 0; ; index++ {
		if id := f.NewTransactionID(keyspace.ShardID(index % f.GetSlotMap().GetShardCount())); f.GetLatestSlotMap().GetTransactionShard(id) == shard {
			return id
		}
	}
}

func (f *fixture) addCurrentClient() *simulator.Client {
	client := f.AddClient(0)
	client.GetSession().MergeKeyspace(f.GetLatestSlotMap())
	return client
}

func (f *fixture) listShardNodes(shard keyspace.ShardID) (addresses []wire.Address) {
	for _, node := range f.GetGroup(shard) {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

func (f *fixture) requireScannedKeys(scan *call, expected ...string) {
	f.t.Helper()
	f.AwaitCalls(scan)
	f.requirePageKeys(scan.Page, scan.Err, expected...)
}

func (f *fixture) requirePageKeys(page session.ScanPage, err error, expected ...string) {
	f.t.Helper()
	var actual []string
	for _, entry := range page.Entries {
		actual = append(actual, entry.Key)
	}
	expected = slices.Sorted(slices.Values(expected))
	f.requireTrue(err == nil && slices.Equal(actual, expected), "the scan has the keys %q with error %v, expected %q", actual, err, expected)
}

func (f *fixture) requireShardScan(client *simulator.Client, options session.Options, shard keyspace.ShardID, expected ...string) {
	f.t.Helper()
	var page session.ScanPage
	var scanErr error
	f.AwaitStep(func(done func()) {
		client.GetSession().ScanShard(options, shard, session.ScanRequest{}, func(result session.ScanPage, err error) { page, scanErr = result, err; done() })
	})
	f.requirePageKeys(page, scanErr, expected...)
}

func (f *fixture) startSnapshot(client *simulator.Client) (awaitSnapshot func() session.Options) {
	var timestamp uint64
	client.GetSession().OpenSnapshot(session.Options{}, func(opened uint64, _ error) { timestamp = opened })
	return func() session.Options {
		f.t.Helper()
		f.waitUntil("the snapshot is open", func() bool { return timestamp != 0 })
		return session.AtSnapshot(session.Options{}, timestamp)
	}
}

func (f *fixture) requireSnapshotCounter(client *simulator.Client, snapshot session.Options, key string, expected int64) {
	f.t.Helper()
	var read session.ReadResult
	var readErr error
	f.AwaitStep(func(done func()) {
		client.GetSession().Read(snapshot, []string{key}, func(result session.ReadResult, err error) { read, readErr = result, err; done() })
	})
	f.requireTrue(readErr == nil && read.Rows[0].Counter == expected, "the snapshot has %+v with error %v, expected the counter %d", read.Rows, readErr, expected)
}

func (f *fixture) closeSnapshotOf(snapshot session.Options) {
	f.AwaitStep(func(done func()) {
		f.client.GetSession().CloseSnapshot(session.Options{}, exchange.GetSnapshotTimestamp(snapshot), func(error) { done() })
	})
}

// Rule: a participant verifies its keys, and its vote has its map.
func TestRoutingOfAStaleCoordinatorIsCorrectedByAVote(t *testing.T) {
	for name, newOperation := range map[string]func(key string) kv.Operation{
		"member": func(key string) kv.Operation { return kv.Add(key, -1) },
		"branch": func(key string) kv.Operation { return kv.PutCounter(key, 9, 0, 10) },
	} {
		t.Run(name, func(t *testing.T) {
			runRoutingScenario(t, 3, func(f *fixture) {
				key := f.createCounter("counter", 1, 10)
				defer f.migrateWithoutPurge(2, key)()
				f.commitOperations(0, newOperation(key))
				f.client = f.addCurrentClient()
				read := f.client.Read(key)
				f.AwaitCalls(read)
				f.requireTrue(read.Err == nil && read.Rows[0].Counter == 9, "the target has %+v with error %v, expected 9", read.Rows, read.Err)
			})
		})
	}
}

// Rule: every kind of call by a stale client reaches the new owner, although the former one still has the rows.
func TestRoutingOfAStaleClientIsOnlySlower(t *testing.T) {
	runRoutingScenario(t, 3, func(f *fixture) {
		key, neighbor, unusedID, committedID := f.createCounter("counter", 1, 10), f.createCounter("counter", 1, 20), f.NewTransactionID(1), f.NewTransactionID(1)
		defer f.migrateWithoutPurge(2, key, keyspace.OutcomePrefix+unusedID, keyspace.OutcomePrefix+committedID)()
		f.requireStatus(f.client.Commit(committedID, kv.Add(key, -1)), kv.StatusCommitted)
		f.requireTrue(f.client.GetSession().GetKeyspace().GetShard(key) == 2, "the client has not learned the map from its commit")

		f.requireCounter(key, 9)
		f.requireBounds(key, 9, 9)
		bounds, read := f.AddClient(0).GetBounds(neighbor, key), f.AddClient(0).Read(neighbor, key)
		f.AwaitCalls(bounds, read)
		f.requireTrue(bounds.Err == nil && bounds.Bounds[0].Lowest == 20 && bounds.Bounds[1].Lowest == 9, "bounds are %+v with error %v, expected 20 and 9", bounds.Bounds, bounds.Err)
		f.requireTrue(read.Err == nil && read.Outcome.AttemptCount == 1, "the read has %d attempts and the error %v, expected 1 and none", read.Outcome.AttemptCount, read.Err)
		scan := f.AddClient(0).Scan(session.ScanRequest{})
		f.requireScannedKeys(scan, key, neighbor)
		f.requireStatus(f.AddClient(0).GetOutcome(committedID), kv.StatusCommitted)
		f.requireStatus(f.AddClient(0).ResolveOutcome(unusedID), kv.StatusAborted)
		f.requireStatus(f.AddClient(0).Transact(f.NewTransactionID(0), simulator.Transaction{Rounds: [][]string{{key}}, Decide: func(rows []kv.Row) []kv.Operation {
			return []kv.Operation{kv.PutCounter(key, rows[0].Counter-1, 0, 10)}
		}}), kv.StatusCommitted)
		f.requireCounter(key, 8)
	})
}

// Rule: a coordinator whose hint gives it a slot does not lock the slot's keys before it has adopted them.
func TestRoutingAheadOfTheAdoptionWaitsForIt(t *testing.T) {
	runRoutingScenario(t, 2, func(f *fixture) {
		key := f.createCounter("counter", 0, 10)
		handover := f.DeferMessages(simcluster.MatchName("slot-data"), func(*simcluster.Message) bool { return !f.ownsKey(0, key) })
		resharder := f.startKeyMigration(1, key)
		f.waitForMessage(handover)
		f.RunFor(20 * time.Millisecond)
		commit := f.addCurrentClient().Commit(f.NewTransactionID(1), kv.Add(key, -1))
		f.RunFor(100 * time.Millisecond)
		f.requireTrue(!commit.IsDone, "the commit has ended with %+v before the adoption", commit.Outcome)
		handover.Release()
		f.waitForOwner(1, key)
		adoptionTime := f.GetTime()
		f.requireStatus(commit, kv.StatusCommitted)
		f.requireTrue(f.GetTime()-adoptionTime < 60*time.Millisecond, "the commit ended %v after the adoption, expected one quick retry", f.GetTime()-adoptionTime)
		resharder.AwaitGoal()
	})
}

// Rule: a coordinator checks its own keys when it locks them, and not when the request arrives.
func TestRoutingRefusesATransactionWhoseSlotLeavesBeforeItsAttempt(t *testing.T) {
	c := newConfig(2)
	c.HasMigrations, c.Transaction.StagedChunkBytes = true, 64
	runSeeds(t, c, 2, func(f *fixture) {
		key := f.createCounter("counter", 0, 10)
		operations := []kv.Operation{kv.Add(key, -1)}
		for range 200 {
			operations = append(operations, kv.Put(f.NewKey("staged", 0), make([]byte, 128)))
		}
		commit := f.client.Commit(f.NewTransactionID(0), operations...)
		f.startKeyMigration(1, key).AwaitGoal()
		f.requireTrue(!commit.IsDone, "the commit has ended before the migration")
		f.requireStatus(commit, kv.StatusCommitted)
		f.requireCounter(key, 9)
	})
}

// Rule: a freeze wounds the holders of its keys, so none delays the release by a wait on another shard.
func TestRoutingEndsAnAttemptThatWaitsElsewhereWithAFrozenKey(t *testing.T) {
	for name, coordinator := range map[string]keyspace.ShardID{"at the source": 0, "at another shard": 3} {
		t.Run(name, func(t *testing.T) {
			runRoutingScenario(t, 4, func(f *fixture) {
				key, lockedKey := f.createCounter("counter", 0, 10), f.NewKey("locked", 1)
				decisions := f.DeferMessages(matchDecisions, simcluster.MatchFrom(f.listShardNodes(2)...))
				f.commitOperations(2, kv.Put(lockedKey, nil))
				commit := f.client.Commit(f.NewTransactionID(coordinator), kv.Add(key, -1), kv.Put(lockedKey, []byte("later")))
				f.RunFor(20 * time.Millisecond)
				f.requireTrue(simulator.GetEngineStatus(f.FindLeader(0)).LockCount > 0, "the waiting attempt has no lock at the source")
				resharder := f.startKeyMigration(1, key)
				f.requireTrue(f.RunUntil(500*time.Millisecond, func() bool { return f.ownsKey(1, key) }), "the waiting attempt delays the migration")
				decisions.Release()
				f.requireStatus(commit, kv.StatusCommitted)
				resharder.AwaitGoal()
				f.requireCounter(key, 9)
			})
		})
	}
}

// Rule: a token from one owner is stale at the next, although both have the same term and no count for the absent row.
func TestRoutingInvalidatesTheReadsOfAFormerOwner(t *testing.T) {
	runRoutingScenario(t, 2, func(f *fixture) {
		key, runCount := f.NewKey("absent", 0), 0
		transact := f.client.Transact(f.NewTransactionID(1), simulator.Transaction{Rounds: [][]string{{key}}, ThinkTime: time.Second, Decide: func([]kv.Row) []kv.Operation {
			runCount++
			return []kv.Operation{kv.Put(key, nil)}
		}})
		f.RunFor(50 * time.Millisecond)
		f.startKeyMigration(1, key).AwaitGoal()
		f.requireStatus(transact, kv.StatusCommitted)
		f.requireTrue(runCount == 2, "the function ran %d times, expected a rerun at the new owner", runCount)
	})
}

// Rule: a page checks its slots again when it reads them.
func TestRoutingRepeatsAPageWhoseSlotLeavesDuringItsWait(t *testing.T) {
	runRoutingScenario(t, 3, func(f *fixture) {
		key, preparedKey := f.createCounter("counter", 0, 10), f.NewKey("prepared", 0)
		decisions := f.DeferMessages(matchDecisions)
		f.commitOperations(2, kv.Put(preparedKey, nil))
		scan := f.AddClient(0).Scan(session.ScanRequest{})
		f.RunFor(20 * time.Millisecond)
		f.startKeyMigration(1, key).AwaitGoal()
		f.waitForPurge(0)
		f.requireTrue(!scan.IsDone, "the scan has not waited for the prepared writer")
		decisions.Release()
		f.requireScannedKeys(scan, key, preparedKey)
	})
}

// Rule: ScanShard has the slots of the initial map, also of the rows that a snapshot has preserved.
func TestRoutingKeepsTheDivisionOfScansByShard(t *testing.T) {
	runRoutingScenario(t, 2, func(f *fixture) {
		key, resident := f.createCounter("counter", 0, 10), f.createCounter("counter", 1, 20)
		f.startKeyMigration(1, key).AwaitGoal()
		captures := f.DeferMessages(simcluster.MatchName("cut-capture-request"))
		awaitSnapshot := f.startSnapshot(f.AddClient(0))
		f.waitForMessage(captures)
		f.commitOperations(1, kv.Add(key, -1))
		captures.Release()
		snapshot := awaitSnapshot()
		for _, options := range []session.Options{{}, snapshot} {
			f.requireShardScan(f.AddClient(0), options, 0, key)
			f.requireShardScan(f.AddClient(0), options, 1, resident)
		}
		f.closeSnapshotOf(snapshot)
	})
}

// Rule: a shard is armed only with its own slots in the cut's map.
func TestRoutingCorrectsTheMapOfACut(t *testing.T) {
	runRoutingScenario(t, 2, func(f *fixture) {
		key := f.createCounter("counter", 0, 10)
		f.startKeyMigration(1, key).AwaitGoal()
		f.commitOperations(1, kv.Add(key, -1))
		backup := f.AddClient(0).Backup()
		f.AwaitCalls(backup)
		f.requireTrue(backup.Err == nil, "the backup of a stale client failed with %v", backup.Err)
	})
}

// Rule: a migration ends the cuts that its shards have armed. The target's later commits are below the cut, and in no view.
func TestRoutingAbandonsACutThatAMigrationOvertakes(t *testing.T) {
	runRoutingScenario(t, 3, func(f *fixture) {
		key := f.createCounter("counter", 0, 10)
		decisions, wounds := f.DeferMessages(matchDecisions), f.ObserveMessages(simcluster.MatchName("wound"))
		f.commitOperations(2, kv.PutCounter(key, 9, 0, 10))
		resharder := f.startKeyMigration(1, key)
		f.waitForMessage(wounds)
		advances := f.DeferMessages(simcluster.MatchName("barrier-advance-request"))
		backup := f.AddClient(0).Backup()
		f.waitForMessage(advances)
		decisions.Release()
		f.waitForOwner(1, key)
		f.commitOperations(1, kv.Add(key, -1))
		advances.Release()
		f.AwaitCalls(backup)
		f.requireTrue(errors.Is(backup.Err, simulator.ErrBackupFailed), "the backup ended with the error %v, expected a failed attempt", backup.Err)
		resharder.AwaitGoal()
	})
}

// Rule: a snapshot is read by its own map, whichever the reader has.
func TestRoutingReadsASnapshotByItsOwnMap(t *testing.T) {
	runRoutingScenario(t, 2, func(f *fixture) {
		key := f.createCounter("counter", 1, 10)
		first := f.startSnapshot(f.client)()
		f.setShardCount(3)
		f.startKeyMigration(2, key).AwaitGoal()
		f.commitOperations(0, kv.Add(key, -1))
		second := f.startSnapshot(f.client)()
		f.startKeyMigration(0, key).AwaitGoal()
		f.commitOperations(0, kv.Add(key, -1))
		for index, snapshot := range []session.Options{first, second} {
			for _, client := range []*simulator.Client{f.client, f.AddClient(0), f.addCurrentClient()} {
				f.requireSnapshotCounter(client, snapshot, key, int64(10-index))
			}
			f.requireShardScan(f.AddClient(0), snapshot, 1, key)
			f.closeSnapshotOf(snapshot)
		}
	})
}

// Rule: a view refuses the keys of other views. This reader's map is initial, and no change of the shard count corrects it.
func TestRoutingOfAStaleSnapshotReaderIsCorrectedByTheView(t *testing.T) {
	runRoutingScenario(t, 2, func(f *fixture) {
		key := f.createCounter("counter", 0, 10)
		defer f.migrateWithoutPurge(1, key)()
		f.commitOperations(1, kv.Add(key, -1))
		snapshot := f.startSnapshot(f.client)()
		f.requireSnapshotCounter(f.AddClient(0), snapshot, key, 9)
		f.closeSnapshotOf(snapshot)
	})
}

// Rule: a watch follows its slot, and its position never decreases, although the target's log is shorter.
func TestRoutingMovesAWatchWithItsSlot(t *testing.T) {
	runRoutingScenario(t, 2, func(f *fixture) {
		keys, source := []string{watchedPrefix + "a", watchedPrefix + "b"}, f.GetSlotMap().GetShard(watchedPrefix)
		recorded := f.RecordWatchedRows(keys...)
		for index := range 60 {
			f.commitOperations(source, kv.Put(keys[index%2], fmt.Append(nil, index)))
		}
		watcher := recorded.StartWatch(f.AddClient(0), watchedPrefix)
		f.waitUntil("the watch is current", watcher.IsCurrent)
		for index, target := range []keyspace.ShardID{1 - source, source} {
			resume := f.migrateWithoutPurge(target, watchedPrefix)
			f.commitOperations(target, kv.Delete(keys[index]), kv.Put(keys[1-index], []byte("migrated")))
			f.requireTrue(f.RunUntil(time.Second, watcher.IsCurrent), "the watch has %+v and the error %v, expected the current rows", watcher.State, watcher.Err)
			resume()
			f.waitForPurge(1 - target)
		}
		watcher.Stop()
	})
}

// Rule: a client or a leader that cannot reach a former owner asks other shards for their maps.
func TestRoutingPassesAFormerOwnerThatIsDown(t *testing.T) {
	runRoutingScenario(t, 3, func(f *fixture) {
		key, announcements := f.createCounter("counter", 1, 10), f.DropMessages(matchShardMaps)
		f.startKeyMigration(2, key).AwaitGoal()
		announcements.Remove()
		for _, node := range f.GetGroup(1) {
			node.Crash()
		}
		f.requireCounter(key, 10)
		f.commitOperations(0, kv.Add(key, -1))
	})
}

// Rule: a shard ends what it has with a removed shard, which can no longer answer.
func TestRoutingEndsTheWorkOfARemovedShard(t *testing.T) {
	runRoutingScenario(t, 3, func(f *fixture) {
		counter, putKey, removedKey := f.createCounter("counter", 0, 10), f.NewKey("put", 0), f.NewKey("removed", 2)
		removed := f.listShardNodes(2)
		f.DropMessages(simcluster.MatchFrom(removed...), simcluster.MatchName("acknowledge", "abort"))
		f.commitOperations(0, kv.Put(removedKey, nil))
		// These attempts prepare on shard 0, and expire without the vote of shard 1.
		prepares := f.DropMessages(simcluster.MatchFrom(removed...), simcluster.MatchTo(f.listShardNodes(1)...), simcluster.MatchName("prepare"))
		f.client.Timeout = 300 * time.Millisecond
		for _, operation := range []kv.Operation{kv.Add(counter, -10), kv.Put(putKey, nil)} {
			f.requireStatus(f.client.Commit(f.NewTransactionID(2), operation, kv.Put(f.NewKey("other", 1), nil)), kv.StatusRefused, kv.StatusUnknown)
		}
		prepares.Remove()
		f.setShardCount(2)
		f.client.Timeout = time.Second
		f.commitOperations(0, kv.Add(counter, -10), kv.Put(putKey, nil))
	})
}

// Rule: a freeze ends the barrier reads of its slots, which would delay the release or miss the target's commits.
func TestRoutingEndsABarrierReadOfAFrozenKey(t *testing.T) {
	c := withBarrierReads(newConfig(3))
	c.HasMigrations = true
	runSeeds(t, c, 2, func(f *fixture) {
		migrating, staying, reader := f.createCounter("counter/", 1, 0), f.createCounter("counter/", 0, 0), f.addBarrierClient()
		lateBarrier := f.DeferMessages(simcluster.MatchName("barrier-request"))
		read := reader.Read(migrating, staying)
		f.waitForMessage(lateBarrier)
		startTime := f.GetTime()
		f.migrateWithoutPurge(2, migrating)()
		f.requireTrue(f.GetTime()-startTime < 400*time.Millisecond && !read.IsDone, "the migration took %v, expected it to end before the read", f.GetTime()-startTime)
		f.commitOperations(0, kv.Add(migrating, 1), kv.Add(staying, 1))
		lateBarrier.Release()
		f.requireCounters(read, 1, 1)
	})
}

// Rule: a feed's reader that has slept through changes of the shard count continues with the present shards.
func TestRoutingWakesClientsAfterSeveralShardCounts(t *testing.T) {
	runRoutingScenario(t, 4, func(f *fixture) {
		const selectedPrefix = "selected"
		feed := f.CreateFeed(kv.Feed{Name: "feed", Prefixes: []string{selectedPrefix}, PartitionCount: 2}, false, nil)
		f.waitUntil("the feed exists", func() bool { return feed.Consumers != nil })
		var keys []string
		for index := range 12 {
			keys = append(keys, f.createCounter("counter", keyspace.ShardID(index%4), 100))
		}
		f.commitOperations(1, kv.Put(selectedPrefix, nil))
		feed.Drain()
		sleepers := []*simulator.Client{f.AddClient(0)}
		requireService := func(client *simulator.Client) {
			for shard := range keyspace.ShardID(f.GetGroupCount()) {
				f.requireStatus(client.Commit(f.newCurrentID(shard), kv.Add(keys[shard], -1), kv.Add(keys[shard+6], -1)), kv.StatusCommitted)
			}
			f.requireScannedKeys(client.Scan(session.ScanRequest{Prefix: "counter"}), keys...)
			audit := client.AuditSnapshot("counter", keys...)
			f.AwaitCalls(audit)
			f.requireTrue(audit.Err == nil, "the snapshot failed with %v", audit.Err)
		}
		f.setShardCount(6)
		connected, unconnected := f.addCurrentClient(), f.addCurrentClient()
		requireService(connected)
		sleepers = append(sleepers, f.addCurrentClient())
		f.setShardCount(4)
		requireService(connected)
		f.requireScannedKeys(unconnected.Scan(session.ScanRequest{Prefix: "counter"}), keys...)
		f.setShardCount(6)
		for _, client := range sleepers {
			requireService(client)
		}
		for _, shard := range []keyspace.ShardID{5, 4, 3, 2, 1, 0} {
			f.requireStatus(f.client.Commit(f.newCurrentID(shard), kv.Put(selectedPrefix, nil)), kv.StatusCommitted)
		}
		// The readers of the first Drain are still open. FinishScenario would replace them.
		for range 5 {
			for _, consumer := range feed.Consumers {
				f.AwaitStep(consumer.Poll)
			}
		}
	})
}
