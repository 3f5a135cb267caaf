package scenarios

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

const (
	testRetention = 400 * time.Millisecond
	year          = 365 * 24 * time.Hour
)

func newRetentionFixture(t *testing.T, cluster simcluster.Config) *fixture {
	c := newConfig(cluster.ShardCount)
	c.Cluster = cluster
	c.Cluster.ShardCount, c.Transaction.OutcomeRetention = 3, testRetention
	f := &fixture{Scenario: simulator.NewScenario(c), t: t}
	f.AwaitReadiness()
	f.client = f.AddClient(0)
	return f
}

// hasStoredKey reports whether any replica has key.
func (f *fixture) hasStoredKey(key string) bool {
	for _, node := range f.GetNodes() {
		if _, found := node.Store.PeekValue(key); found {
			return true
		}
	}
	return false
}

// repeatedID is a transaction that adds 1 to its own counter.
type repeatedID struct {
	id         string
	operations []kv.Operation
	calls      []*call
}

func (r *repeatedID) startCall(client *simulator.Client, random *rand.Rand) {
	switch random.IntN(6) {
	case 0:
		r.calls = append(r.calls, client.ResolveOutcome(r.id))
	case 1:
		r.calls = append(r.calls, client.GetOutcome(r.id))
	default:
		r.calls = append(r.calls, client.Commit(r.id, r.operations...))
	}
}

func TestRetentionNeverLetsAnIDCommitTwice(t *testing.T) {
	const idCount, callsPerID, duration = 60, 6, 3 * time.Second
	for seed := range uint64(5 * seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f, random := newRetentionFixture(t, simcluster.DrawConfig(seed)), rand.New(rand.NewPCG(seed, 0))
			drawTime := func() time.Duration { return time.Duration(random.Int64N(int64(duration / 2))) }
			transactions := make([]repeatedID, idCount)
			for index := range transactions {
				f.ScheduleAction(drawTime(), func() {
					r := &transactions[index]
					r.id, r.operations = f.NewUUIDv7(index), []kv.Operation{kv.AddOrCreate(fmt.Sprint("count/", index), 1, 0, math.MaxInt64)}
					switch index % 4 {
					case 0:
						r.id = strings.Replace(r.id, "-7000-", "-4000-", 1)
					case 1:
						// The shard of a large value coordinates, so the ID's shard is often a participant.
						r.operations = append(r.operations, kv.Put(fmt.Sprint("large/", index), make([]byte, flow.BulkBytes)))
					}
					r.calls = append(r.calls, f.client.Commit(r.id, r.operations...))
					for range callsPerID {
						f.ScheduleAction(drawTime(), func() { r.startCall(f.client, random) })
					}
				})
			}
			for _, node := range f.GetNodes() {
				f.ScheduleAction(drawTime(), func() { node.SetWallClockOffset(simcluster.DrawOne(random, 0, 0, -time.Second, time.Second)) })
			}
			f.RunWithFaults(duration, duration/8)
			f.HealFaults()
			f.AwaitReadiness()
			f.RunFor(2 * duration)
			for index := range transactions {
				f.verifyRepeatedID(&transactions[index])
			}
		})
	}
}

func (f *fixture) verifyRepeatedID(r *repeatedID) {
	f.AwaitCalls(r.calls...)
	_, canExpire := format.GetIDTime(r.id)
	if canExpire {
		f.waitUntil("the outcome is deleted", func() bool { return !f.hasStoredKey(keyspace.OutcomePrefix + r.id) })
	}
	last := f.client.Commit(r.id, r.operations...)
	f.AwaitCalls(last)
	f.requireTrue(errors.Is(last.Err, session.ErrIDExpired) == canExpire, "the last commit of %s ended with %+v and error %v", r.id, last.Outcome, last.Err)
	read := f.client.Read(r.operations[0].Key)
	f.AwaitCalls(read)
	f.requireTrue(read.Err == nil && read.Rows[0].Counter <= 1, "%s has the rows %+v with error %v, expected one commit at most", r.id, read.Rows, read.Err)
	for _, c := range append(r.calls, last) {
		status := c.Outcome.Status
		f.requireTrue(!status.IsFinal() || status == kv.StatusCommitted == read.Rows[0].Exists(), "%s was %v, but its row is %+v", r.id, status, read.Rows[0])
	}
	lookup := f.client.GetOutcome(r.id)
	f.AwaitCalls(lookup)
	f.requireTrue(lookup.Outcome.Status != kv.StatusNotFound, "the lookup of %s returned not_found", r.id)
}

func TestRetentionSurvivesAClockJumpAndKeepsActiveHolds(t *testing.T) {
	f := newRetentionFixture(t, simcluster.Config{})
	f.requireStatus(f.client.Commit("load", kv.PutCounter("seats", 5, 0, 5)), kv.StatusCommitted)
	holdID := f.NewUUIDv7(0)
	f.requireStatus(f.client.Commit(holdID, kv.Add("seats", -2), kv.Hold(time.Hour)), kv.StatusCommitted)
	f.RunFor(5 * testRetention)
	outcome := f.requireStatus(f.client.GetOutcome(holdID), kv.StatusCommitted)
	f.requireTrue(outcome.Hold != nil && outcome.Hold.State == kv.HoldActive, "the hold is %+v, expected an active one", outcome.Hold)
	f.requireStatus(f.client.Commit("confirm", kv.ConfirmHold(holdID)), kv.StatusCommitted)
	f.waitUntil("the ended hold is deleted", func() bool {
		return !f.hasStoredKey(keyspace.OutcomePrefix+holdID) && !f.hasStoredKey(keyspace.EndedHoldPrefix+holdID)
	})
	f.requireCounter("seats", 3)

	for _, node := range f.GetNodes() {
		node.SetWallClockOffset(year)
	}
	f.RunFor(testRetention / 5)
	f.requireStatus(f.client.Commit(f.NewUUIDv7(1), kv.Add("seats", -1)), kv.StatusCommitted)
}

// An outcome without the state of its hold looks like a permanent commit.
func TestRetentionKeepsTheStateOfAHoldAsLongAsItsOutcome(t *testing.T) {
	f := newRetentionFixture(t, simcluster.Config{})
	f.requireStatus(f.client.Commit("load", kv.PutCounter("seats", 5, 0, 5)), kv.StatusCommitted)
	holdID := f.NewUUIDv7(0)
	f.requireStatus(f.client.Commit(holdID, kv.Add("seats", -2), kv.Hold(time.Millisecond)), kv.StatusCommitted)
	for deadline := f.GetTime() + waitTimeout; ; {
		lookup := f.client.GetOutcome(holdID)
		if f.AwaitCalls(lookup); errors.Is(lookup.Err, session.ErrIDExpired) {
			break
		}
		f.requireTrue(lookup.Outcome.Hold != nil && f.GetTime() < deadline, "outcome is %+v with error %v, expected a hold until its ID expires", lookup.Outcome, lookup.Err)
	}
	f.waitUntil("the ended hold is deleted", func() bool { return !f.hasStoredKey(keyspace.EndedHoldPrefix + holdID) })
}

// commitNewIDs commits and returns at least 8 new UUIDv7 IDs, with at least one on each shard.
func (f *fixture) commitNewIDs() (transactionIDs []string) {
	shards, hasID := f.GetLatestSlotMap(), map[keyspace.ShardID]bool{}
	for number := 0; number < 8 || len(hasID) < shards.GetShardCount(); number++ {
		transactionIDs = append(transactionIDs, f.NewUUIDv7(number))
		hasID[shards.GetTransactionShard(transactionIDs[number])] = true
		f.requireStatus(f.client.Commit(transactionIDs[number], kv.Put("row", nil)), kv.StatusCommitted)
	}
	return transactionIDs
}

func (f *fixture) waitUntilDeleted(transactionIDs []string) {
	for _, transactionID := range transactionIDs {
		f.waitUntil("the outcome is deleted", func() bool { return !f.hasStoredKey(keyspace.OutcomePrefix + transactionID) })
	}
}

// newWrongClockFixture offsets the clocks of the selected nodes before retention starts.
func newWrongClockFixture(t *testing.T, offset time.Duration, isSelected func(wire.Address) bool) *fixture {
	c := newConfig(3)
	c.Transaction.OutcomeRetention = testRetention
	f := &fixture{Scenario: simulator.NewScenario(c), t: t}
	for _, node := range f.GetNodes() {
		if isSelected(node.Address) {
			node.SetWallClockOffset(offset)
		}
	}
	f.AwaitReadiness()
	f.client = f.AddClient(0)
	return f
}

func TestRetentionIgnoresOneWrongClock(t *testing.T) {
	for _, offset := range []time.Duration{year, -year} {
		// Replica 0 leads shard 0, and follows in the others.
		f := newWrongClockFixture(t, offset, func(address wire.Address) bool { return address.GetReplica() == 0 })
		for range 3 {
			f.waitUntilDeleted(f.commitNewIDs())
		}
		// A wrong clock and a right one remain in each shard.
		f.IsolateNodes(wire.GetNodeAddress(0, 1), wire.GetNodeAddress(1, 2), wire.GetNodeAddress(2, 1))
		f.RunFor(5 * testRetention)
		f.commitNewIDs()
	}
}

func TestRetentionAcceptsNewIDsOnceAllClocksAreCorrected(t *testing.T) {
	f := newWrongClockFixture(t, year, func(wire.Address) bool { return true })
	f.RunFor(testRetention)
	expiredID := f.NewUUIDv7(0)
	requireExpiry := func() {
		commit := f.client.Commit(expiredID, kv.Put("row", nil))
		f.AwaitCalls(commit)
		f.requireTrue(errors.Is(commit.Err, session.ErrIDExpired), "the commit ended with %+v and error %v, expected an expired ID", commit.Outcome, commit.Err)
	}
	requireExpiry()
	for _, node := range f.GetNodes() {
		node.SetWallClockOffset(0)
	}
	f.RunFor(testRetention / 4)
	requireExpiry()
	f.waitUntilDeleted(f.commitNewIDs())
}

// Rule: an ID is reported as expired only once every later leader knows that, whatever the clocks say then.
func TestRetentionReportsOnlyADurableExpiry(t *testing.T) {
	f := newWrongClockFixture(t, year, func(wire.Address) bool { return true })
	f.RunFor(testRetention)
	futureID := format.FormatIDTime(uint64((simcluster.WallClockOrigin + time.Hour).Milliseconds())) + "-7000-8000-000000000000"
	shard := keyspace.NewInitialMap(3).GetTransactionShard(futureID)
	// The shard of a large value coordinates, so the ID's shard votes.
	put := kv.Put(f.NewKey("large/", (shard+1)%3), make([]byte, flow.BulkBytes))
	appends := f.DropMessages(simcluster.MatchName("MsgApp"), simcluster.MatchFrom(f.FindLeader(shard).Address))
	f.client.Timeout = 100 * time.Millisecond
	first := f.client.Commit(futureID, put)
	f.AwaitCalls(first)
	for _, node := range f.GetNodes() {
		node.SetWallClockOffset(0)
	}
	f.crashLeader(shard)
	appends.Remove()
	second := f.AddClient(0).Commit(futureID, put)
	f.AwaitCalls(second)
	f.requireTrue(!errors.Is(first.Err, session.ErrIDExpired) || errors.Is(second.Err, session.ErrIDExpired), "the expired ID then had the outcome %+v", second.Outcome)
}
