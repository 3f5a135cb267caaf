package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

func TestKnownIssueRoundTripJumpIsRefusedAsOverload(t *testing.T) {
	const shardCount, commitsPerSecond, roundTrip = 4, 200, 600 * time.Millisecond
	runOnce(t, newDefaultConfig(shardCount), func(f *fixture) {
		var shard keyspace.ShardID
		f.client.Timeout = 10 * time.Second
		// Each commit writes new keys on two shards, so none waits for a lock.
		l := f.startOpenLoop(time.Second/commitsPerSecond, func() *call {
			shard = (shard + 1) % shardCount
			return f.client.Commit(f.NewTransactionID(shard), kv.Put(f.NewKey("row/", shard), nil), kv.Put(f.NewKey("row/", (shard+1)%shardCount), nil))
		})
		countRefusals := func(duration time.Duration) (refusalCount int) {
			l.onEnd = func(c *call) {
				if c.Outcome.Refusal == kv.RefusalOverloaded {
					refusalCount++
				}
			}
			f.RunFor(duration)
			return refusalCount
		}
		refusalCount := countRefusals(3 * time.Second)
		f.requireTrue(refusalCount == 0, "%d commits were refused before the delay, expected 0", refusalCount)

		delay := f.DelayMessages(roundTrip / 2)
		var violation error
		if refusalCount = countRefusals(20 * time.Second); refusalCount > 0 {
			violation = fmt.Errorf("%d commits were refused as overloaded at a round trip of %v, expected 0", refusalCount, roundTrip)
		}
		knownbug.ExpectFailure(t, "A jump of the round-trip time is treated as overload", violation)
		l.stopCalls()
		delay.Remove()
		f.AwaitDelayedMessages()
	})
}
