package scenarios

import (
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// Rule: a deferred claim searches all its coaches again, also if a copy of its request has the outcome row when it resumes.
func TestClaimRuleResumedClaimBehindItsCopyFindsAReleasedSeat(t *testing.T) {
	runScenario(t, newDefaultConfig(2), func(f *fixture) {
		coaches, wallet, id := f.createCoaches(0, 3, 1), f.createCounter("counter/", 1, 2), f.NewTransactionID(0)
		claimSeat := func(coach int) kv.Operation { return kv.ClaimUnits(coaches[coach], 8, 1, []int{0}) }
		f.commitOperations(0, claimSeat(0))
		// These failures defer the train's claims until one commits.
		for range 4 {
			f.requireStatus(f.startCommit(0, claimAdjacentSeats(coaches, 1), kv.Add(wallet, -3)), kv.StatusRejected)
		}
		f.RunFor(10 * time.Millisecond)
		requests := f.DeferMessages(simcluster.MatchName("commit-request"))
		olderBuyer := f.AddClient(0).Commit(f.NewTransactionID(0), claimSeat(1))
		olderRequest := f.waitForMessage(requests)
		requests.Remove()
		f.RunFor(time.Millisecond)

		operations := []kv.Operation{claimAdjacentSeats(coaches, 1), kv.Add(wallet, -1)}
		votes := f.DeferMessages(simcluster.MatchName("vote"), matchFromShard(1))
		f.DropMessages(matchQueries, func(*simcluster.Message) bool { return !olderBuyer.IsDone })
		purchase := f.client.Commit(id, operations...)
		firstVote := f.waitForMessage(votes)
		f.commitOperations(0, claimSeat(2))

		// The copy takes the outcome row and the seat of coach 1, and times out without its vote.
		copySender := f.AddClient(0)
		copySender.Timeout = 100 * time.Millisecond
		copySender.Commit(id, operations...)
		f.RunFor(20 * time.Millisecond)
		f.commitOperations(0, releaseSeatBits(coaches[0], 0))
		f.DeliverMessage(firstVote)
		f.DeliverMessage(olderRequest)
		f.requireStatus(olderBuyer, kv.StatusCommitted)
		votes.Remove()
		f.requireSelection(purchase, 0, coaches[0], 0)
	})
}
