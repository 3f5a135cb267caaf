package checker

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// A coach has 12 units of 8 bits, so its value is longer than those that every history keeps.
const coachBytes = 12

var (
	coaches, fares = []string{"{t}coach/0", "{t}coach/1"}, []string{"{t}fare/0", "{t}fare/1"}
	claimPair      = kv.ClaimBits(coaches, 8, 3, 2, 4)
	takeFare       = kv.AddFirst(fares, -2)
	heldClaim      = []kv.Operation{claimPair, kv.PutHeld("cart", []byte("x")), kv.Hold(50 * time.Millisecond)}
)

// newCoach returns a row that starts with units. Its other units have the bits of rest.
func newCoach(timestamp, deltaCount uint64, rest byte, units ...byte) kv.Row {
	value := slices.Concat(units, slices.Repeat([]byte{rest}, coachBytes-len(units)))
	return kv.Row{Kind: kv.RowBytes, Value: value, Version: kv.Version{Timestamp: timestamp, DeltaCount: deltaCount}}
}

func (b *builder) addInitialRow(key string, row kv.Row) {
	b.recorder.RecordInitialRow(key, row)
	b.finalRows[key] = row
}

// addTrain adds a coach with 5 free units, a full one, and fares with 1 and 5 seats.
func (b *builder) addTrain() {
	b.addInitialRow(coaches[0], newCoach(0, 0, 3, 0, 0, 0, 0, 0))
	b.addInitialRow(coaches[1], newCoach(0, 0, 3))
	b.addInitialRow(fares[0], newCounter(1, 0, 0))
	b.addInitialRow(fares[1], newCounter(5, 0, 0))
}

func newSelected(timestamp uint64, key string, units ...int) kv.Outcome {
	return kv.Outcome{Status: kv.StatusCommitted, Timestamp: timestamp, Selections: []kv.Selection{{Key: key, Units: units}}}
}

// addClaim records that transaction "t" took units 0 and 1 of the first coach at timestamp 10.
func (b *builder) addClaim(operations ...kv.Operation) {
	b.addCommit(10, 20, "t", newSelected(10, coaches[0], 0, 1), operations...)
	b.finalRows[coaches[0]] = newCoach(0, 1, 3, 3, 3, 0, 0, 0)
}

func (b *builder) addHeldClaim() {
	b.recorder.GetHoldOperations = func(string) []kv.Operation { return history.ResolveOperations(heldClaim, b.outcomes["t"].Selections) }
	b.addClaim(heldClaim...)
}

// addDelivery records a feed that has only transaction "t".
func (b *builder) addDelivery(selections []kv.Selection, operations ...kv.Operation) {
	b.AddFeed(history.Feed{Name: "f", Created: 5 * time.Millisecond, FirstTimestamp: 5, LastTimestamp: 10})
	b.recorder.RecordFeedBatch("f", 5, &kv.FeedBatch{Timestamp: 10, Transactions: []kv.FeedTransaction{
		{TransactionID: "t", Timestamp: 10, Operations: operations, Selections: selections},
	}})
}

func withTrain(build func(b *builder)) func(b *builder) {
	return func(b *builder) {
		b.addTrain()
		build(b)
	}
}

// withClaimedUnits returns a history in which claimPair reports units of the first coach, and the row has them.
func withClaimedUnits(units ...int) func(b *builder) {
	return withTrain(func(b *builder) {
		b.addCommit(10, 20, "t", newSelected(10, coaches[0], units...), claimPair)
		b.finalRows[coaches[0]] = newCoach(0, 1, 3, 0, 0, 0, 0, 0)
		for _, unit := range units {
			b.finalRows[coaches[0]].Value[unit] = 3
		}
	})
}

// withRejection returns a history whose only transaction is rejected at its last operation.
func withRejection(reason kv.FailureReason, key string, operations ...kv.Operation) func(b *builder) {
	return withTrain(func(b *builder) {
		b.addCommit(10, 20, "t", newRejected(10, reason, len(operations)-1, key), operations...)
	})
}

var validSelectionHistories = map[string]func(b *builder){
	"claim passes over free units":      withClaimedUnits(2, 3),
	"no group has enough free units":    withRejection(kv.FailureNoCandidate, coaches[0], kv.ClaimBits(coaches, 8, 3, 5, 6), kv.ClaimBits(coaches, 8, 3, 1, 0)),
	"second claim sees the first":       withRejection(kv.FailureNoCandidate, coaches[0], claimPair, claimPair, claimPair),
	"search ends at an absent row":      withRejection(kv.FailureRowAbsent, "{t}none", kv.ClaimBits([]string{coaches[1], "{t}none", coaches[0]}, 8, 1, 1, 0)),
	"search ends at a counter":          withRejection(kv.FailureNotBytes, fares[0], kv.ClaimBits([]string{coaches[1], fares[0]}, 8, 1, 1, 0)),
	"unit is beyond the whole units":    withRejection(kv.FailureUnitOutOfRange, coaches[0], kv.ClaimUnits(coaches[0], 64, 1, []int{1})),
	"release of a partly clear unit":    withRejection(kv.FailureBitsNotSet, coaches[1], kv.ReleaseBits(coaches[1], 8, 7, []int{0})),
	"second fare sees the first":        withRejection(kv.FailureNoCandidate, fares[0], takeFare, takeFare, takeFare),
	"result is below its minimum":       withRejection(kv.FailureBelowMinimum, fares[1], kv.Add(fares[1], 1).WithResultMin(7)),
	"held put of an existing row fails": withRejection(kv.FailureRowExists, fares[0], kv.Hold(time.Second), kv.PutHeld(fares[0], nil)),
	"fare skips an exhausted key, in a duplicate and a feed": withTrain(func(b *builder) {
		outcome := newSelected(10, fares[1])
		b.addCommit(10, 20, "t", unknownOutcome, takeFare)
		b.addCommit(30, 40, "t", newRecorded(outcome, takeFare), takeFare)
		b.addDelivery(outcome.Selections, kv.Add(fares[1], -2))
		b.finalRows[fares[1]] = newCounter(3, 0, 1)
	}),
	"timestamps of two claims and a rejection reverse real time": withTrain(func(b *builder) {
		b.addClaim(claimPair)
		b.addCommit(30, 40, "u", newSelected(8, coaches[0], 2, 3), claimPair)
		b.addCommit(50, 60, "v", newRejected(7, kv.FailureNoCandidate, 0, coaches[0]), kv.ClaimBits(coaches, 8, 3, 6, 0))
		b.finalRows[coaches[0]] = newCoach(0, 2, 3, 3, 3, 3, 3, 0)
	}),
	"scan sees the later of two concurrent claims": withTrain(func(b *builder) {
		b.addClaim(claimPair)
		b.addCommit(10, 40, "u", newSelected(11, coaches[0], 2, 3), claimPair)
		b.addScan(12, 14, coaches[0], kv.Entry{Key: coaches[0], Row: newCoach(0, 1, 3, 0, 0, 3, 3, 0)})
		b.finalRows[coaches[0]] = newCoach(0, 2, 3, 3, 3, 3, 3, 0)
	}),
	"watch is stale": withTrain(func(b *builder) {
		b.addClaim(claimPair)
		b.addCommit(30, 40, "u", newSelected(11, coaches[0], 2, 3), claimPair)
		b.recorder.RecordWatchedRows(time.Second, []kv.Entry{{Key: coaches[0], Row: b.finalRows[coaches[0]]}})
		b.finalRows[coaches[0]] = newCoach(0, 2, 3, 3, 3, 3, 3, 0)
	}),
	"expiry releases the bits of an updated row, and deletes the held row": withTrain(func(b *builder) {
		b.addHeldClaim()
		b.addTransact(30, 40, "u", newCommitted(15), []kv.Entry{{Key: coaches[0], Row: b.finalRows[coaches[0]]}}, kv.Put(coaches[0], newCoach(0, 0, 3).Value))
		b.addExpiry()
		b.finalRows[coaches[0]] = newCoach(15, 1, 3, 0, 0)
	}),
	"expiry leaves replaced rows": withTrain(func(b *builder) {
		b.addHeldClaim()
		b.addCommit(30, 40, "u", newCommitted(15), kv.Put(coaches[0], newCoach(0, 0, 3).Value), kv.Put("cart", nil))
		b.addExpiry(
			kv.FailedReversal{Key: coaches[0], Operation: new(kv.ReleaseBits(coaches[0], 8, 3, []int{0, 1})), Reason: kv.FailureRowReplaced, Timestamp: 16},
			kv.FailedReversal{Key: "cart", Operation: new(kv.Delete("cart")), Reason: kv.FailureRowReplaced, Timestamp: 16})
		b.finalRows[coaches[0]], b.finalRows["cart"] = newCoach(15, 0, 3), newBytes("", 15)
	}),
}

var (
	invalidSelection = []Property{PropertySelections}
	invalidReplay    = []Property{PropertySelections, PropertyCrossCheck}
	untrueRejection  = []Property{PropertyTrueRejections, PropertyCrossCheck}
)

var selectionAnomalies = []anomaly{
	{"seat is sold twice", invalidReplay, "already set", withTrain(func(b *builder) {
		b.addClaim(claimPair)
		b.addCommit(10, 20, "u", newSelected(11, coaches[0], 1, 2), claimPair)
	})},
	{"seat is claimed before its release", []Property{PropertyRealTimeOrder, PropertyCrossCheck}, "cycle", withTrain(func(b *builder) {
		b.addCommit(10, 20, "t", newSelected(11, coaches[1], 0, 1), claimPair)
		b.addCommit(30, 40, "u", newCommitted(10), kv.ReleaseBits(coaches[1], 8, 3, []int{0, 1}))
		b.finalRows[coaches[1]] = newCoach(0, 2, 3)
	})},
	{"seat is released twice", invalidReplay, "is clear", withTrain(func(b *builder) {
		b.addCommit(10, 20, "t", newCommitted(10), kv.ReleaseBits(coaches[1], 8, 1, []int{0}))
		b.addCommit(10, 20, "u", newCommitted(11), kv.ReleaseBits(coaches[1], 8, 1, []int{0}))
	})},
	{"selection is beyond the row", invalidReplay, "the row lacks", withTrain(func(b *builder) {
		b.addCommit(10, 20, "t", newSelected(10, coaches[0], 12, 13), claimPair)
	})},
	{"selection is not adjacent", invalidSelection, "other units", withClaimedUnits(0, 2)},
	{"selection crosses a group", invalidSelection, "other units", withClaimedUnits(3, 4)},
	{"selection has too few units", invalidSelection, "other units", withClaimedUnits(0)},
	{"selection differs from the exact units", invalidSelection, "other units", withTrain(func(b *builder) { b.addClaim(kv.ClaimUnits(coaches[0], 8, 3, []int{2, 3})) })},
	{"selection has another key", invalidSelection, "none of its keys", withTrain(func(b *builder) { b.addClaim(kv.ClaimBits(coaches[1:], 8, 3, 2, 0)) })},
	{"selection is missing", invalidSelection, "no selection for operation 0", withTrain(func(b *builder) {
		b.addClaim(claimPair)
		b.addCommit(30, 40, "u", newCommitted(11), kv.AddFirst(fares, -1))
		b.finalRows[fares[0]] = newCounter(0, 0, 1)
	})},
	{"selection without a choice", invalidSelection, "which has no choice", withTrain(func(b *builder) {
		b.addCommit(10, 20, "t", newSelected(10, fares[0]), kv.CheckExists(fares[0]))
	})},
	{"duplicate has another selection", []Property{PropertyFinalOutcomes}, "units [2 3]", withTrain(func(b *builder) {
		b.addClaim(claimPair)
		b.addCommit(30, 40, "t", newRecorded(newSelected(10, coaches[0], 2, 3), claimPair), claimPair)
	})},
	{"feed has another selection", []Property{PropertyFeeds}, "has the selections", withTrain(func(b *builder) {
		b.addClaim(claimPair)
		b.addDelivery(newSelected(10, coaches[0], 2, 3).Selections, kv.ClaimUnits(coaches[0], 8, 3, []int{0, 1}))
	})},
	{"feed has other units", []Property{PropertyFeeds}, "has the operations", withTrain(func(b *builder) {
		b.addClaim(claimPair)
		b.addDelivery(b.outcomes["t"].Selections, kv.ClaimUnits(coaches[0], 8, 3, []int{2, 3}))
	})},
	{"final row has other units", []Property{PropertyAtomicity, PropertyCrossCheck}, "final row: 0x00000303", withTrain(func(b *builder) {
		b.addClaim(claimPair)
		b.finalRows[coaches[0]] = newCoach(0, 1, 3, 0, 0, 3, 3, 0)
	})},
	{"scan has bits that nothing claimed", []Property{PropertyScans}, "scanned row", withTrain(func(b *builder) {
		b.addClaim(claimPair)
		b.addCommit(10, 40, "u", newSelected(11, coaches[0], 2, 3), claimPair)
		b.addScan(12, 14, coaches[0], kv.Entry{Key: coaches[0], Row: newCoach(0, 1, 3, 0, 0, 0, 3, 3)})
		b.finalRows[coaches[0]] = newCoach(0, 2, 3, 3, 3, 3, 3, 0)
	})},
	{"watch has half of two claims", []Property{PropertyWatches}, "watched row", withTrain(func(b *builder) {
		b.addClaim(claimPair)
		b.addCommit(30, 40, "u", newSelected(11, coaches[0], 2, 3), claimPair)
		b.recorder.RecordWatchedRows(time.Second, []kv.Entry{{Key: coaches[0], Row: newCoach(0, 1, 3, 0, 3, 3, 0, 0)}})
		b.finalRows[coaches[0]] = newCoach(0, 2, 3, 3, 3, 3, 3, 0)
	})},
	{"watch has a claim before its invocation", []Property{PropertyWatches}, "watched row", withTrain(func(b *builder) {
		b.addClaim(claimPair)
		b.recorder.RecordWatchedRows(time.Millisecond, []kv.Entry{{Key: coaches[0], Row: b.finalRows[coaches[0]]}})
	})},
	{"watcher reports a violation", []Property{PropertyWatches}, "an earlier position", func(b *builder) {
		b.AddWatchViolation(history.WatchViolation{Summary: "a watch has an earlier position"})
	}},
	{"sold out with free seats in a later coach", untrueRejection, "guard holds", withRejection(kv.FailureNoCandidate, coaches[1], kv.ClaimBits([]string{coaches[1], coaches[0]}, 8, 3, 2, 0))},
	{"sold out although both claims fit", untrueRejection, "guard holds", withRejection(kv.FailureNoCandidate, coaches[0], claimPair, claimPair)},
	{"sold out names a later key", []Property{PropertyTrueRejections}, "does not have", withRejection(kv.FailureNoCandidate, coaches[1], kv.ClaimBits(coaches, 8, 3, 9, 0))},
	{"sold out hides an absent row", untrueRejection, "other than the true one", withRejection(kv.FailureNoCandidate, coaches[1], kv.ClaimBits([]string{coaches[1], "{t}none"}, 8, 1, 1, 0))},
	{"search passes free seats", untrueRejection, "guard holds", withRejection(kv.FailureRowAbsent, "{t}none", kv.ClaimBits([]string{coaches[0], "{t}none"}, 8, 1, 1, 0))},
	{"sold out because of a later claim", []Property{PropertyRealTimeOrder, PropertyCrossCheck}, "cycle", withTrain(func(b *builder) {
		b.addClaim(claimPair)
		b.addCommit(2, 5, "u", newRejected(11, kv.FailureNoCandidate, 0, coaches[0]), kv.ClaimBits(coaches, 8, 3, 4, 0))
	})},
	{"fare is sold out with seats in a later tier", untrueRejection, "guard holds", withRejection(kv.FailureNoCandidate, fares[0], takeFare)},
	{"fare skips a cheaper one", invalidReplay, "skipped a key", withTrain(func(b *builder) {
		b.addCommit(10, 20, "t", newSelected(10, fares[1]), kv.AddFirst(fares, -1))
		b.finalRows[fares[1]] = newCounter(4, 0, 1)
	})},
	{"fare skips one that an earlier refund has filled", []Property{PropertyRealTimeOrder, PropertyCrossCheck}, "cycle", withTrain(func(b *builder) {
		b.addCommit(2, 5, "u", newCommitted(11), kv.Add(fares[0], 1))
		b.addCommit(10, 20, "t", newSelected(10, fares[1]), takeFare)
		b.finalRows[fares[0]], b.finalRows[fares[1]] = newCounter(2, 0, 1), newCounter(3, 0, 1)
	})},
	{"result is above its maximum", []Property{PropertyCounterBounds, PropertyCrossCheck}, "result bounds", withTrain(func(b *builder) {
		b.addCommit(10, 20, "t", newCommitted(10), kv.Add(fares[1], -1).WithResultMax(3))
	})},
	{"condition holds only before an earlier addition", []Property{PropertyRealTimeOrder, PropertyCrossCheck}, "cycle", withTrain(func(b *builder) {
		b.addCommit(2, 5, "u", newCommitted(11), kv.Add(fares[1], -1))
		b.addCommit(10, 20, "t", newCommitted(10), kv.Add(fares[1], -1).WithResultMin(4))
		b.finalRows[fares[1]] = newCounter(3, 0, 2)
	})},
	{"condition rejects a result within it", untrueRejection, "guard holds", withRejection(kv.FailureBelowMinimum, fares[1], kv.Add(fares[1], -1).WithResultMin(4))},
	{"expiry keeps the held row", []Property{PropertyAtomicity, PropertyCrossCheck}, "expected row: absent", withTrain(func(b *builder) {
		b.addHeldClaim()
		b.addExpiry()
		b.finalRows[coaches[0]], b.finalRows["cart"] = newCoach(0, 2, 3, 0, 0, 0, 0, 0), newBytes("x", 10)
	})},
	{"expiry deletes a replaced row", []Property{PropertyHolds, PropertyCrossCheck}, "replaced after the hold", withTrain(func(b *builder) {
		b.addHeldClaim()
		b.addCommit(30, 40, "u", newCommitted(15), kv.Put("cart", nil))
		b.addExpiry()
		b.finalRows[coaches[0]] = newCoach(0, 2, 3, 0, 0, 0, 0, 0)
	})},
	{"expiry releases the bits of a replaced row", []Property{PropertyHolds, PropertyCrossCheck}, "replaced after the hold", withTrain(func(b *builder) {
		b.addHeldClaim()
		b.addCommit(30, 40, "u", newCommitted(15), kv.Put(coaches[0], newCoach(0, 0, 3).Value))
		b.addExpiry()
	})},
	{"held put overwrites a row", []Property{PropertySerializability, PropertyCrossCheck}, "guard fails", withTrain(func(b *builder) {
		b.addInitialRow("cart", newBytes("y", 0))
		b.addHeldClaim()
		b.addCommit(30, 40, "c", newCommitted(15), kv.ConfirmHold("t"))
	})},
	{"bit operation on a hashed value", invalidReplay, "only a hash", func(b *builder) {
		b.addInitialRow("hashed", newCoach(0, 0, 0))
		b.addCommit(10, 20, "t", newSelected(10, "hashed", 0), kv.ClaimUnits("hashed", 8, 1, []int{0}))
	}},
}

func TestValidSelectionHistoriesPass(t *testing.T) {
	for name, build := range validSelectionHistories {
		t.Run(name, func(t *testing.T) {
			b := newBuilder()
			build(b)
			if err := Check(b.finishHistory(), Options{CrossCheck: true}).Err(); err != nil {
				t.Error(err)
			}
		})
	}
}

// executeOperation applies operation to rows as the store's data model does, and returns its outcome at timestamp.
func executeOperation(rows map[string]kv.Row, operation kv.Operation, timestamp uint64) kv.Outcome {
	for key := range operation.ListKeys() {
		row := rows[key]
		if reason := row.Apply(&operation, timestamp); reason == kv.FailureNoCandidate {
			continue
		} else if reason != kv.FailureNone {
			return newRejected(timestamp, reason, 0, key)
		}
		outcome := newCommitted(timestamp)
		if operation.Kind.HasSelection() {
			outcome = newSelected(timestamp, key)
			for unit := range row.Value {
				if row.Value[unit] != rows[key].Value[unit] {
					outcome.Selections[0].Units = append(outcome.Selections[0].Units, unit)
				}
			}
		}
		rows[key] = row
		return outcome
	}
	return newRejected(timestamp, kv.FailureNoCandidate, 0, operation.Key)
}

// Each history is valid in the order of its timestamps, and has its calls in another order. Porcupine says whether that one is valid too.
func TestChoicesAndConditionsCommuteOnlyWhereTheModelPermits(t *testing.T) {
	const transactionCount, runCount = 5, 1500
	random, validCount, passCount := rand.New(rand.NewPCG(2, 2)), 0, 0
	for run := range runCount {
		b := newBuilder()
		b.addTrain()
		for index, position := range random.Perm(transactionCount) {
			mask, delta := 1+random.Uint64N(3), []int64{-3, -1, -1, 2}[random.IntN(4)]
			operation := [][]kv.Operation{
				{kv.ClaimBits(coaches, 8, mask, 1+random.IntN(4), 4), kv.ClaimUnits(coaches[0], 8, mask, []int{random.IntN(5)}), kv.ReleaseBits(coaches[random.IntN(2)], 8, mask, []int{random.IntN(2)})},
				{kv.AddFirst(fares, delta), kv.Add(fares[random.IntN(2)], delta), kv.Add(fares[1], delta).WithResultMin(3).WithResultMax([]int64{5, math.MaxInt64}[random.IntN(2)])},
			}[run%2][random.IntN(3)]
			b.addCommit(10+10*position, 15+10*position, strconv.Itoa(index), executeOperation(b.finalRows, operation, uint64(10+index)), operation)
		}
		recorded := b.finishHistory()
		result := Check(recorded, Options{CrossCheck: true})
		if slices.ContainsFunc(getViolatedProperties(result), func(p Property) bool { return p != PropertyCrossCheck && p != PropertyRealTimeOrder }) {
			t.Fatalf("run %d is invalid in the order of its timestamps: %v", run, result.Err())
		}
		isValid, isPassed := result.Properties[PropertyCrossCheck].ViolationCount == 0, result.Properties[PropertyRealTimeOrder].ViolationCount == 0
		if isPassed && !isValid {
			t.Fatalf("run %d passes, and Porcupine finds no order for it", run)
		}
		if isValid {
			validCount++
		}
		if isPassed {
			passCount++
		}
	}
	// The scheduler keeps each overtaken access valid, as escrow does, so it misses a few orders that no store produces.
	if validCount > runCount*9/10 || passCount < validCount*8/10 {
		t.Errorf("%d of %d histories are valid and %d pass, expected at most 90%% and at least 80%% of those", validCount, runCount, passCount)
	}
}
