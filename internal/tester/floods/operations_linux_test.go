package floods

import (
	"context"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/kv"
)

const (
	// A flood has smallCallCount requests of a few KiB, or largeCallCount of about kv.MaxTransactionBytes.
	smallCallCount, largeCallCount = 1000, 48
	// wideKeyBytes makes kv.MaxOperationCount keys as large as a transaction may be.
	wideKeyBytes = kv.MaxTransactionBytes / kv.MaxOperationCount
)

// newSender commits the results of build, each with a new ID.
func (f *fixture) newSender(build func(callIndex int) []kv.Operation, expectedStatuses ...kv.Status) sendFunc {
	return func(ctx context.Context, callIndex int) error {
		outcome, err := f.store.Commit(ctx, f.takeID(), build(callIndex)...)
		return checkOutcome(outcome, err, expectedStatuses...)
	}
}

func (f *fixture) newRepeatingSender(operations []kv.Operation, expectedStatuses ...kv.Status) sendFunc {
	return f.newSender(func(int) []kv.Operation { return operations }, expectedStatuses...)
}

// newWideCase applies one operation to the most keys. Those are counters, unless needsRows is false.
func newWideCase(kind kv.OperationKind, needsRows bool, build func(key string) kv.Operation, expectedStatus kv.Status) floodCase {
	return floodCase{subject: kind.String(), callCount: largeCallCount, prepare: func(f *fixture) sendFunc {
		keys := f.listKeys(kind.String(), kv.MaxOperationCount, wideKeyBytes)
		if needsRows {
			f.requireCommit(f.takeID(), buildOperations(keys, newCounter)...)
		}
		return f.newRepeatingSender(buildOperations(keys, build), expectedStatus)
	}}
}

func newCounter(key string) kv.Operation { return kv.PutCounter(key, 0, 0, 1<<40) }

func listUnits(firstUnit int) (units []int) {
	for offset := range kv.MaxUnitCount {
		units = append(units, firstUnit+offset)
	}
	return units
}

func (f *fixture) buildWideHold(timeout time.Duration) []kv.Operation {
	keys := f.listKeys("held", kv.MaxHoldAdditionCount, kv.MaxHoldKeyBytes/kv.MaxHoldAdditionCount)
	return append(buildOperations(keys, func(key string) kv.Operation { return kv.AddOrCreate(key, 1, 0, 1<<40) }), kv.Hold(timeout))
}

// createHolds returns the IDs of holds on shard 0.
func (f *fixture) createHolds(holdCount int, build func(index int) []kv.Operation) (holdIDs []string) {
	for index := range holdCount {
		holdIDs = append(holdIDs, f.takeHoldID())
		f.requireCommit(holdIDs[index], build(index)...)
	}
	return holdIDs
}

func (f *fixture) createWideHolds(holdCount int) []string {
	operations := f.buildWideHold(kv.MaxHoldTimeout)
	return f.createHolds(holdCount, func(int) []kv.Operation { return operations })
}

// prepareExchange returns a transaction that has the most steps before each choice, and whose last choice fails.
func prepareExchange(f *fixture) sendFunc {
	keys := slices.Concat(f.storeRows("sold", 1, kv.MaxBitRowBytes, 0xff), f.storeRows("free", 1, kv.MaxBitRowBytes, 0))
	operations := buildOperations(f.createHolds(kv.MaxReleaseCount, func(index int) []kv.Operation {
		return append(slices.Repeat([]kv.Operation{kv.ClaimBits(keys[1:], 8, 1<<(index%8), kv.MaxUnitCount, 0)}, kv.MaxSelectionCount), kv.Hold(time.Hour))
	}), kv.ReleaseHold)
	for index := range kv.MaxBitReleaseCount {
		operations = append(operations, kv.ReleaseBits(keys[0], 8, 1<<(index/64), listUnits(index%64*kv.MaxUnitCount)))
	}
	operations = append(operations, slices.Repeat([]kv.Operation{kv.ClaimBits(keys, 8, 128, kv.MaxUnitCount, 0)}, kv.MaxSelectionCount-1)...)
	return f.newRepeatingSender(append(operations, kv.ClaimBits(keys[:1], 8, 128, kv.MaxUnitCount, 0)), kv.StatusRejected)
}

// prepareExpiries returns holds that expire together, and whose reversals each rewrite the most rows.
func prepareExpiries(f *fixture) sendFunc {
	keys := f.storeRows("expiring", 8*kv.MaxSelectionCount, kv.MaxBitRowBytes, 0)
	return func(ctx context.Context, callIndex int) error {
		deadline, _ := ctx.Deadline()
		operations := buildOperations(keys[callIndex%8*kv.MaxSelectionCount:][:kv.MaxSelectionCount], func(key string) kv.Operation { return kv.ClaimBits([]string{key}, 8, 1, 1, 0) })
		outcome, err := f.store.Commit(ctx, f.takeID(), append(operations, kv.Hold(max(min(time.Until(deadline), floodTimeout)-floodTimeout/3, time.Millisecond)))...)
		if callIndex > 0 {
			<-ctx.Done()
		}
		return checkOutcome(outcome, err, kv.StatusCommitted)
	}
}

var operationCases = []floodCase{
	{"put", "largest values", largeCallCount, func(f *fixture) sendFunc {
		value := make([]byte, kv.MaxValueBytes)
		keys := f.listKeys("put", kv.MaxTransactionBytes/kv.MaxValueBytes-1, kv.MaxKeyBytes)
		return f.newRepeatingSender(buildOperations(keys, func(key string) kv.Operation { return kv.Put(key, value) }), kv.StatusCommitted)
	}},
	newWideCase(kv.OperationPut, false, func(key string) kv.Operation { return kv.Put(key, nil) }, kv.StatusCommitted),
	newWideCase(kv.OperationPutCounter, false, newCounter, kv.StatusCommitted),
	newWideCase(kv.OperationAdd, true, func(key string) kv.Operation { return kv.Add(key, 1) }, kv.StatusCommitted),
	newWideCase(kv.OperationDelete, true, kv.Delete, kv.StatusCommitted),
	newWideCase(kv.OperationCheckExists, true, kv.CheckExists, kv.StatusCommitted),
	newWideCase(kv.OperationCheckAbsent, false, kv.CheckAbsent, kv.StatusCommitted),
	newWideCase(kv.OperationCheckVersion, true, func(key string) kv.Operation { return kv.CheckVersion(key, kv.Version{Timestamp: 1}) }, kv.StatusRejected),
	newWideCase(kv.OperationSetBounds, true, func(key string) kv.Operation { return kv.SetMax(key, 1) }, kv.StatusCommitted),
	{"add", "short keys", smallCallCount, func(f *fixture) sendFunc {
		keys := f.listKeys("", kv.MaxOperationCount, 0)
		return f.newRepeatingSender(buildOperations(keys, func(key string) kv.Operation { return kv.AddOrCreate(key, 1, 0, 1<<40) }), kv.StatusCommitted)
	}},
	{"claim_bits", "longest search", smallCallCount, func(f *fixture) sendFunc {
		return f.newRepeatingSender([]kv.Operation{kv.ClaimBits(f.storeRows("search", kv.MaxCandidateCount, kv.MaxBitRowBytes, 1, 0), 8, 1, 2, 0)}, kv.StatusRejected)
	}},
	{"claim_bits", "most earlier steps", largeCallCount, prepareExchange},
	{"release_bits", "most rows", smallCallCount, func(f *fixture) sendFunc {
		keys := f.storeRows("release", kv.MaxBitReleaseCount, kv.MaxBitRowBytes, 1)
		return f.newSender(func(unit int) []kv.Operation {
			return buildOperations(keys, func(key string) kv.Operation { return kv.ReleaseBits(key, 8, 1, []int{unit}) })
		})
	}},
	{"add_first", "most skipped keys", smallCallCount, func(f *fixture) sendFunc {
		keys := f.listKeys("fare", kv.MaxCandidateCount, kv.MaxKeyBytes)
		f.requireCommit(f.takeID(), append(buildOperations(keys, newCounter), kv.Add(keys[len(keys)-1], 1<<40))...)
		return f.newRepeatingSender([]kv.Operation{kv.AddFirst(keys, -1)}, kv.StatusCommitted)
	}},
	{"hold", "", smallCallCount, func(f *fixture) sendFunc {
		return f.newRepeatingSender(f.buildWideHold(kv.MaxHoldTimeout), kv.StatusCommitted)
	}},
	{"extend_hold", "", smallCallCount, func(f *fixture) sendFunc {
		extend := func(holdID string) kv.Operation { return kv.ExtendHold(holdID, kv.MaxHoldTimeout) }
		return f.newRepeatingSender(buildOperations(f.createWideHolds(kv.MaxExtensionCount), extend), kv.StatusCommitted)
	}},
	// Only the first transaction that ends a hold commits, so the flood has holds of its own.
	{"confirm_hold", "", largeCallCount, func(f *fixture) sendFunc {
		holdIDs := f.createWideHolds(2 * kv.MaxReleaseCount)
		for len(holdIDs) < 2*kv.MaxOperationCount {
			holdIDs = append(holdIDs, f.takeHoldID())
		}
		return f.newSender(func(callIndex int) []kv.Operation {
			start := min(callIndex, 1) * kv.MaxReleaseCount
			return buildOperations(holdIDs[start:][:kv.MaxOperationCount], kv.ConfirmHold)
		})
	}},
	{"release_hold", "", smallCallCount, func(f *fixture) sendFunc {
		holdIDs := f.createWideHolds(2 * kv.MaxReleaseCount)
		return f.newSender(func(callIndex int) []kv.Operation {
			return buildOperations(holdIDs[min(callIndex, 1)*kv.MaxReleaseCount:][:kv.MaxReleaseCount], kv.ReleaseHold)
		})
	}},
	{"expire_hold", "", smallCallCount, prepareExpiries},
}
