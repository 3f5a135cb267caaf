package scenarios

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// createRows returns keys with one hash tag on shard 1, which have the results of put.
func (f *groupFixture) createRows(count int, put func(index int, key string) kv.Operation) (keys []string) {
	f.t.Helper()
	tag := f.NewKey("train", 1)
	for index := range count {
		keys = append(keys, "row/{"+tag+"}/"+string(rune('a'+index)))
		f.commitOperations(1, put(index, keys[index]))
	}
	return keys
}

func (f *groupFixture) createBitRows(values ...[]byte) (keys []string) {
	f.t.Helper()
	return f.createRows(len(values), func(index int, key string) kv.Operation { return kv.Put(key, values[index]) })
}

func (f *groupFixture) requireCommittedSelections(c *call, expected ...kv.Selection) {
	f.t.Helper()
	selections := f.requireStatus(c, kv.StatusCommitted).Selections
	f.requireTrue(reflect.DeepEqual(selections, expected), "the selections are %+v, expected %+v", selections, expected)
}

func (f *groupFixture) requireReadValue(read *call, expected []byte) {
	f.t.Helper()
	f.AwaitCalls(read)
	f.requireTrue(read.Err == nil && bytes.Equal(read.Rows[0].Value, expected), "the read returned %+v with error %v, expected the value %v", read.Rows, read.Err, expected)
}

// Rule: members and branches select around each other's bits, and a member passes over full rows.
func TestGroupMembersSelectDisjointUnits(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		rows, remoteVotes := f.createBitRows([]byte{1, 0}, []byte{0, 0, 0, 0, 0, 0}), f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(2))
		claim, debit := kv.ClaimBits(rows, 8, 1, 2, 0), kv.Add(f.remote, -1)
		first := f.startMember(debit, claim)
		branch := f.client.Commit(f.NewTransactionID(0), debit, claim, kv.CheckAbsent(f.NewKey("absent/", 1)))
		f.requirePending(branch)
		last := f.startMember(debit, claim)
		remoteVotes.Release()
		for index, c := range []*call{first, branch, last} {
			f.requireCommittedSelections(c, kv.Selection{OperationIndex: 1, Key: rows[1], Units: []int{2 * index, 2*index + 1}})
		}
	})
}

// Rule: an exact claim or a release of reserved bits becomes no member, and waits.
func TestGroupMemberChangesNoReservedBit(t *testing.T) {
	for name, getOperation := range map[string]func(key string) kv.Operation{
		"claim":   func(key string) kv.Operation { return kv.ClaimUnits(key, 8, 2, []int{1, 0}) },
		"release": func(key string) kv.Operation { return kv.ReleaseBits(key, 8, 1, []int{0}) },
	} {
		t.Run(name, func(t *testing.T) {
			runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
				operation, remoteVotes := getOperation(f.createBitRows([]byte{1, 0})[0]), f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(2))
				first := f.startMember(operation, kv.Add(f.remote, -1))
				second := f.client.Commit(f.NewTransactionID(0), operation)
				f.requirePending(second)
				remoteVotes.Release()
				f.requireStatus(first, kv.StatusCommitted)
				f.requireStatus(second, kv.StatusRejected)
			})
		})
	}
}

// Rule: the outcome has the selection of the counted member, and not that of a duplicate.
func TestGroupCommitsTheCountedSelection(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		rows, remoteVotes := f.createBitRows([]byte{0, 0}), f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(2))
		prepares, aborts := f.ObserveMessages(simcluster.MatchName("prepare"), matchToShard(1)), f.ObserveMessages(matchKind(protocol.KindGroupAborts))
		purchase := f.startMember(kv.ClaimBits(rows, 8, 1, 1, 0), kv.Add(f.remote, -1))
		f.DeliverMessage(f.waitForMessage(prepares))
		f.waitForMessage(aborts)
		remoteVotes.Release()
		f.requireCommittedSelections(purchase, kv.Selection{Key: rows[0], Units: []int{0}})
		f.requireReadValue(f.client.Read(rows[0]), []byte{1, 0})
	})
}

// Rule: a new leader restores the logged selections, reserves their bits, and repeats them in its vote.
func TestGroupSelectionSurvivesItsLeader(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		// The value is larger than a load keeps unless a step needs it.
		rows := f.createBitRows(make([]byte, 3000))
		fares := f.createRows(2, func(_ int, key string) kv.Operation { return kv.PutCounter(key, 1, 0, 1) })
		votes := f.DeferMessages(simcluster.MatchName("vote"))
		f.client.Timeout = waitTimeout
		purchase := f.startMember(kv.AddFirst(fares, -1), kv.ClaimBits(rows, 8, 1, 1, 0))
		f.waitForMessage(votes)
		// The coordinator hears only of the restored member, and before it can miss the participant.
		f.DropMessages(simcluster.MatchName("prepare"))
		leader := f.FindLeader(1)
		leader.Replica.BeginHandOver()
		leader.Wake()
		f.waitForSuccessor(leader)
		votes.Remove()
		f.requireCommittedSelections(f.client.Commit(f.NewTransactionID(1), kv.ClaimBits(rows, 8, 1, 1, 0)), kv.Selection{Key: rows[0], Units: []int{1}})
		f.requireCommittedSelections(purchase, kv.Selection{Key: fares[0]}, kv.Selection{OperationIndex: 1, Key: rows[0], Units: []int{0}})
	})
}

// Rule: an add_first whose first key is exhausted is no member, because the skipped key must stay so.
func TestGroupMemberSkipsNoFare(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		fares := f.createRows(2, func(_ int, key string) kv.Operation { return kv.PutCounter(key, 1, 0, 1) })
		for _, key := range fares {
			f.requireCommittedSelections(f.client.Commit(f.NewTransactionID(0), kv.AddFirst(fares, -1)), kv.Selection{Key: key})
			f.RunFor(quietDuration)
		}
		f.requireTrue(f.getStatus(1).Counters.Members == 1, "shard 1 has the counters %+v, expected one member", f.getStatus(1).Counters)
	})
}

// Rule: the reversal of a hold becomes no member on a row that has been replaced since.
func TestGroupMemberReleasesNothingOfAReplacedRow(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		rows := f.createBitRows([]byte{0})
		f.requireStatus(f.startMember(kv.ClaimBits(rows, 8, 1, 1, 0), kv.Hold(200*time.Millisecond)), kv.StatusCommitted)
		f.commitOperations(1, kv.Put(rows[0], []byte{1}))
		f.waitUntil("the hold has expired", func() bool { return f.getStatus(0).Counters.ExpiredHolds == 1 })
		f.requireReadValue(f.client.Read(rows[0]), []byte{1})
	})
}

// Rule: a barrier read undoes the bits of a later member.
func TestGroupMemberBitsAreUndoneForABarrierRead(t *testing.T) {
	runGroupScenario(t, withBarrierReads(newDefaultConfig(3)), func(f *groupFixture) {
		rows, reader := f.createBitRows([]byte{0, 0}), f.addBarrierClient()
		claim, slowDecision := kv.ClaimBits(rows, 8, 1, 1, 0), f.DeferMessages(matchDecisions, matchFromShard(2))
		f.commitOperations(2, claim)
		confirmations := f.ObserveMessages(simcluster.MatchName("barrier-release-response"))
		read := reader.Read(rows[0])
		f.waitForMessage(confirmations)
		f.requireStatus(f.startMember(claim), kv.StatusCommitted)
		f.RunFor(10 * time.Millisecond)
		slowDecision.Release()
		f.requireReadValue(read, []byte{1, 0})
	})
}
