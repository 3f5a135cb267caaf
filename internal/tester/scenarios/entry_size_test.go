package scenarios

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/simulator"
	"github.com/puckett-rail/puckett/kv"
)

// createHolds commits holdCount holds on shard 0, each with additionCount keys of about keyBytes.
func (f *fixture) createHolds(holdCount, additionCount, keyBytes int) (holdIDs []string) {
	operations := []kv.Operation{kv.Hold(time.Hour)}
	for index := range additionCount {
		operations = append(operations, kv.AddOrCreate(fmt.Sprint(strings.Repeat("k", keyBytes-3), index), 1, 0, math.MaxInt64))
	}
	for range holdCount {
		holdIDs = append(holdIDs, f.NewTransactionID(0))
		f.requireStatus(f.client.Commit(holdIDs[len(holdIDs)-1], operations...), kv.StatusCommitted)
	}
	return holdIDs
}

// createHoldsAboveMessageLimit returns holds whose active rows do not fit in one message together.
func (f *fixture) createHoldsAboveMessageLimit() (holdIDs []string) {
	return f.createHolds(wire.MaxMessageBytes/kv.MaxHoldKeyBytes+8, kv.MaxHoldKeyBytes/kv.MaxKeyBytes, kv.MaxKeyBytes)
}

func (f *fixture) countFragmentedAppends() uint64 {
	return f.FindLeader(0).GetStatus().FragmentedAppendCount
}

func TestExtensionWhoseRowsExceedTheMessageLimitCommits(t *testing.T) {
	t.Parallel()
	runOnce(t, newConfig(2), func(f *fixture) {
		var extensions []kv.Operation
		for _, holdID := range f.createHoldsAboveMessageLimit() {
			extensions = append(extensions, kv.ExtendHold(holdID, time.Hour))
		}
		f.commitOperations(1, extensions...)
		f.waitUntil("the rows are sent", func() bool { return f.countFragmentedAppends() > 0 })
		f.createCounter("counter/", 0, 1)
	})
}

func TestExtensionsAboveTheLimitAreInvalid(t *testing.T) {
	runOnce(t, newConfig(1), func(f *fixture) {
		var extensions []kv.Operation
		for _, holdID := range f.createHolds(kv.MaxExtensionCount+1, 1, 4) {
			extensions = append(extensions, kv.ExtendHold(holdID, time.Hour))
		}
		err := kv.ValidateOperations(extensions)
		f.requireTrue(errors.Is(err, kv.ErrInvalid) && strings.Contains(err.Error(), "512 extend_hold"), "error is %v, expected one that names the limit", err)
		f.commitOperations(0, extensions[:kv.MaxExtensionCount]...)
	})
}

func TestConcurrentExtensionsAreSplitAmongEntries(t *testing.T) {
	t.Parallel()
	runOnce(t, newConfig(1), func(f *fixture) {
		var calls []*call
		for _, holdID := range f.createHoldsAboveMessageLimit() {
			calls = append(calls, f.AddClient(0).Commit(f.NewTransactionID(0), kv.ExtendHold(holdID, time.Hour)))
		}
		committedCount := f.countStatus(calls, kv.StatusCommitted)
		f.requireTrue(committedCount == len(calls) && f.countFragmentedAppends() == 0,
			"%d of %d extensions committed with %d fragmented appends, expected all with none", committedCount, len(calls), f.countFragmentedAppends())
	})
}

func TestConcurrentAcknowledgementsLogTheFeedsOnce(t *testing.T) {
	const acknowledgementCount, prefixCount = 1500, 16
	runOnce(t, newConfig(1), func(f *fixture) {
		definition := kv.Feed{Name: "wide"}
		for index := range prefixCount {
			definition.Prefixes = append(definition.Prefixes, fmt.Sprint(index, strings.Repeat("p", kv.MaxKeyBytes-2)))
		}
		feed := f.CreateFeed(definition, false, nil)
		f.waitUntil("the feed is created", func() bool { return feed.Consumers != nil })
		consumer := feed.Consumers[0]
		f.AwaitStep(consumer.Poll)
		before, successCount := f.FindLeader(0).GetStatus(), 0
		for range acknowledgementCount {
			consumer.Acknowledge(func() {
				if consumer.Err == nil {
					successCount++
				}
			})
		}
		f.waitUntil("all acknowledgements succeed", func() bool { return successCount == acknowledgementCount })
		after := f.FindLeader(0).GetStatus()
		entryBytes := (after.ProposalBytes - before.ProposalBytes) / (after.ProposalCount - before.ProposalCount)
		f.requireTrue(entryBytes < 2*prefixCount*kv.MaxKeyBytes, "the mean entry has %d bytes, expected one copy of %d prefixes", entryBytes, prefixCount)
		f.createCounter("counter/", 0, 1)
	})
}

// With reads, this transaction has the most steps, and its last one fails on the coordinator or a participant.
func TestTransactionWithTheMostStepsIsDecided(t *testing.T) {
	t.Parallel()
	runOnce(t, newConfig(2), func(f *fixture) {
		var operations []kv.Operation
		for _, holdID := range f.createHolds(kv.MaxReleaseCount, kv.MaxHoldAdditionCount, 4) {
			operations = append(operations, kv.ReleaseHold(holdID))
		}
		for _, holdID := range f.createHolds(kv.MaxOperationCount-kv.MaxReleaseCount, 1, 4) {
			operations = append(operations, kv.ConfirmHold(holdID))
		}
		transact := func(operations []kv.Operation) *call {
			return f.client.Transact(f.NewTransactionID(1), simulator.Transaction{
				Rounds: [][]string{{f.NewKey("read/", 1)}}, Decide: func([]kv.Row) []kv.Operation { return operations },
			})
		}
		lastIndex := len(operations) - 1
		for shard := range keyspace.ShardID(2) {
			failure := f.requireStatus(transact(append(operations[:lastIndex:lastIndex], kv.ConfirmHold(f.NewTransactionID(shard)))), kv.StatusRejected).Failure
			f.requireTrue(failure.Reason == kv.FailureHoldNotFound && failure.OperationIndex == lastIndex, "failure is %+v, expected that of operation %d", failure, lastIndex)
		}
		f.requireStatus(transact(operations), kv.StatusCommitted)
	})
}
