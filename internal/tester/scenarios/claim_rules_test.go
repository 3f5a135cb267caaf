package scenarios

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// createCoaches returns the keys of coachCount rows with one hash tag, each with seatCount free units of 8 bits.
func (f *fixture) createCoaches(shard keyspace.ShardID, coachCount, seatCount int) (keys []string) {
	f.t.Helper()
	tag := f.NewKey("train", shard)
	var puts []kv.Operation
	for index := range coachCount {
		keys = append(keys, fmt.Sprintf("coach/{%s}/%d", tag, index))
		puts = append(puts, kv.Put(keys[index], make([]byte, seatCount)))
	}
	f.commitOperations(shard, puts...)
	return keys
}

func claimAdjacentSeats(coaches []string, count int) kv.Operation {
	return kv.ClaimBits(coaches, 8, 1, count, 0)
}

func releaseSeatBits(coach string, units ...int) kv.Operation {
	return kv.ReleaseBits(coach, 8, 1, units)
}

// requireSelection waits for the commit c, and requires its only selection.
func (f *fixture) requireSelection(c *call, operationIndex int, key string, units ...int) {
	f.t.Helper()
	outcome, expected := f.requireStatus(c, kv.StatusCommitted), []kv.Selection{{OperationIndex: operationIndex, Key: key, Units: units}}
	f.requireTrue(reflect.DeepEqual(outcome.Selections, expected), "selections are %+v, expected %+v", outcome.Selections, expected)
}

func (f *fixture) requireRejectionReason(c *call, reason kv.FailureReason, key string) {
	f.t.Helper()
	failure := f.requireStatus(c, kv.StatusRejected).Failure
	f.requireTrue(failure.Reason == reason && failure.Key == key, "failure is %v of %q, expected %v of %q", failure.Reason, failure.Key, reason, key)
}

func (f *fixture) requireBytes(key string, expected ...byte) kv.Row {
	f.t.Helper()
	read := f.AddClient(0).Read(key)
	f.AwaitCalls(read)
	f.requireTrue(read.Err == nil && bytes.Equal(read.Rows[0].Value, expected), "read of %s returned %+v with error %v, expected %v", key, read.Rows, read.Err, expected)
	return read.Rows[0]
}

func (f *fixture) startCommit(coordinator keyspace.ShardID, operations ...kv.Operation) *call {
	return f.client.Commit(f.NewTransactionID(coordinator), operations...)
}

// prepareOnShard0 leaves operations undecided on shard 0: their coordinator, shard 1, waits for a vote of shard 2 until the rule ends.
// The transaction then commits, or with isRejected fails on shard 2.
func (f *fixture) prepareOnShard0(isRejected bool, operations ...kv.Operation) (*call, *simcluster.Rule) {
	f.t.Helper()
	guard := kv.CheckAbsent(f.NewKey("absent/", 2))
	if isRejected {
		guard.Kind = kv.OperationCheckExists
	}
	slowVote, vote := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(2)), f.ObserveMessages(simcluster.MatchName("vote"), matchFromShard(0))
	c := f.startCommit(1, append(operations, guard)...)
	f.waitForMessage(vote)
	return c, slowVote
}

func TestClaimOnThreeTrainsHasTheSameSelectionsEverywhere(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		feed := f.CreateFeed(kv.Feed{Name: "all"}, true, nil)
		f.waitUntil("the feed exists", func() bool { return len(feed.Consumers) > 0 })
		trains := [][]string{f.createCoaches(0, 2, 4), f.createCoaches(1, 2, 4), f.createCoaches(2, 2, 4)}
		f.commitOperations(0, kv.ClaimUnits(trains[0][0], 8, 1, []int{3, 1}), kv.ClaimUnits(trains[1][0], 8, 3, []int{0}))
		id, operations := f.NewTransactionID(1), []kv.Operation{
			claimAdjacentSeats(trains[0], 2), kv.Put("order", nil), kv.ClaimBits(trains[1], 8, 2, 2, 2), claimAdjacentSeats(trains[2], 1), claimAdjacentSeats(trains[2], 1),
		}
		expected := []kv.Selection{
			{Key: trains[0][1], Units: []int{0, 1}}, {OperationIndex: 2, Key: trains[1][0], Units: []int{2, 3}},
			{OperationIndex: 3, Key: trains[2][0], Units: []int{0}}, {OperationIndex: 4, Key: trains[2][0], Units: []int{1}},
		}
		first := f.requireStatus(f.client.Commit(id, operations...), kv.StatusCommitted)
		f.crashLeader(1)
		for _, c := range []*call{f.client.Commit(id, operations...), f.client.GetOutcome(id), f.client.ResolveOutcome(id)} {
			outcome := f.requireStatus(c, kv.StatusCommitted)
			f.requireTrue(reflect.DeepEqual(outcome.Selections, expected) && reflect.DeepEqual(first.Selections, expected), "selections are %+v and then %+v, expected %+v", first.Selections, outcome.Selections, expected)
			f.requireTrue(!first.CommitTime.IsZero() && outcome.CommitTime.Equal(first.CommitTime), "commit time is %v and then %v", first.CommitTime, outcome.CommitTime)
		}
		f.requireBytes(trains[1][0], 3, 0, 2, 2)
		f.AwaitCalls(f.client.TakeRestorePoint(feed), f.client.Backup())
	})
}

// Rule: reserved bits cause a wait, and never a rejection.
func TestClaimRuleReservedSeatsCauseNoRejection(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		coaches := f.createCoaches(0, 2, 1)
		f.commitOperations(0, claimAdjacentSeats(coaches, 1))
		failing, slowVote := f.prepareOnShard0(true, claimAdjacentSeats(coaches, 1))
		buyer := f.startCommit(0, claimAdjacentSeats(coaches, 1))
		f.requirePending(buyer)
		slowVote.Release()
		f.requireStatus(failing, kv.StatusRejected)
		f.requireSelection(buyer, 0, coaches[1], 0)
		f.requireRejectionReason(f.startCommit(1, claimAdjacentSeats(coaches, 1)), kv.FailureNoCandidate, coaches[0])
	})
}

// Rule: undecided transactions reserve disjoint bits, so only one of two releases of a bit prepares.
func TestClaimRuleReleaseWaitsForReservedBits(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		coach := f.createCoaches(0, 1, 2)[0]
		f.commitOperations(0, kv.ClaimUnits(coach, 8, 1, []int{0, 1}))
		first, slowVote := f.prepareOnShard0(false, releaseSeatBits(coach, 0))
		f.commitOperations(0, releaseSeatBits(coach, 1))
		second := f.startCommit(0, releaseSeatBits(coach, 0))
		f.requirePending(second)
		slowVote.Release()
		f.requireStatus(first, kv.StatusCommitted)
		f.requireRejectionReason(second, kv.FailureBitsNotSet, coach)
	})
}

// Rule: the row gets the selection of the vote that the coordinator counts. Here a better seat becomes free before the prepare is resent.
func TestClaimRuleResentPrepareClaimsOnce(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		coaches := f.createCoaches(0, 1, 3)
		f.commitOperations(0, claimAdjacentSeats(coaches, 1))
		lostVotes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(0))
		buyer := f.startCommit(1, claimAdjacentSeats(coaches, 1))
		f.waitForMessage(lostVotes)
		f.commitOperations(0, releaseSeatBits(coaches[0], 0))
		lostVotes.Remove()
		expected := make([]byte, 3)
		expected[f.requireStatus(buyer, kv.StatusCommitted).Selections[0].Units[0]] = 1
		f.requireBytes(coaches[0], expected...)
	})
}

// Rule: the prepare record has the selection. The participant's leader changes after the commit, before it has the decision.
func TestClaimRuleNewLeaderKeepsBitsReserved(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		coaches := f.createCoaches(0, 1, 2)
		decisions := f.DropMessages(matchDecisions, matchToShard(0))
		f.requireSelection(f.startCommit(1, claimAdjacentSeats(coaches, 1)), 0, coaches[0], 0)
		f.crashLeader(0)
		f.requireSelection(f.startCommit(0, claimAdjacentSeats(coaches, 1)), 0, coaches[0], 1)
		decisions.Remove()
		f.requireBytes(coaches[0], 1, 1)
	})
}

// Rule: a barrier read undoes a later claim by XOR, and so keeps an earlier one that was applied after it. With isAfterLoss, the
// row's first bit operation in a recovery epoch must also skip the delta counts of the lost one.
func TestClaimRuleBarrierReadUndoesOnlyLaterClaims(t *testing.T) {
	for _, isAfterLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("isAfterLoss=", isAfterLoss), func(t *testing.T) {
			runScenario(t, withBarrierReads(newConfig(2)), func(f *fixture) {
				coaches := f.createCoaches(0, 1, 2)
				if isAfterLoss {
					f.beginRecoveryEpoch()
				}
				reader, decisions := f.addBarrierClient(), f.DeferMessages(matchDecisions, matchFromShard(1))
				f.commitOperations(1, claimAdjacentSeats(coaches, 1))
				rowRequests := f.DeferMessages(simcluster.MatchName("barrier-read-request"))
				read := reader.Read(coaches[0])
				f.waitForMessage(rowRequests)
				f.commitOperations(0, claimAdjacentSeats(coaches, 1))
				decisions.Release()
				rowRequests.Release()
				f.AwaitCalls(read)
				finalCount := f.requireBytes(coaches[0], 1, 1).Version.DeltaCount
				f.requireTrue(read.Err == nil && bytes.Equal(read.Rows[0].Value, []byte{1, 0}) && read.Rows[0].Version.DeltaCount == finalCount-1,
					"the barrier read returned %+v with error %v, expected [1 0] with delta count %d", read.Rows, read.Err, finalCount-1)
				f.requireTrue(finalCount > 2 == isAfterLoss, "delta count is %d after 2 claims", finalCount)
			})
		})
	}
}

// Rule: a cut preserves the row before a later claim, and adds an earlier one that is applied after it. The checker compares the backup's rows.
func TestClaimRuleBackupHasOnlyEarlierClaims(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		coaches, decisions := f.createCoaches(0, 1, 2), f.DeferMessages(matchDecisions, matchFromShard(1))
		earlier := f.requireStatus(f.startCommit(1, claimAdjacentSeats(coaches, 1)), kv.StatusCommitted)
		advances := f.ObserveMessages(simcluster.MatchName("barrier-advance-response"), matchFromShard(0))
		backup := f.AddClient(0).Backup()
		f.waitForMessage(advances)
		later := f.requireStatus(f.startCommit(0, claimAdjacentSeats(coaches, 1)), kv.StatusCommitted)
		decisions.Release()
		f.AwaitCalls(backup)
		cut := backup.Outcome.Timestamp
		f.requireTrue(backup.Err == nil && earlier.Timestamp <= cut && cut < later.Timestamp,
			"the cut is at %d with error %v, expected between the claims at %d and %d", cut, backup.Err, earlier.Timestamp, later.Timestamp)
	})
}

// Rule: a barrier sees the resolved operations, and so defers a claim that has chosen a covered key.
//
// Shard 0 has passed the barrier and shard 1 has not. A client claims on shard 0 and then adds on shard 1.
func TestClaimRuleBarrierCoversTheChosenKey(t *testing.T) {
	runScenario(t, withBarrierReads(newConfig(2)), func(f *fixture) {
		coaches, counter := f.createCoaches(0, 2, 1), f.createCounter("counter/", 1, 0)
		f.commitOperations(0, claimAdjacentSeats(coaches, 1))
		read, lateAdvance := f.startStalledRead(1, coaches[1], counter)
		f.commitOperations(0, claimAdjacentSeats(coaches, 1))
		f.commitOperations(1, kv.Add(counter, 1))
		lateAdvance.Release()
		f.AwaitCalls(read)
		f.requireTrue(read.Err == nil && int64(read.Rows[0].Value[0]) == read.Rows[1].Counter, "the read returned %+v with error %v", read.Rows, read.Err)
	})
}

// Rule: the ID's shard builds the reversal from the selections of the decision, also if it has prepared before the choice.
func TestClaimRuleHoldReversesItsSelection(t *testing.T) {
	for _, isPinned := range []bool{false, true} {
		t.Run(fmt.Sprint("isPinned=", isPinned), func(t *testing.T) {
			runScenario(t, newConfig(3), func(f *fixture) {
				feed := f.CreateFeed(kv.Feed{Name: "all"}, true, nil)
				f.waitUntil("the feed exists", func() bool { return len(feed.Consumers) > 0 })
				coaches, fares, cart := f.createCoaches(0, 2, 3), f.createFares(0, 5), f.NewKey("cart/", 2)
				f.commitOperations(0, claimAdjacentSeats(coaches, 2), kv.ClaimUnits(coaches[1], 8, 1, []int{0}))
				holdID := f.NewTransactionID(1)
				operations := []kv.Operation{kv.Hold(time.Minute), claimAdjacentSeats(coaches, 2), kv.AddFirst(fares, -2), kv.Add(fares[1], -1), kv.PutHeld(cart, nil)}
				f.requireStatus(f.commitAt(isPinned, holdID, operations), kv.StatusCommitted)
				f.requireBytes(coaches[1], 1, 1, 1)
				f.AwaitCalls(f.client.TakeRestorePoint(feed), f.client.Backup())
				f.crashLeader(1)

				// The replacement takes the seats that the release returns.
				replacement := f.startCommit(2, kv.ReleaseHold(holdID), claimAdjacentSeats(coaches, 2), kv.PutHeld(cart, nil), kv.Hold(100*time.Millisecond))
				f.requireSelection(replacement, 1, coaches[1], 1, 2)
				f.requireCounter(fares[1], 5)
				f.RunFor(time.Second)
				f.requireBytes(coaches[1], 1, 0, 0)
				f.requireTrue(!f.requireBytes(cart).Exists(), "the expiry has left the row of the held put")
			})
		})
	}
}

// commitAt commits operations at the ID's shard or, with isPinned, at shard 0, to which a first attempt is redirected.
func (f *fixture) commitAt(isPinned bool, transactionID string, operations []kv.Operation) *call {
	if !isPinned {
		return f.client.Commit(transactionID, operations...)
	}
	f.AddTrigger(func(m *simcluster.Message) bool {
		var request wire.Request
		f.requireTrue(request.Decode(m.Payload) == nil, "the commit request is malformed")
		response := wire.Response{Method: wire.MethodCommit, ID: request.ID, Code: wire.CodeRedirect, Leader: wire.NoLeader}
		f.DeliverMessage(&simcluster.Message{From: m.To, To: m.From, Payload: response.Append(nil)})
		return false
	}, simcluster.MatchName("commit-request"))
	return f.client.Commit(transactionID, operations...)
}

// Rule: a put that has read the row continues it, on every replica. Any other replaces it, and its holds then return nothing.
func TestClaimRuleUpdateKeepsTheHoldsOfARow(t *testing.T) {
	for _, seatCount := range []int{2, kv.MaxBitRowBytes} {
		t.Run(fmt.Sprint(seatCount, " seats"), func(t *testing.T) {
			c := newConfig(2)
			c.Transaction.StagedChunkBytes = 1 << 10
			runScenario(t, c, func(f *fixture) {
				coaches, holdID := f.createCoaches(0, 1, seatCount), f.NewTransactionID(1)
				f.requireSelection(f.client.Commit(holdID, claimAdjacentSeats(coaches, 1), kv.Hold(time.Minute)), 0, coaches[0], 0)
				value := make([]byte, seatCount)
				value[0], value[1] = 1, 0xff
				version := f.requireBytes(coaches[0], append([]byte{1}, make([]byte, seatCount-1)...)...).Version
				f.commitOperations(1, kv.CheckVersion(coaches[0], version), kv.Put(coaches[0], value))
				f.RunFor(time.Second)
				f.crashLeader(0)
				f.commitOperations(0, kv.ReleaseHold(holdID))

				holdID = f.NewTransactionID(1)
				f.requireSelection(f.client.Commit(holdID, claimAdjacentSeats(coaches, 1), kv.Hold(200*time.Millisecond)), 0, coaches[0], 0)
				f.commitOperations(1, kv.Put(coaches[0], value))
				f.requireRejectionReason(f.startCommit(0, kv.ReleaseHold(holdID)), kv.FailureRowReplaced, coaches[0])
				f.requireFailedReversal(holdID, releaseSeatBits(coaches[0], 0))
				f.requireBytes(coaches[0], value...)
			})
		})
	}
}

// requireFailedReversal waits for the expiry of a hold, whose only failed reversal must be expected.
func (f *fixture) requireFailedReversal(holdID string, expected kv.Operation) {
	f.t.Helper()
	f.RunFor(time.Second)
	failed := f.requireStatus(f.client.GetOutcome(holdID), kv.StatusCommitted).Hold.FailedReversals
	f.requireTrue(len(failed) == 1 && failed[0].Reason == kv.FailureRowReplaced && reflect.DeepEqual(failed[0].Operation, &expected),
		"failed reversals are %+v, expected row_replaced for %+v", failed, expected)
}

// Rule: a held put needs an absent row, and is deleted only at the hold's version.
func TestClaimRuleHeldPutDeletesOnlyItsOwnRow(t *testing.T) {
	runScenario(t, newConfig(2), func(f *fixture) {
		key, holdID := f.NewKey("cart/", 0), f.NewTransactionID(1)
		f.requireStatus(f.client.Commit(holdID, kv.PutHeld(key, []byte{1}), kv.Hold(200*time.Millisecond)), kv.StatusCommitted)
		f.requireRejectionReason(f.startCommit(1, kv.PutHeld(key, []byte{2}), kv.Hold(time.Minute)), kv.FailureRowExists, key)
		f.commitOperations(0, kv.Put(key, []byte{3}))
		f.requireFailedReversal(holdID, kv.Delete(key))
		f.requireBytes(key, 3)
	})
}

// Rule: in a Transact, no_candidate locks every candidate until the decision, also under a new leader. Otherwise a transaction
// could release a seat of the second coach, and then write the key that the Transact reads late.
func TestClaimRuleRejectedTransactLocksEveryCandidate(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("changesLeader=", changesLeader), func(t *testing.T) {
			runScenario(t, newDefaultConfig(3), func(f *fixture) {
				coaches, counter := f.createCoaches(0, 2, 1), f.createCounter("counter/", 2, 0)
				f.commitOperations(0, claimAdjacentSeats(coaches, 1), claimAdjacentSeats(coaches, 1))
				delay, vote := f.DeferMessages(simcluster.MatchName("prepare"), matchToShard(2)), f.ObserveMessages(simcluster.MatchName("vote"), matchFromShard(0))
				transact := f.client.Transact(f.NewTransactionID(1), simulator.Transaction{
					Rounds: [][]string{{counter}}, Decide: func([]kv.Row) []kv.Operation { return []kv.Operation{claimAdjacentSeats(coaches, 1)} },
				})
				if f.waitForMessage(vote); changesLeader {
					// The decision stays outstanding, so that no timeout of the coordinator ends the attempt.
					decisions := f.DeferMessages(matchDecisions, matchToShard(0))
					delay.Release()
					f.AwaitCalls(transact)
					f.crashLeader(0)
					delay = decisions
				}
				release := f.startCommit(0, releaseSeatBits(coaches[1], 0))
				f.requirePending(release)
				delay.Release()
				f.requireRejectionReason(transact, kv.FailureNoCandidate, coaches[0])
				f.requireStatus(release, kv.StatusCommitted)
			})
		})
	}
}

func TestClaimNamesTheRowThatEndsItsSearch(t *testing.T) {
	runOnce(t, newConfig(2), func(f *fixture) {
		coaches := f.createCoaches(0, 3, 1)
		f.commitOperations(1, kv.Delete(coaches[1]))
		f.requireSelection(f.startCommit(1, claimAdjacentSeats(coaches, 1)), 0, coaches[0], 0)
		for reason, write := range map[kv.FailureReason]kv.Operation{
			kv.FailureRowAbsent: kv.Delete(coaches[1]), kv.FailureNotBytes: kv.PutCounter(coaches[1], 0, 0, 1),
			kv.FailureRowTooLarge: kv.Put(coaches[1], make([]byte, kv.MaxBitRowBytes+1)),
		} {
			f.commitOperations(0, write)
			f.requireRejectionReason(f.startCommit(1, claimAdjacentSeats(coaches, 1)), reason, coaches[1])
		}
		f.requireRejectionReason(f.startCommit(1, kv.ClaimUnits(coaches[2], 8, 1, []int{0, 1})), kv.FailureUnitOutOfRange, coaches[2])
		f.requireRejectionReason(f.startCommit(1, kv.Add(coaches[2], 1)), kv.FailureNotCounter, coaches[2])
	})
}

// The selections make the outcome row larger than what a leader loads of other rows.
func TestClaimWithTheLargestOutcomeSurvivesALeaderChange(t *testing.T) {
	runOnce(t, newConfig(2), func(f *fixture) {
		coaches, id := f.createCoaches(0, 1, kv.MaxSelectionCount*kv.MaxUnitCount), f.NewTransactionID(1)
		operations := slices.Repeat([]kv.Operation{claimAdjacentSeats(coaches, kv.MaxUnitCount)}, kv.MaxSelectionCount)
		first := f.requireStatus(f.client.Commit(id, operations...), kv.StatusCommitted)
		f.crashLeader(1)
		for _, c := range []*call{f.client.Commit(id, operations...), f.client.GetOutcome(id)} {
			f.requireTrue(reflect.DeepEqual(f.requireStatus(c, kv.StatusCommitted).Selections, first.Selections), "the selections have changed")
		}
	})
}

func TestClaimsOfAThousandBuyersNeedOneCallEach(t *testing.T) {
	const buyerCount, coachCount, seatCount, partySize = 1000, 13, 80, 4
	runOnce(t, newDefaultConfig(4), func(f *fixture) {
		coaches, calls := f.createCoaches(0, coachCount, seatCount), make([]*call, buyerCount)
		startTime := f.GetTime()
		for index := range calls {
			calls[index] = f.startCommit(keyspace.ShardID(index%4), kv.ClaimBits(coaches, 8, 1, partySize, partySize))
		}
		committedCount, rejectedCount := f.countStatus(calls, kv.StatusCommitted), f.countStatus(calls, kv.StatusRejected)
		f.requireTrue(committedCount == coachCount*seatCount/partySize && committedCount+rejectedCount == buyerCount, "%d commits and %d rejections", committedCount, rejectedCount)
		f.requireTrue(f.GetTime()-startTime < 100*time.Millisecond, "the sale took %v, expected less than 100ms", f.GetTime()-startTime)
	})
}

// Bots with empty wallets claim the best seats all the time. Payers must still get those, in order, and without a timeout.
func TestClaimsOfFailingBotsKeepNoSeatsFromPayers(t *testing.T) {
	const payerCount = 40
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		coaches, emptyWallet, wallet := f.createCoaches(0, 4, 20), f.createCounter("empty/", 2, 0), f.createCounter("full/", 2, payerCount)
		bots := f.startOpenLoop(100*time.Microsecond, func() *call { return f.startCommit(1, claimAdjacentSeats(coaches, 1), kv.Add(emptyWallet, -1)) })
		f.RunFor(50 * time.Millisecond)
		bestCount := 0
		for index := range payerCount {
			selection := f.requireStatus(f.startCommit(1, claimAdjacentSeats(coaches, 1), kv.Add(wallet, -1)), kv.StatusCommitted).Selections[0]
			if slices.Index(coaches, selection.Key)*20+selection.Units[0] <= index {
				bestCount++
			}
		}
		bots.stopCalls()
		f.requireTrue(bestCount >= payerCount*3/4, "%d of %d payers got the best unsold seat, expected at least 75%%", bestCount, payerCount)
	})
}

// A claim has a few bytes, but its batch has the whole row.
func TestConcurrentClaimsOnLargeRowsAreSplitAmongEntries(t *testing.T) {
	const coachCount = 8 << 20 / kv.MaxBitRowBytes
	t.Parallel()
	runOnce(t, newDefaultConfig(2), func(f *fixture) {
		var coaches []string
		for len(coaches) < coachCount {
			coaches = append(coaches, f.createCoaches(0, 64, kv.MaxBitRowBytes)...)
		}
		decisions, calls := f.DeferMessages(matchDecisions), make([]*call, coachCount)
		for index := range calls {
			calls[index] = f.startCommit(1, kv.ClaimUnits(coaches[index], 8, 1, []int{0}))
		}
		f.requireTrue(f.countStatus(calls, kv.StatusCommitted) == coachCount, "a claim has not committed")
		before := f.FindLeader(0).GetStatus().ProposalCount
		decisions.Release()
		f.RunFor(time.Second)
		entryCount := f.FindLeader(0).GetStatus().ProposalCount - before
		f.requireTrue(entryCount >= 4, "8 MiB of rows took %d entries, expected at least 4", entryCount)
	})
}
