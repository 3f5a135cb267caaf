package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session/watch"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

const watchedPrefix = "map/{train}/"

var matchPolls = simcluster.MatchName("watch-request")

// watchFixture is a cluster of one shard, whose keys are recorded for watches.
type watchFixture struct {
	*fixture
	*simulator.WatchedRows
	keys []string
}

func runWatchScenario(t *testing.T, c config, keyCount int, script func(f *watchFixture)) {
	runScenario(t, c, func(f *fixture) {
		keys := make([]string, keyCount)
		for index := range keys {
			keys[index] = fmt.Sprintf("%s%05d", watchedPrefix, index)
		}
		script(&watchFixture{fixture: f, WatchedRows: f.RecordWatchedRows(keys...), keys: keys})
	})
}

func (f *watchFixture) putRows(value string, keys ...string) {
	var operations []kv.Operation
	for _, key := range keys {
		operations = append(operations, kv.Put(key, []byte(value)))
	}
	f.commitOperations(0, operations...)
}

func (f *watchFixture) deleteRows(keys ...string) {
	var operations []kv.Operation
	for _, key := range keys {
		operations = append(operations, kv.Delete(key))
	}
	f.commitOperations(0, operations...)
}

// startCurrentWatch also returns the replica that serves the watch.
func (f *watchFixture) startCurrentWatch() (*simulator.Watcher, *simulator.Client, *simcluster.Node) {
	client := f.AddClient(0)
	polls := f.ObserveMessages(matchPolls, simcluster.MatchFrom(client.Address))
	defer polls.Remove()
	watcher := f.StartWatch(client, watchedPrefix)
	f.waitUntil("the watch is current", watcher.IsCurrent)
	return watcher, client, f.GetNodes()[polls.Messages[len(polls.Messages)-1].To]
}

func (f *watchFixture) requireCurrentWithin(watcher *simulator.Watcher, timeout time.Duration) {
	f.t.Helper()
	f.requireTrue(f.RunUntil(timeout, watcher.IsCurrent), "after %v the watch has %+v and the error %v, expected the current rows", timeout, watcher.State, watcher.Err)
}

func TestWatchFollowsChangesAtAFollower(t *testing.T) {
	runWatchScenario(t, newConfig(1), 3, func(f *watchFixture) {
		f.putRows("first", f.keys[:2]...)
		watcher, _, server := f.startCurrentWatch()
		f.requireTrue(server != f.FindLeader(0), "the leader serves the watch")
		f.putRows("second", f.keys[2])
		f.deleteRows(f.keys[0])
		f.requireCurrentWithin(watcher, 500*time.Millisecond)

		stateCount := watcher.StateCount
		f.RunFor(5*watch.HeartbeatInterval + watch.PollInterval)
		f.requireTrue(watcher.StateCount-stateCount == 5 && len(watcher.State.Changes) == 0 && watcher.State.Staleness < 2*watch.PollInterval,
			"%d states in 5 s without a change, the last of which is %+v, expected 5 heartbeats", watcher.StateCount-stateCount, watcher.State)
	})
}

func TestWatchCoalescesChanges(t *testing.T) {
	runWatchScenario(t, newConfig(1), 1, func(f *watchFixture) {
		watcher, client, _ := f.startCurrentWatch()
		for _, test := range []struct{ readerCount, expectedCount int }{{1, 20}, {10_000, 10}, {1_000_000, 4}, {5000, 20}} {
			client.GetSession().SetWatchReaderCount(test.readerCount)
			f.RunFor(time.Second)
			initialCount := watcher.StateCount
			for startTime := f.GetTime(); f.GetTime() < startTime+2*time.Second; {
				f.commitOperations(0, kv.AddOrCreate(f.keys[0], 1, 0, 1<<40))
			}
			stateCount := watcher.StateCount - initialCount
			f.requireTrue(stateCount >= test.expectedCount*3/4 && stateCount <= test.expectedCount+1, "%d states for 2 s of changes, expected %+v", stateCount, test)
			f.requireCurrentWithin(watcher, time.Second)
		}
	})
}

// Rule: a replica that has not reached a watch's position does not answer it.
func TestWatchNeverGoesBackAtALaggingReplica(t *testing.T) {
	runWatchScenario(t, newConfig(1), 1, func(f *watchFixture) {
		f.putRows("first", f.keys...)
		watcher, _, server := f.startCurrentWatch()
		lagging := f.GetNodes()[(server.Address.GetReplica()+2)%3]
		appends := f.DeferMessages(simcluster.MatchTo(lagging.Address), simcluster.MatchName("MsgApp"))
		f.putRows("second", f.keys...)
		f.requireCurrentWithin(watcher, time.Second)
		polls := f.ObserveMessages(matchPolls, simcluster.MatchTo(lagging.Address))
		server.Crash()
		f.waitForMessage(polls)
		f.requireTrue(lagging.GetStatus().IsReady, "the lagging replica is not ready, so it refuses any poll")
		f.RunFor(3 * watch.PollInterval)
		f.requireTrue(len(polls.Messages) == 1, "the lagging replica got %d polls, expected that the watch leaves after 1", len(polls.Messages))
		appends.Release()
		f.putRows("third", f.keys...)
		f.requireCurrentWithin(watcher, 2*time.Second)
	})
}

// Rule: a replica without a leader sends its watches to another.
func TestWatchLeavesAFailedReplica(t *testing.T) {
	for name, injectFault := range map[string]func(*watchFixture, *simcluster.Node){
		"crashed": func(_ *watchFixture, server *simcluster.Node) { server.Crash() },
		"paused":  func(_ *watchFixture, server *simcluster.Node) { server.Pause() },
		"isolated from its group": func(f *watchFixture, server *simcluster.Node) {
			f.DropMessages(simcluster.MatchTo(server.Address), simcluster.MatchFrom(server.Address.ListPeers()...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWatchScenario(t, newConfig(1), 1, func(f *watchFixture) {
				watcher, _, server := f.startCurrentWatch()
				injectFault(f, server)
				f.putRows("after the fault", f.keys...)
				f.requireCurrentWithin(watcher, 2*time.Second)
			})
		})
	}
}

// Rule: a replica that began to follow a prefix after a watch's position sends it all rows.
func TestWatchGetsTheChangesBeforeItsNewReplicaLoadedThePrefix(t *testing.T) {
	runWatchScenario(t, newConfig(1), 2, func(f *watchFixture) {
		f.putRows("first", f.keys...)
		watcher, client, server := f.startCurrentWatch()
		f.DropMessages(simcluster.MatchFrom(client.Address), simcluster.MatchTo(server.Address))
		f.commitOperations(0, kv.Put(f.keys[0], []byte("second")), kv.Delete(f.keys[1]))
		f.requireCurrentWithin(watcher, 2*time.Second)
	})
}

func TestWatchReportsItsStalenessWithoutAMajority(t *testing.T) {
	runWatchScenario(t, newConfig(1), 1, func(f *watchFixture) {
		f.putRows("first", f.keys...)
		watcher, _, server := f.startCurrentWatch()
		for _, peer := range server.Address.ListPeers() {
			f.GetNodes()[peer].Crash()
		}
		f.RunFor(6 * time.Second)
		f.requireTrue(watcher.Err == nil && watcher.State.Staleness >= 3*time.Second, "the watch has %+v and the error %v, expected a staleness of at least 3 s", watcher.State, watcher.Err)
		for _, peer := range server.Address.ListPeers() {
			f.GetNodes()[peer].Start()
		}
		f.waitUntil("the watch is confirmed again", func() bool { return watcher.State.Staleness < 2*watch.PollInterval })
	})
}

// Rule: a page does not replace a change that was applied while it was read.
func TestWatchLoadsItsPrefixDuringChanges(t *testing.T) {
	runWatchScenario(t, newConfig(1), 2, func(f *watchFixture) {
		f.putRows("first", f.keys...)
		f.RunFor(time.Second)
		server := f.GetNodes()[2]
		var completeReads []func()
		scheduleRead := server.Store.Disk.ScheduleRead
		server.Store.Disk.ScheduleRead = func(complete func()) { completeReads = append(completeReads, complete) }
		first := f.StartWatch(f.AddClient(0), watchedPrefix)
		f.waitUntil("the page begins", func() bool { return len(completeReads) > 0 })
		f.commitOperations(0, kv.Put(f.keys[0], []byte("second")), kv.Delete(f.keys[1]))
		f.RunFor(time.Second)
		server.Store.Disk.ScheduleRead = scheduleRead
		completeReads[0]()
		second, _, secondServer := f.startCurrentWatch()
		f.requireTrue(secondServer == server && first.IsCurrent(), "the second watch is at %v, expected %v, and the first has %+v", secondServer.Address, server.Address, first.State)
		f.requireTrue(len(second.State.Rows.ListEntries()) == 1, "the watch has %+v, expected one row", second.State)
	})
}

// Rule: a watch learns of deletions whose tombstones its replica has discarded.
func TestWatchGetsManyDeletions(t *testing.T) {
	runWatchScenario(t, newConfig(1), 400, func(f *watchFixture) {
		f.putRows("first", f.keys...)
		watcher, _, _ := f.startCurrentWatch()
		f.deleteRows(f.keys[1:]...)
		f.requireCurrentWithin(watcher, time.Second)
	})
}

// Rule: a state transfer discards the replica's copy of a prefix.
func TestWatchIsCorrectAfterAStateTransfer(t *testing.T) {
	c := newConfig(1)
	c.Cluster.Options.RetainedLogBytes, c.Cluster.CheckpointWriteCount = 1, 4
	runWatchScenario(t, c, 2, func(f *watchFixture) {
		f.putRows("first", f.keys...)
		_, _, server := f.startCurrentWatch()
		isolation := f.IsolateNodes(server.Address)
		f.putRows("second", f.keys[0])
		for startTime := f.GetTime(); f.GetTime() < startTime+2*time.Second; f.RunFor(20 * time.Millisecond) {
			f.putRows("other", "unwatched")
		}
		isolation.Remove()
		f.waitUntil("the replica has installed a state transfer", func() bool {
			status := server.GetStatus()
			return status.IsReady && status.StateTransferInstallCount > 0
		})
		_, _, secondServer := f.startCurrentWatch()
		f.requireTrue(secondServer == server, "the second watch is at %v, expected %v", secondServer.Address, server.Address)
	})
}

func TestWatchEndsBeyondItsSizeLimit(t *testing.T) {
	runWatchScenario(t, newConfig(1), 5, func(f *watchFixture) {
		value := string(slices.Repeat([]byte("x"), kv.MaxWatchBytes/4-100))
		f.putRows(value, f.keys[:4]...)
		watcher, _, _ := f.startCurrentWatch()
		f.putRows(value, f.keys[4])
		f.waitUntil("the watch fails", func() bool { return watcher.Err != nil })
		f.requireTrue(errors.Is(watcher.Err, kv.ErrInvalid), "the error is %v, expected kv.ErrInvalid", watcher.Err)
		f.deleteRows(f.keys[0])
		f.RunFor(3 * time.Second)
		f.startCurrentWatch()
	})
}
