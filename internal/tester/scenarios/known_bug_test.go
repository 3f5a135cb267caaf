package scenarios

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

func TestKnownIssuePartitionExpiresASnapshotInUse(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		readKey, isolatedKey := f.createCounter("units/", 0, 1), f.createCounter("units/", 1, 1)
		timestamp := f.openSnapshot()
		partition := f.IsolateNodes(f.listShardNodes(1)...)
		for range 3 {
			f.RunFor(kv.SnapshotIdleTimeout / 2)
			err := f.readWithShortLivedSession(timestamp, readKey)
			f.requireTrue(err == nil, "the read during the partition failed: %v", err)
		}
		partition.Remove()
		err := f.readWithShortLivedSession(timestamp, isolatedKey)
		f.requireTrue(err == nil || errors.Is(err, session.ErrSnapshotExpired), "the read failed with %v, expected a row or ErrSnapshotExpired", err)
		knownbug.ExpectFailure(f.t, "A partition of 65 s expires a snapshot in use", err)
		f.closeSnapshot(timestamp)
	})
}

func TestKnownIssueRetryOfACommittedIDIsRefusedInAnOutage(t *testing.T) {
	runScenario(t, newDefaultConfig(1), func(f *fixture) {
		transactionID, put := f.NewTransactionID(0), kv.Put("key", nil)
		first := f.client.Commit(transactionID, put)
		f.waitUntil("the transaction has committed", func() bool { return first.Outcome.Status == kv.StatusCommitted })
		for _, node := range f.GetGroup(0) {
			node.Crash()
		}
		repeated := f.AddClient(0).Commit(transactionID, put)
		f.waitUntil("the retry returns", func() bool { return repeated.IsDone })
		var violation error
		if repeated.Outcome.Status == kv.StatusRefused {
			violation = fmt.Errorf("the retry is refused as %v, expected committed or unknown", repeated.Outcome.Refusal)
		}
		knownbug.ExpectFailure(f.t, "A committed ID's retry can be `refused`", violation)
		for _, node := range f.GetGroup(0) {
			node.Start()
		}
	})
}

func TestKnownIssueCopiesAtTwoCoordinatorsPassOverEachOther(t *testing.T) {
	runOnce(t, newDefaultConfig(2), func(f *fixture) {
		transactionID, claim := f.NewTransactionID(0), claimAdjacentSeats(f.createCoaches(1, 1, 8), 2)
		f.redirectCommits(1)
		prepares := f.DeferMessages(simcluster.MatchName("prepare"), matchToShard(0))
		f.client.Commit(transactionID, claim)
		f.waitForMessage(prepares)
		var violation error
		if units := f.requireStatus(f.AddClient(0).Commit(transactionID, claim), kv.StatusCommitted).Selections[0].Units; units[0] != 0 {
			violation = fmt.Errorf("the only buyer has the units %v, expected [0 1]", units)
		}
		prepares.Release()
		knownbug.ExpectFailure(f.t, "A lone buyer can get the second-best seat", violation)
	})
}

func TestKnownIssueRetryPassesOverItsOwnSeatsInDoubt(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		purchase, _, _ := f.startUndecidedClaim()
		f.redirectCommits(2)
		partition := f.DeferMessages(matchFromShard(0), matchToShard(1))
		f.crashLeader(0)
		var violation error
		if units := f.requireStatus(purchase, kv.StatusCommitted).Selections[0].Units; units[0] != 0 {
			violation = fmt.Errorf("the only buyer has the units %v, expected [0 1]", units)
		}
		partition.Release()
		knownbug.ExpectFailure(f.t, "A lone buyer can get the second-best seat", violation)
	})
}

func TestKnownIssueMonotonicClockJumpExpiresAHoldEarly(t *testing.T) {
	f := newHoldFixture(newFixture(t, newConfig(3)))
	f.FindLeader(0).JumpClock(holdTimeout)
	f.RunFor(holdTimeout / 2)
	var violation error
	if hold := f.requireStatus(f.client.GetOutcome(f.holdID), kv.StatusCommitted).Hold; hold.State != kv.HoldActive {
		violation = fmt.Errorf("the hold is %v after half of its timeout, expected %v", hold.State, kv.HoldActive)
	}
	knownbug.ExpectFailure(t, "A jump of a leader's monotonic clock expires holds early", violation)
}

// The history is not checked, because it has the wrong value.
func TestKnownIssueMemoryErrorOfALeaderReachesItsFollowers(t *testing.T) {
	const initialValue, corruptValue = 5, 69
	f := newFixture(t, newDefaultConfig(1))
	counter, leader := f.createCounter("counter/", 0, initialValue), f.FindLeader(0)
	f.RunFor(time.Second)
	corrupted, _ := leader.Store.PeekValue(f.createCounter("other/", 0, corruptValue))
	f.requireTrue(corrupted != nil, "the leader lacks the row with the value %d", corruptValue)
	leader.CorruptRow(counter, corrupted)
	f.commitOperations(0, kv.Add(counter, -1))
	leader.Crash()
	f.waitUntil("a follower leads", func() bool { return f.FindLeader(0) != nil })
	read := f.AddClient(0).Read(counter)
	f.AwaitCalls(read)
	f.requireTrue(read.Err == nil, "the read failed: %v", read.Err)
	var violation error
	if actual := read.Rows[0].Counter; actual != initialValue-1 {
		violation = fmt.Errorf("the next leader has the value %d, expected %d", actual, initialValue-1)
	}
	knownbug.ExpectFailure(t, "A leader's memory error can reach all replicas", violation)
}

// The delay of the shard's other commits is proportional to the size of the log entry. Random keys keep it from being compressed.
func TestKnownIssueExtensionLogsTheKeysOfItsHolds(t *testing.T) {
	const holdCount, maxBytesPerHold = 2, kv.MaxHoldKeyBytes / 16
	runSeeds(t, newConfig(1), 1, func(f *fixture) {
		var extensions []kv.Operation
		random := rand.NewChaCha8([32]byte{})
		for range holdCount {
			holdID, operations, key := f.NewTransactionID(0), []kv.Operation{kv.Hold(time.Hour)}, make([]byte, kv.MaxKeyBytes/2)
			for range kv.MaxHoldKeyBytes / kv.MaxKeyBytes {
				_, _ = random.Read(key) // It never fails.
				operations = append(operations, kv.AddOrCreate(hex.EncodeToString(key), 1, 0, math.MaxInt64))
			}
			f.requireStatus(f.client.Commit(holdID, operations...), kv.StatusCommitted)
			extensions = append(extensions, kv.ExtendHold(holdID, time.Hour))
		}
		f.RunFor(time.Second)
		startBytes := f.FindLeader(0).GetStatus().ProposalBytes
		f.commitOperations(0, extensions...)
		f.RunFor(time.Second)
		var violation error
		if bytesPerHold := (f.FindLeader(0).GetStatus().ProposalBytes - startBytes) / holdCount; bytesPerHold > maxBytesPerHold {
			violation = fmt.Errorf("the extension logged %d bytes for each hold, expected at most %d", bytesPerHold, maxBytesPerHold)
		}
		knownbug.ExpectFailure(f.t, "Extending 512 holds of 64 KiB delays their shard", violation)
	})
}
