package scenarios

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

const clockErrorDuration = 3 * time.Second

// commitAfterClockError sets all clocks ahead, and changes the leader. useID then gets an ID from the future, which the cutoff has
// passed. After the correction of the clocks, commitAfterClockError returns the commit of a new ID of the same shard.
func commitAfterClockError(t *testing.T, useID func(f *fixture, futureID string)) *call {
	f := newRetentionFixture(t, simcluster.Config{})
	f.RunFor(testRetention)
	for _, node := range f.GetNodes() {
		node.SetWallClockOffset(time.Hour)
	}
	f.RunFor(clockErrorDuration)
	createID := func(offset time.Duration) string {
		for number := 0; ; number++ {
			idTime := uint64((simcluster.WallClockOrigin + f.GetTime() + offset).Milliseconds())
			if id := fmt.Sprintf("%s-7000-8000-%012x", format.FormatIDTime(idTime), number); keyspace.NewInitialMap(3).GetTransactionShard(id) == 0 {
				return id
			}
		}
	}
	f.crashLeader(0)
	f.RunFor(time.Second)
	useID(f, createID(2*clockErrorDuration))
	f.RunFor(testRetention)
	for _, node := range f.GetNodes() {
		node.SetWallClockOffset(0)
	}
	f.RunFor(testRetention)
	commit := f.client.Commit(createID(0), kv.Put("row", nil))
	f.AwaitCalls(commit)
	return commit
}

func TestRetentionIgnoresALookupDuringAClockError(t *testing.T) {
	commit := commitAfterClockError(t, func(f *fixture, futureID string) { f.AwaitCalls(f.client.GetOutcome(futureID)) })
	if commit.Outcome.Status != kv.StatusCommitted {
		t.Fatalf("the new ID ended with %+v and error %v, expected a commit", commit.Outcome, commit.Err)
	}
}

// The client's clock is as wrong as the nodes', so the sweep deletes an outcome whose ID is later than the new one.
func TestRetentionAcceptsNewIDsAfterDeletingAnOutcomeFromTheFuture(t *testing.T) {
	commit := commitAfterClockError(t, func(f *fixture, futureID string) {
		f.requireStatus(f.client.Commit(futureID, kv.Put("row", nil)), kv.StatusCommitted)
	})
	if commit.Outcome.Status != kv.StatusCommitted && !errors.Is(commit.Err, session.ErrIDExpired) {
		t.Fatalf("the new ID ended with %+v and error %v, expected a commit or ErrIDExpired", commit.Outcome, commit.Err)
	}
	knownbug.ExpectFailure(t, "Clients and nodes whose clocks were ahead together block new UUIDv7 IDs", commit.Err)
}

func TestRetentionKeepsRecentOutcomesThroughAClockJump(t *testing.T) {
	c := newConfig(1)
	c.Transaction.OutcomeRetention = 16 * time.Second
	runOnce(t, c, func(f *fixture) {
		f.RunFor(2 * time.Second)
		transactionID := f.NewUUIDv7(0)
		f.requireStatus(f.client.Commit(transactionID, kv.Put("row", nil)), kv.StatusCommitted)
		for _, node := range f.GetNodes() {
			node.SetWallClockOffset(year)
		}
		// The cutoff is updated and a sweep runs once a second. At its highest speed, the cutoff passes the ID after 3 s.
		f.RunFor(2500 * time.Millisecond)
		f.requireStatus(f.client.GetOutcome(transactionID), kv.StatusCommitted)
	})
}
