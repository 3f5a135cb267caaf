package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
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

// startUndecidedClaim leaves an attempt of shard 0 with the best two seats of a new coach on shard 1. It also debits a wallet on shard 2.
func (f *fixture) startUndecidedClaim() (purchase *call, transactionID string, operations []kv.Operation) {
	transactionID = f.NewTransactionID(0)
	operations = []kv.Operation{claimAdjacentSeats(f.createCoaches(1, 1, 8), 2), kv.Add(f.createCounter("money/", 2, initialBalance), -price)}
	votes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(1))
	f.client.Timeout = waitTimeout
	purchase = f.client.Commit(transactionID, operations...)
	f.waitForMessage(votes)
	votes.Remove()
	return purchase, transactionID, operations
}

// redirectCommits answers the next commit request for shard 0 with a redirect to coordinator, as a hot train on that shard would.
func (f *fixture) redirectCommits(coordinator keyspace.ShardID) {
	f.AddTrigger(func(m *simcluster.Message) bool {
		var request wire.Request
		f.requireTrue(request.Decode(m.Payload) == nil, "the commit request is malformed")
		response := wire.Response{Method: wire.MethodCommit, ID: request.ID, Code: wire.CodeRedirect, Leader: wire.NoLeader, Shard: coordinator}
		f.DeliverMessage(&simcluster.Message{From: m.To, To: m.From, Payload: response.Append(nil)})
		return false
	}, simcluster.MatchName("commit-request"), matchToShard(0))
}

// The retry begins before or after the election, at the coach's shard or at a third one.
func TestClaimRuleRedirectedRetryAfterACrashGetsTheBestSeats(t *testing.T) {
	for _, coordinator := range []keyspace.ShardID{1, 2} {
		for _, precedesElection := range []bool{false, true} {
			t.Run(fmt.Sprintf("coordinator=%d,precedesElection=%v", coordinator, precedesElection), func(t *testing.T) {
				runScenario(t, newDefaultConfig(3), func(f *fixture) {
					purchase, transactionID, operations := f.startUndecidedClaim()
					queries, prepares := f.DeferMessages(matchQueries, matchFromShard(1)), f.ObserveMessages(simcluster.MatchName("prepare"), matchFromShard(coordinator))
					f.redirectCommits(coordinator)
					if precedesElection {
						prepares = f.DeferMessages(simcluster.MatchName("prepare"), matchToShard(0))
						// The first client has given up, and another repeats its request.
						f.DropMessages(simcluster.MatchFrom(f.client.Address))
						client := f.AddClient(0)
						client.Timeout = waitTimeout
						purchase = client.Commit(transactionID, operations...)
						f.waitForMessage(prepares)
					}
					f.crashLeader(0)
					f.waitForMessage(queries)
					prepares.Release()
					f.RunFor(100 * time.Millisecond)
					queries.Release()
					f.requireSelection(purchase, 0, operations[0].Key, 0, 1)
				})
			})
		}
	}
}

// Rule: the claim of a deposed leader delays other buyers only while its successor answers.
func TestClaimRuleSilentSuccessorDelaysNoBuyer(t *testing.T) {
	for _, coordinator := range []keyspace.ShardID{1, 2} {
		runScenario(t, newDefaultConfig(3), func(f *fixture) {
			_, _, operations := f.startUndecidedClaim()
			partition := f.DeferMessages(matchFromShard(1), matchToShard(0))
			f.DropMessages(simcluster.MatchName("commit-request"), matchToShard(0))
			f.crashLeader(0)
			f.RunFor(10 * time.Millisecond)
			buyer := f.startCommit(coordinator, operations[0])
			f.RunFor(time.Second)
			f.requireTrue(buyer.IsDone, "a buyer that does not need shard 0 is still waiting after 1 s")
			partition.Release()
			f.requireSelection(buyer, 0, operations[0].Key, 2, 3)
		})
	}
}

func TestClaimRuleLatePrepareOfADeposedLeaderReservesNothing(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		coaches, prepares := f.createCoaches(1, 1, 8), f.DeferMessages(simcluster.MatchName("prepare"))
		f.startCommit(0, claimAdjacentSeats(coaches, 2))
		latePrepare := f.waitForMessage(prepares)
		prepares.Remove()
		requests := f.DropMessages(simcluster.MatchName("commit-request"), matchToShard(0))
		f.crashLeader(0)
		f.RunFor(10 * time.Millisecond)
		f.DeliverMessage(latePrepare)
		f.RunFor(10 * time.Millisecond)
		buyer := f.startCommit(2, claimAdjacentSeats(coaches, 2))
		f.RunFor(100 * time.Millisecond)
		f.requireTrue(buyer.IsDone, "the buyer is still waiting after 100 ms")
		f.requireSelection(buyer, 0, coaches[0], 0, 1)
		requests.Remove()
	})
}

// Rule: of two copies of a purchase that run at one coordinator away from their ID's shard, the later one selects no seats.
func TestClaimRuleRedirectedCopyWaitsForTheEarlierOne(t *testing.T) {
	for _, coordinator := range []keyspace.ShardID{1, 2} {
		for _, isFirstRefused := range []bool{false, true} {
			t.Run(fmt.Sprintf("coordinator=%d,isFirstRefused=%v", coordinator, isFirstRefused), func(t *testing.T) {
				runScenario(t, newDefaultConfig(3), func(f *fixture) {
					transactionID, otherClient := f.NewTransactionID(0), f.AddClient(0)
					operations := []kv.Operation{claimAdjacentSeats(f.createCoaches(1, 1, 8), 2), kv.Add(f.createCounter("money/", 2, initialBalance), -price)}
					f.redirectCommits(coordinator)
					if otherClient.Timeout = waitTimeout; isFirstRefused {
						f.client.Timeout = 40 * time.Millisecond
					}
					// The ID's shard receives the prepare of the first copy late.
					prepares := f.DeferMessages(simcluster.MatchName("prepare"), matchToShard(0))
					first := f.client.Commit(transactionID, operations...)
					f.waitForMessage(prepares)
					if f.RunFor(5 * time.Millisecond); !isFirstRefused {
						prepares.Remove()
					}
					f.redirectCommits(coordinator)
					second := otherClient.Commit(transactionID, operations...)
					if isFirstRefused {
						f.waitUntil("the first copy is refused", func() bool { return f.getStatus(coordinator).Counters.Refused > 0 })
						prepares.Remove()
					} else {
						f.requireSelection(first, 0, operations[0].Key, 0, 1)
					}
					f.requireSelection(second, 0, operations[0].Key, 0, 1)
				})
			})
		}
	}
}
