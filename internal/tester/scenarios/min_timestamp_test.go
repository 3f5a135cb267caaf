package scenarios

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

func TestMinTimestampAboveAllClocksIsInvalidAndAdvancesNone(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		feed, key, reader := f.createFeed(), f.createCounter("counter/", 0, 1), f.AddClient(0)
		otherKey := f.createCounter("counter/", 1, 1)
		for _, reader.MinTimestamp = range []uint64{1 << 24, 1 << 40, 2 << 40, 3 << 40, 1<<64 - 1} {
			for _, c := range []*call{reader.Read(key), reader.GetBounds(key), reader.GetOutcome("lookup"), reader.Read(otherKey, key), reader.GetBounds(otherKey, key)} {
				f.AwaitCalls(c)
				f.requireTrue(errors.Is(c.Err, kv.ErrInvalid), "min_timestamp %d: the error is %v, expected kv.ErrInvalid", reader.MinTimestamp, c.Err)
			}
		}
		outcome := f.requireStatus(f.client.Commit(f.NewTransactionID(0), kv.Add(key, 1)), kv.StatusCommitted)
		f.requireTrue(outcome.Timestamp < 1<<24, "the timestamp is %d, so a clock has advanced", outcome.Timestamp)
		feed.Drain()
	})
}

func TestMinTimestampOfAnotherShardIsAcceptedAlsoWhileThatIsCutOff(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		for index, timestamp := range []uint64{1 << 30, 2 << 30} {
			f.advanceClock(1, timestamp)
			if index > 0 {
				f.DropMessages(func(m *simcluster.Message) bool { return m.From.IsClient() && m.To.GetShard() == 1 })
			}
			client := f.AddClient(0)
			client.MinTimestamp, client.Timeout = timestamp, time.Second
			outcome := f.requireStatus(client.Commit(f.NewTransactionID(0), kv.Put(f.NewKey("row/", 0), nil)), kv.StatusCommitted)
			f.requireTrue(outcome.Timestamp >= timestamp, "the timestamp is %d, expected at least %d", outcome.Timestamp, timestamp)
		}
	})
}

func TestMinTimestampFarAboveAllClocksWaitsForASilentShard(t *testing.T) {
	runScenario(t, newConfig(3), func(f *fixture) {
		key, reader := f.createCounter("counter/", 0, 1), f.AddClient(0)
		partition := f.DropMessages(func(m *simcluster.Message) bool { return m.From.IsClient() && m.To.GetShard() == 1 })
		reader.MinTimestamp, reader.Timeout = 1<<39, 2*time.Second
		read := reader.Read(key)
		f.AwaitCalls(read)
		f.requireTrue(exchange.GetRefusal(read.Err) == kv.RefusalUnavailable, "the error is %v, expected a refusal as unavailable", read.Err)

		reader.Timeout = waitTimeout
		read = reader.Read(key)
		f.RunFor(time.Second)
		partition.Remove()
		f.AwaitCalls(read)
		f.requireTrue(errors.Is(read.Err, kv.ErrInvalid), "the error is %v, expected kv.ErrInvalid", read.Err)
		outcome := f.requireStatus(f.client.Commit(f.NewTransactionID(0), kv.Add(key, 1)), kv.StatusCommitted)
		f.requireTrue(outcome.Timestamp < 1<<24, "the timestamp is %d, so a clock has advanced", outcome.Timestamp)
	})
}

// A client without the SDK's check can spend each shard's budget for advances of its clock.
func TestMinTimestampThatSpendsTheBudgetEndsNoFeed(t *testing.T) {
	const distance = 3 << 38 // Three quarters of the budget.
	runScenario(t, newConfig(3), func(f *fixture) {
		feed := f.createFeed()
		f.advanceClock(0, distance)
		f.commitOperations(1, kv.Put(f.NewKey("row/", 0), nil))
		f.advanceClock(1, 2*distance)
		feed.Drain()
	})
}

func (f *fixture) advanceClock(shard keyspace.ShardID, timestamp uint64) {
	f.client.SendClockAdvance(shard, timestamp)
	f.client.Wake()
	f.RunFor(20 * time.Millisecond)
}
