package scenarios

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// quietDuration is long enough for a commit, and too short for a resend or a probe.
const quietDuration = 40 * time.Millisecond

// groupFixture has two counters of 5 on shard 1, and one on shard 2. Shard 0 coordinates.
type groupFixture struct {
	*fixture
	first, second, remote string
}

func runGroupScenario(t *testing.T, c config, script func(f *groupFixture)) {
	runSeeds(t, c, seedCount, func(f *fixture) {
		script(&groupFixture{f, f.createCounter("counter/", 1, 5), f.createCounter("counter/", 1, 5), f.createCounter("counter/", 2, 5)})
	})
}

func matchKind(kind wire.Kind) simcluster.Filter {
	return func(m *simcluster.Message) bool { return wire.Kind(m.Payload[0]) == kind }
}

// matchQueries selects both messages with which a participant asks for a result.
func matchQueries(m *simcluster.Message) bool {
	return m.GetName() == "query" || matchKind(protocol.KindGroupQuery)(m)
}

func (f *fixture) getStatus(shard keyspace.ShardID) txn.Status {
	return simulator.GetEngineStatus(f.FindLeader(shard))
}

// deferAppends keeps the leader of shard from committing a batch.
func (f *fixture) deferAppends(shard keyspace.ShardID) *simcluster.Rule {
	return f.DeferMessages(simcluster.MatchName("MsgApp"), simcluster.MatchFrom(f.FindLeader(shard).Address))
}

func (f *fixture) requirePending(c *call) {
	f.t.Helper()
	f.RunFor(quietDuration)
	f.requireTrue(!c.IsDone, "the call ended with outcome %+v, rows %+v and error %v, expected it to wait", c.Outcome, c.Rows, c.Err)
}

func (f *groupFixture) startDebit(keys ...string) *call {
	var operations []kv.Operation
	for _, key := range keys {
		operations = append(operations, kv.Add(key, -1))
	}
	return f.client.Commit(f.NewTransactionID(0), operations...)
}

// startMember returns once shard 1 has granted a member for operations.
func (f *groupFixture) startMember(operations ...kv.Operation) *call {
	f.t.Helper()
	previousCount := f.getStatus(1).Counters.Members
	started := f.client.Commit(f.NewTransactionID(0), operations...)
	f.waitUntil("shard 1 grants a member", func() bool { return f.getStatus(1).Counters.Members > previousCount })
	return started
}

// startPair returns two debits that are members of one group on shard 1. The one of laterKey also needs remoteVotes.
func (f *groupFixture) startPair(laterKey string) (earlier, later *call, remoteVotes *simcluster.Rule) {
	f.t.Helper()
	prepares, votes := f.DeferMessages(matchKind(protocol.KindMemberPrepares), matchToShard(1)), f.ObserveMessages(matchKind(protocol.KindGroupVote), matchFromShard(1))
	remoteVotes = f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(2))
	earlier, later = f.startDebit(f.first), f.startDebit(laterKey, f.remote)
	f.RunFor(10 * time.Millisecond)
	prepares.Release()
	r, vote := codec.NewReader(f.waitForMessage(votes).Payload[1:]), protocol.GroupVote{}
	vote.ReadFrom(&r)
	f.requireTrue(vote.Undecided == 0b11, "the vote is %+v, expected two members", vote)
	return earlier, later, remoteVotes
}

func (f *fixture) waitForNoLocks(shard keyspace.ShardID) {
	f.t.Helper()
	f.waitUntil("the shard has no locks", func() bool { return f.getStatus(shard).LockCount == 0 })
}

// Rule: neither the first vote of a group nor a wound precedes its record.
func TestGroupVotesOnceItIsDurable(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		appends := f.deferAppends(1)
		debit := f.startMember(kv.Add(f.first, -1))
		f.RunFor(5 * time.Millisecond)
		check := f.client.Commit(f.NewTransactionID(1), kv.CheckExists(f.first))
		f.requirePending(debit)
		appends.Release()
		f.requireTrue(f.countStatus([]*call{debit, check}, kv.StatusCommitted) == 2, "the outcomes are %+v and %+v", debit.Outcome, check.Outcome)
	})
}

// Rule: a new leader restores the undecided members, and asks for their results.
func TestGroupSurvivesItsLeader(t *testing.T) {
	c := newDefaultConfig(3)
	c.Cluster.UncachedPercent = 50
	runGroupScenario(t, c, func(f *groupFixture) {
		lost := f.DropMessages(simcluster.MatchName("decision", "abort"))
		f.requireStatus(f.startDebit(f.first), kv.StatusCommitted)
		f.requireStatus(f.client.Commit(f.NewTransactionID(0), kv.Add(f.second, -1), kv.Add(f.remote, -6)), kv.StatusRejected)
		f.RunFor(quietDuration)
		f.crashLeader(1)
		f.requireBounds(f.first, 4, 5)
		lost.Remove()
		f.waitForNoLocks(1)
		f.requireCounters(f.client.Read(f.first, f.second), 4, 5)
	})
}

// Rule: each member is decided by itself, and a later leader restores only the others.
func TestGroupIsDecidedInParts(t *testing.T) {
	for name, restoresCheckpoint := range map[string]bool{"log": false, "checkpoint": true} {
		t.Run(name, func(t *testing.T) {
			c := newDefaultConfig(3)
			if restoresCheckpoint {
				c.Cluster.Options.CheckpointInterval, c.Cluster.Options.RetainedLogBytes = 50*time.Millisecond, 1
			}
			runGroupScenario(t, c, func(f *groupFixture) {
				acknowledgements := f.DropMessages(simcluster.MatchName("acknowledge"))
				earlier, later, remoteVotes := f.startPair(f.second)
				f.requireStatus(earlier, kv.StatusCommitted)
				f.RunFor(quietDuration)
				f.requireBounds(f.first, 4, 4)
				f.requireBounds(f.second, 4, 5)

				decisions := f.DeferMessages(matchDecisions)
				remoteVotes.Release()
				f.requireStatus(later, kv.StatusCommitted)
				f.RunFor(300 * time.Millisecond)
				for _, node := range f.GetGroup(1) {
					node.Crash()
					node.Start()
				}
				f.AwaitReadiness()
				f.requireBounds(f.first, 4, 4)
				f.requireBounds(f.second, 4, 5)
				acknowledgements.Remove()
				decisions.Release()
				f.requireCounters(f.client.Read(f.first, f.second), 4, 4)
			})
		})
	}
}

// Rule: an acknowledgement covers one delivery, and not the other members of its groups.
func TestGroupCommitIsRetainedUntilItsOwnAcknowledgement(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		acknowledgements := f.DeferMessages(simcluster.MatchName("acknowledge"), matchFromShard(1))
		_, later, remoteVotes := f.startPair(f.second)
		f.waitForMessage(acknowledgements)
		decisions := f.DropMessages(matchDecisions, matchToShard(1))
		remoteVotes.Release()
		f.requireStatus(later, kv.StatusCommitted)
		acknowledgements.Release()
		f.RunFor(time.Second)
		f.crashLeader(0)
		f.RunFor(time.Second)
		decisions.Remove()
		f.requireCounters(f.client.Read(f.first, f.second, f.remote), 4, 4, 4)
	})
}

// Rule: a commit names the counted member. The member of a duplicate prepare is aborted, also after the attempt has ended.
func TestGroupAppliesADuplicatePrepareOnce(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		aborts, remoteVotes := f.DeferMessages(simcluster.MatchName("abort")), f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(2))
		prepares, commits := f.ObserveMessages(simcluster.MatchName("prepare"), matchToShard(1)), f.ObserveMessages(matchDecisions, matchToShard(1))
		debit := f.startMember(kv.Add(f.first, -1), kv.Add(f.remote, -1))
		duplicate := f.waitForMessage(prepares)
		f.RunFor(quietDuration)
		f.DeliverMessage(duplicate)
		f.waitForMessage(aborts)
		remoteVotes.Release()
		f.requireStatus(debit, kv.StatusCommitted)
		f.RunFor(quietDuration)
		f.requireBounds(f.first, 3, 4)
		aborts.Release()
		f.waitForNoLocks(1)

		// Copies of the prepare and of the commit arrive once the coordinator has forgotten the attempt.
		f.waitUntil("the commit is forgotten", func() bool { return f.getStatus(0).DecisionCount == 0 })
		aborts = f.DeferMessages(simcluster.MatchName("abort"))
		for range 2 {
			f.DeliverMessage(duplicate)
			f.RunFor(quietDuration)
		}
		commits.Release()
		f.RunFor(quietDuration)
		f.requireBounds(f.first, 2, 4)
		aborts.Release()
		f.requireCounter(f.first, 4)
	})
}

// Rule: a repeated vote and the abort of a resent prepare's branch leave the counted member alone.
func TestGroupMemberOutlastsResends(t *testing.T) {
	for name, delta := range map[string]int64{"prepared branch": -1, "waiting branch": -5} {
		t.Run(name, func(t *testing.T) {
			runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
				f.client.Timeout = waitTimeout
				votes, remoteVotes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(1)), f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(2))
				debit := f.startMember(kv.Add(f.first, delta), kv.Add(f.remote, -1))
				f.waitUntil("the resent prepare has a vote", func() bool { return slices.ContainsFunc(votes.Messages, matchKind(protocol.KindVote)) })
				votes.Release()
				f.RunFor(time.Second)
				status := f.getStatus(1)
				f.requireTrue(status.LockCount == 1 && status.WaiterCount == 0, "shard 1 has %+v, expected only the member", status.Status)
				remoteVotes.Release()
				f.requireStatus(debit, kv.StatusCommitted)
				f.requireCounter(f.first, 5+delta)
			})
		})
	}
}

// Rule: a commit that is not durable is not sent, and a repeated vote does not abort its member.
func TestGroupCommitWaitsForItsRecord(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		f.RunFor(quietDuration)
		appends, votes := f.deferAppends(0), f.ObserveMessages(simcluster.MatchName("vote"))
		// The first commit is in a proposed batch, and the second in the open one.
		debits := []*call{f.startMember(kv.Add(f.first, -1))}
		f.RunFor(20 * time.Millisecond)
		debits = append(debits, f.startMember(kv.Add(f.second, -1)))
		f.RunFor(20 * time.Millisecond)
		votes.Release()
		f.RunFor(10 * time.Millisecond)
		f.requireBounds(f.first, 4, 5)
		f.requireBounds(f.second, 4, 5)
		appends.Release()
		f.requireTrue(f.countStatus(debits, kv.StatusCommitted) == 2, "the outcomes are %+v and %+v", debits[0].Outcome, debits[1].Outcome)
	})
}

// Rule: a member is a delta holder to every other request. Its units cause a wait, and never a rejection.
func TestGroupMemberDelaysConflictingRequests(t *testing.T) {
	for name, getOperation := range map[string]func(key string) kv.Operation{
		"put":       func(key string) kv.Operation { return kv.PutCounter(key, 0, 0, 0) },
		"last unit": func(key string) kv.Operation { return kv.Add(key, -1) },
	} {
		t.Run(name, func(t *testing.T) {
			runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
				remoteVotes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(2))
				debit := f.startMember(kv.Add(f.first, -5), kv.Add(f.remote, -6))
				competitor := f.client.Commit(f.NewTransactionID(1), getOperation(f.first))
				f.requirePending(competitor)
				remoteVotes.Release()
				f.requireStatus(debit, kv.StatusRejected)
				f.requireStatus(competitor, kv.StatusCommitted)
			})
		})
	}
}

// Rule: an addition becomes no member while another mode holds its row, or waits for it.
func TestGroupMemberPassesNoOtherLock(t *testing.T) {
	for name, isPutWaiting := range map[string]bool{"holder": false, "waiter": true} {
		t.Run(name, func(t *testing.T) {
			runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
				remoteVotes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(2))
				if isPutWaiting {
					f.startMember(kv.Add(f.first, -1), kv.Add(f.remote, -1))
				}
				put := f.client.Commit(f.NewTransactionID(0), kv.PutCounter(f.first, 0, 0, math.MaxInt64), kv.Add(f.remote, -1))
				f.requirePending(put)
				debit := f.startDebit(f.first)
				f.requirePending(debit)
				remoteVotes.Release()
				f.requireStatus(put, kv.StatusCommitted)
				f.requireStatus(debit, kv.StatusRejected)
			})
		})
	}
}

// Rule: every waiter wounds a member. An older transaction and a member's attempt wait for each other.
func TestGroupMemberIsWounded(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		prepares := f.DeferMessages(matchKind(protocol.KindPrepare), matchToShard(1))
		older := f.client.Commit(f.NewTransactionID(0), kv.CheckExists(f.first), kv.CheckExists(f.remote))
		f.requirePending(older)
		younger := f.startMember(kv.Add(f.first, -1), kv.Add(f.remote, -1))
		f.requirePending(younger)
		prepares.Release()
		f.RunFor(4 * quietDuration)
		f.requireTrue(older.Outcome.Status == kv.StatusCommitted && younger.Outcome.Status == kv.StatusCommitted, "the outcomes are %+v and %+v", older.Outcome, younger.Outcome)
	})
}

// Rule: the members of a silent coordinator are in doubt. They block only their own units.
func TestGroupOfASilentCoordinatorIsInDoubt(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		f.DropMessages(matchDecisions, matchFromShard(0))
		f.requireStatus(f.startMember(kv.Add(f.first, -2)), kv.StatusCommitted)
		f.IsolateNodes(getAddresses(f.GetGroup(0)...)...)
		f.RunFor(3 * time.Second)
		status := f.getStatus(1)
		f.requireTrue(status.InDoubtCount == 1 && slices.Equal(status.InDoubt[0].Keys, []string{f.first}), "the in-doubt attempts are %+v, expected one on %s", status.InDoubt, f.first)
		f.commitOperations(2, kv.Add(f.first, -3))
		refused := f.requireStatus(f.client.Commit(f.NewTransactionID(2), kv.Add(f.first, -1)), kv.StatusRefused)
		f.requireTrue(refused.Refusal == kv.RefusalInDoubt, "the refusal is %v, expected %v", refused.Refusal, kv.RefusalInDoubt)
	})
}

// Rule: a reader that takes no lock waits for the members on its rows, and for no other member of their group.
func TestGroupMemberDelaysOnlyItsReaders(t *testing.T) {
	for name, startRead := range map[string]func(client *simulator.Client, key string) *call{
		"barrier read": func(client *simulator.Client, key string) *call { return client.Read(key) },
		"scan": func(client *simulator.Client, key string) *call {
			return client.Scan(session.ScanRequest{Prefix: key})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runGroupScenario(t, withBarrierReads(newDefaultConfig(3)), func(f *groupFixture) {
				reader, decisions := f.addBarrierClient(), f.DeferMessages(matchDecisions)
				f.second = f.createCounter("other/", 1, 5)
				earlier, _, remoteVotes := f.startPair(f.second)
				f.requireStatus(earlier, kv.StatusCommitted)
				read := startRead(reader, f.first)
				f.requirePending(read)
				decisions.Release()
				f.requireTrue(f.RunUntil(quietDuration, func() bool { return read.IsDone }) && read.Err == nil, "the read has no result, and error %v", read.Err)
				remoteVotes.Release()
			})
		})
	}
}

// Rule: a cut waits for the members that may commit below it. The checker compares the backup's rows with the history.
func TestGroupMemberDelaysACut(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		decisions := f.DeferMessages(matchDecisions)
		f.requireStatus(f.startMember(kv.Add(f.first, -1)), kv.StatusCommitted)
		backup := f.AddClient(0).Backup()
		f.RunFor(300 * time.Millisecond)
		decisions.Release()
		f.AwaitCalls(backup)
		f.requireTrue(backup.Err == nil, "the backup failed: %v", backup.Err)
	})
}

// Rule: a group's vote is above every write that one of its members follows.
func TestGroupTimestampFollowsItsLastMember(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		appends := f.deferAppends(1)
		// This batch stays in flight, so that the next one has all that follows.
		f.client.Commit(f.NewTransactionID(1), kv.Put(f.NewKey("filler/", 1), nil))
		f.RunFor(10 * time.Millisecond)
		f.startMember(kv.Add(f.first, -1))
		var put *call
		for range 10 {
			put = f.client.Commit(f.NewTransactionID(1), kv.PutCounter(f.second, 9, 0, 9))
			f.RunFor(time.Millisecond)
		}
		f.RunFor(5 * time.Millisecond)
		debit := f.startMember(kv.Add(f.second, -1))
		appends.Release()
		putTimestamp, debitTimestamp := f.requireStatus(put, kv.StatusCommitted).Timestamp, f.requireStatus(debit, kv.StatusCommitted).Timestamp
		f.requireTrue(debitTimestamp > putTimestamp, "the debit has timestamp %d, expected one above the put's %d", debitTimestamp, putTimestamp)
	})
}

// Rule: each member commits at its own timestamp. One delivery has two members of a group, on both sides of a barrier.
func TestGroupIsDividedByABarrier(t *testing.T) {
	runGroupScenario(t, withBarrierReads(newDefaultConfig(3)), func(f *groupFixture) {
		reader, appends := f.addBarrierClient(), f.deferAppends(0)
		f.client.Commit(f.NewTransactionID(0), kv.Put(f.NewKey("filler/", 0), nil))
		f.RunFor(10 * time.Millisecond)
		_, _, remoteVotes := f.startPair(f.first)
		f.waitForMessage(remoteVotes)
		releases := f.DeferMessages(simcluster.MatchName("barrier-release-request"))
		read := reader.Read(f.first)
		f.waitForMessage(releases)
		remoteVotes.Release()
		f.RunFor(time.Millisecond)
		releases.Release()
		f.RunFor(5 * time.Millisecond)
		appends.Release()
		f.requireCounters(read, 4)
	})
}

// Rule: the reversal of a hold becomes no member on a counter that has been replaced since.
func TestGroupMemberReversesNothingOnAReplacedCounter(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		holdID := f.NewTransactionID(0)
		f.requireStatus(f.client.Commit(holdID, kv.Add(f.first, -1), kv.Hold(200*time.Millisecond)), kv.StatusCommitted)
		f.commitOperations(1, kv.PutCounter(f.first, 7, 0, 9))
		f.waitUntil("the hold has expired", func() bool { return f.getStatus(0).Counters.ExpiredHolds == 1 })
		f.requireCounter(f.first, 7)
	})
}
