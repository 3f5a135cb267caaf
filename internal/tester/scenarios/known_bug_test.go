package scenarios

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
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

func TestKnownIssueRedirectedRetryPassesOverItsOwnSeats(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		coaches := f.createCoaches(1, 1, 8)
		votes, queries := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(1)), f.DeferMessages(matchQueries)
		f.client.Timeout = waitTimeout
		purchase := f.startCommit(0, claimAdjacentSeats(coaches, 2))
		f.waitForMessage(votes)
		votes.Remove()
		// The retry is redirected to the coach's shard, as on a hot train.
		f.AddTrigger(func(m *simcluster.Message) bool {
			var request wire.Request
			f.requireTrue(request.Decode(m.Payload) == nil, "the commit request is malformed")
			response := wire.Response{Method: wire.MethodCommit, ID: request.ID, Code: wire.CodeRedirect, Leader: wire.NoLeader, Shard: 1}
			f.DeliverMessage(&simcluster.Message{From: m.To, To: m.From, Payload: response.Append(nil)})
			return false
		}, simcluster.MatchName("commit-request"))
		prepares := f.ObserveMessages(simcluster.MatchName("prepare"), matchToShard(0))
		f.crashLeader(0)
		f.waitForMessage(prepares)
		f.RunFor(20 * time.Millisecond)
		queries.Release()
		var violation error
		if units := f.requireStatus(purchase, kv.StatusCommitted).Selections[0].Units; units[0] != 0 {
			violation = fmt.Errorf("the only buyer has the units %v, expected [0 1]", units)
		}
		knownbug.ExpectFailure(f.t, "A lone buyer can get the second-best seat", violation)
	})
}
