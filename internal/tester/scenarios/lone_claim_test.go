package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// Rule: a claim does not pass over the seats that its own transaction ID has reserved. Each test has one way in which it could.

func TestClaimRuleCopiesOfARequestReserveNothing(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		coaches, id := f.createCoaches(1, 1, 8), f.NewTransactionID(0)
		operations := []kv.Operation{claimAdjacentSeats(coaches, 2), kv.Put("order/{"+id+"}", nil)}
		// A first prepare that reads its coaches from the disk is as late.
		prepares := f.DeferMessages(simcluster.MatchName("prepare"))
		calls := []*call{f.client.Commit(id, operations...)}
		first := f.waitForMessage(prepares)
		prepares.Remove()
		for range 3 {
			calls = append(calls, f.client.Commit(id, operations...))
			f.RunFor(5 * time.Millisecond)
		}
		f.DeliverMessage(first)
		for _, c := range calls {
			f.requireSelection(c, 0, coaches[0], 0, 1)
		}
	})
}

func TestClaimRuleRetryAfterAStallGetsTheBestSeats(t *testing.T) {
	for _, stall := range []time.Duration{150 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond} {
		runScenario(t, newDefaultConfig(2), func(f *fixture) {
			coaches := f.createCoaches(1, 1, 8)
			f.requireSelection(f.startCommit(0, claimAdjacentSeats(coaches, 2)), 0, coaches[0], 0, 1)
			f.RunFor(quietDuration)
			// The participant's disk is slow, and the coordinator hears nothing of it.
			appends, answers := f.deferAppends(1), f.DeferMessages(matchFromShard(1), matchToShard(0))
			purchase := f.startCommit(0, claimAdjacentSeats(coaches, 2))
			f.RunFor(stall)
			answers.Release()
			f.RunFor(100 * time.Millisecond)
			appends.Release()
			f.requireSelection(purchase, 0, coaches[0], 2, 3)
		})
	}
}

func TestClaimRuleAbortPrecedesTheMembersVote(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		rows := f.createBitRows(make([]byte, 4))
		appends := f.deferAppends(1)
		f.requireStatus(f.startMember(kv.ClaimBits(rows, 8, 1, 2, 0), kv.Add(f.remote, -6)), kv.StatusRejected)
		purchase := f.startMember(kv.ClaimBits(rows, 8, 1, 2, 0))
		appends.Release()
		f.requireSelection(purchase, 0, rows[0], 0, 1)
	})
}

func TestClaimRuleRepeatedPrepareKeepsItsSeats(t *testing.T) {
	runGroupScenario(t, newDefaultConfig(3), func(f *groupFixture) {
		rows, votes := f.createBitRows(make([]byte, 4)), f.DeferMessages(matchKind(protocol.KindGroupVote), matchFromShard(1))
		queries, prepares := f.DropMessages(matchKind(protocol.KindGroupQuery)), f.ObserveMessages(matchKind(protocol.KindPrepare))
		f.client.Timeout = waitTimeout
		purchase := f.startMember(kv.ClaimBits(rows, 8, 1, 2, 0))
		f.waitForMessage(votes)
		f.waitForMessage(prepares)
		f.RunFor(quietDuration)
		queries.Remove()
		f.requireSelection(purchase, 0, rows[0], 0, 1)
	})
}

func TestClaimRuleRetryAfterACrashGetsTheBestSeats(t *testing.T) {
	for _, hasBranch := range []bool{false, true} {
		t.Run(fmt.Sprint("hasBranch=", hasBranch), func(t *testing.T) {
			runScenario(t, newDefaultConfig(2), func(f *fixture) {
				coaches := f.createCoaches(1, 1, 8)
				operations := []kv.Operation{claimAdjacentSeats(coaches, 2)}
				if hasBranch {
					operations = append(operations, kv.Put(f.NewKey("order/", 1), nil))
				}
				votes, queries := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(1)), f.DeferMessages(matchQueries)
				f.client.Timeout = waitTimeout
				purchase := f.startCommit(0, operations...)
				f.waitForMessage(votes)
				votes.Remove()
				prepares := f.ObserveMessages(simcluster.MatchName("prepare"), matchToShard(1))
				f.crashLeader(0)
				f.waitForMessage(prepares)
				f.RunFor(20 * time.Millisecond)
				queries.Release()
				f.requireSelection(purchase, 0, coaches[0], 0, 1)
			})
		})
	}
}
