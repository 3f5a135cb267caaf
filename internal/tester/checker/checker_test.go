package checker

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

var validHistories = map[string]func(b *builder){
	"concurrent read on either side": func(b *builder) {
		b.addTransfer()
		b.addRead(10, 20, 9, beforeDebit, beforeCredit)
		b.addRead(10, 20, 11, afterDebit, afterCredit)
	},
	"unknown that committed": func(b *builder) {
		b.addCommit(10, 20, "t", unknownOutcome, transfer...)
		b.addRead(30, 40, 9, beforeDebit)
		b.addQuery(41, 42, false, kv.Outcome{Status: kv.StatusPending})
		b.addQuery(50, 60, true, newRecorded(newCommitted(10), transfer...))
		b.setFinalRows(afterDebit, afterCredit)
	},
	"unknown that aborted": func(b *builder) {
		b.addCommit(10, 20, "t", unknownOutcome, transfer...)
		b.addQuery(50, 60, true, kv.Outcome{Status: kv.StatusAborted, Timestamp: 5})
		b.addCommit(70, 80, "t", kv.Outcome{Status: kv.StatusAborted, Timestamp: 5, IsDuplicate: true}, transfer...)
	},
	"retry after a refusal, then a mismatch": func(b *builder) {
		b.addCommit(2, 3, "t", refusedOutcome, transfer...)
		b.addTransfer()
		b.recorder.RecordCommit(&history.Commit{Interval: newInterval(30, 40), TransactionID: "t", Operations: purchase, IsMismatch: true, Outcome: newRecorded(newCommitted(10), transfer...)})
	},
	"earlier attempt with provisional reads, and a read without a version": func(b *builder) {
		b.addTransfer()
		b.recorder.RecordTransact(&history.Transact{
			Interval: newInterval(5, 40), TransactionID: "u", Outcome: kv.Outcome{Status: kv.StatusCommitted, Timestamp: 11, RequestHash: 2},
			Attempts: []history.Attempt{
				{Hash: 1, Reads: []kv.Entry{afterDebit, beforeCredit}, Operations: purchase},
				{Hash: 2, Reads: []kv.Entry{{Key: "wallet/0", Row: newCounter(70, 0, 0)}}},
			},
		})
	},
	"validated read without versions": func(b *builder) {
		b.addTransfer()
		b.recorder.RecordRead(&history.Read{Interval: newInterval(30, 40), Keys: []string{"wallet/0"}, Rows: []kv.Row{newCounter(70, 0, 0)}, Timestamp: 11, OmitsVersions: true})
	},
	"declared inflow counts once": func(b *builder) {
		operations := []kv.Operation{kv.Add("wallet/0", 5)}
		for _, outcome := range []kv.Outcome{unknownOutcome, newRecorded(newCommitted(10), operations...), newRecorded(newCommitted(10), operations...)} {
			b.recorder.RecordCommit(&history.Commit{Interval: newInterval(10, 20), TransactionID: "t", Operations: operations, Outcome: outcome, Inflow: history.Assets{Money: 5}})
		}
		b.setFinalRows(kv.Entry{Key: "wallet/0", Row: newCounter(105, 0, 1)})
	},
	"rejection names a later operation on the failing key": func(b *builder) {
		b.addCommit(10, 20, "t", newRejected(10, kv.FailureBelowMinimum, 1, "seat"), kv.Add("seat", -2), kv.Add("seat", -1))
	},
	"scan sees the later of two concurrent additions": func(b *builder) {
		b.addCommit(10, 50, "a", newCommitted(10), kv.Add("wallet/0", -1), kv.Add("wallet/1", 1))
		b.addCommit(10, 50, "b", newCommitted(11), transfer...)
		b.addScan(20, 30, "wallet/", afterDebit, beforeCredit)
		b.setFinalRows(kv.Entry{Key: "wallet/0", Row: newCounter(69, 0, 2)}, kv.Entry{Key: "wallet/1", Row: newCounter(131, 0, 2)})
	},
	"scan among additions whose sum overflows": func(b *builder) {
		b.addCommit(2, 3, "create", newCommitted(5), kv.PutCounter("wide", math.MinInt64, math.MinInt64, math.MaxInt64))
		b.addCommit(10, 50, "a", newCommitted(10), kv.Add("wide", math.MaxInt64))
		b.addCommit(10, 50, "b", newCommitted(11), kv.Add("wide", 7))
		row := kv.Row{Kind: kv.RowCounter, Counter: -1, Min: math.MinInt64, Max: math.MaxInt64, Version: kv.Version{Timestamp: 5, DeltaCount: 1}}
		b.addScan(20, 30, "wide", kv.Entry{Key: "wide", Row: row})
		row.Counter, row.Version.DeltaCount = 6, 2
		b.setFinalRows(kv.Entry{Key: "wide", Row: row})
	},
	"backups before and at a commit": func(b *builder) {
		b.addBackup(5, 9, maps.Clone(b.finalRows))
		b.addTransfer()
		b.addBackup(5, 10, b.finalRows, "t")
	},
	"backup lacks a commit that overlaps a later one": func(b *builder) {
		b.addPut(10, 35, "101", 30)
		b.addPut(30, 40, "102", 11)
		b.addBackup(5, 20, b.getRowsWithout("101"), "102")
	},
	"backup lacks an unanswered rejection that precedes one of its writes": func(b *builder) {
		b.addCommit(10, 50, "r", newRejected(5, kv.FailureRowAbsent, 0, "102"), kv.CheckExists("102"))
		b.addPut(30, 40, "102", 11)
		b.addBackup(5, 20, b.finalRows, "102")
	},
	"read above the timestamp of a backup precedes one of its commits": func(b *builder) {
		b.addRead(10, 20, 30, beforeDebit)
		b.addPut(30, 40, "102", 11)
		b.addBackup(5, 20, b.finalRows, "102")
	},
	"timestamps of unrelated keys reverse real time": func(b *builder) {
		b.addPut(10, 20, "a", 30)
		b.addPut(30, 40, "b", 11)
		b.addRead(50, 60, 2, beforeDebit)
	},
	"timestamps of two additions reverse real time": func(b *builder) {
		b.addCommit(10, 20, "a", newCommitted(30), transfer...)
		b.addCommit(30, 40, "b", newCommitted(11), transfer...)
		b.setFinalRows(kv.Entry{Key: "wallet/0", Row: newCounter(40, 0, 2)}, kv.Entry{Key: "wallet/1", Row: newCounter(160, 0, 2)})
	},
	"bounds cover an acknowledged addition with a later timestamp": func(b *builder) {
		b.addTransfer()
		b.addBounds(30, 40, "wallet/0", false, newRange(70, 100, 9))
	},
	"bounds cover an acknowledged deletion with a later timestamp": func(b *builder) {
		b.addCommit(10, 20, "t", newCommitted(30), kv.Delete("unrelated"))
		b.addBounds(30, 40, "unrelated", false, kv.Bounds{MayBeMissing: true, Timestamp: 9})
		delete(b.finalRows, "unrelated")
	},
	"rejection holds with an acknowledged addition of a later timestamp": func(b *builder) {
		b.addTransfer()
		b.addCommit(30, 40, "r", newRejected(9, kv.FailureBelowMinimum, 0, "wallet/1"), kv.Add("wallet/1", -131))
	},
	"listed initial row overrides its range": func(b *builder) {
		b.recorder.RecordInitialRow("wallet/1", newCounter(math.MaxInt32, 0, 0))
		b.setFinalRows(kv.Entry{Key: "wallet/1", Row: newCounter(math.MaxInt32, 77, 0)})
	},
}

func TestValidHistoriesPass(t *testing.T) {
	for name, build := range validHistories {
		t.Run(name, func(t *testing.T) {
			b := newBuilder()
			build(b)
			if err := Check(b.finishHistory(), Options{CrossCheck: true}).Err(); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestIncompleteRunsAreInconclusive(t *testing.T) {
	incompleteRuns := map[string]func(b *builder) *history.History{
		"never resolved": func(b *builder) *history.History {
			b.addCommit(10, 20, "t", unknownOutcome, transfer...)
			return b.finishHistory()
		},
		"did not take effect": func(b *builder) *history.History {
			b.AddFault(history.Fault{Kind: "kill", Error: "no running node"})
			return b.finishHistory()
		},
		"only 1 of the 3 replicas": func(b *builder) *history.History {
			b.AddAudit(history.Audit{})
			return b.finishHistory()
		},
		"final state was not recorded": func(b *builder) *history.History { return b.History },
		"no transaction committed": func(*builder) *history.History {
			empty := history.New(history.Config{})
			empty.MarkFinalStateComplete()
			return empty
		},
	}
	for reason, build := range incompleteRuns {
		result := Check(build(newBuilder()), Options{})
		if result.Verdict != VerdictInconclusive || !strings.Contains(result.Err().Error(), reason) {
			t.Errorf("result is %v, expected inconclusive because of %q", result.Err(), reason)
		}
	}
}

func TestResolutionTimeExcludesFaultsAndClientPauses(t *testing.T) {
	b := newBuilder()
	b.AddFault(history.Fault{Kind: "partition", End: 20 * time.Second})
	b.AddFault(history.Fault{Kind: "kill", Start: 15 * time.Second, End: 30 * time.Second})
	b.addCommit(10, 20, "t", unknownOutcome, transfer...)
	b.addQuery(30, 31000, true, unknownOutcome)
	b.addQuery(31100, 32000, true, unknownOutcome)
	b.addQuery(90000, 90005, true, kv.Outcome{Status: kv.StatusAborted, Timestamp: 5})
	result := Check(b.finishHistory(), Options{})
	if result.Err() != nil || result.MaxResolveAfterHeal != 2*time.Second {
		t.Errorf("MaxResolveAfterHeal is %v with error %v, expected 2s", result.MaxResolveAfterHeal, result.Err())
	}
}

func TestRealTimeOrderHoldsOnlyWithinAGenerator(t *testing.T) {
	first, second := newBuilder(), &builder{History: history.New(history.Config{})}
	second.recorder = second.NewRecorder()
	first.addTransfer()
	second.addRead(30, 40, 9, beforeDebit)
	if err := Check(history.Merge(first.finishHistory(), second.History), Options{}).Err(); err != nil {
		t.Fatal(err)
	}
	second.addRead(42, 45, 11, afterDebit)
	second.addRead(50, 60, 8, beforeDebit)
	if result := Check(history.Merge(first.History, second.History), Options{}); result.Properties[PropertyRealTimeOrder].ViolationCount != 1 {
		t.Errorf("result is %v, expected one violation of real-time order", result.Err())
	}
}

func TestCollidingNamesAreSeparated(t *testing.T) {
	b := newBuilder()
	b.addTransfer()
	c := newCheck(b.finishHistory(), Options{})
	c.hashName = func(string) uint64 { return 0 }
	if result := c.runChecks(Options{}); result.Err() != nil || result.Properties[PropertyAtomicity].CheckedCount != 4 || result.CommittedCount != 2 {
		t.Errorf("result is %+v, expected a pass with 4 keys compared and 2 commits", result)
	}
}

func TestResultDoesNotDependOnWorkersOrRounds(t *testing.T) {
	recorded := generateRandomHistory(randomConfig{seed: 1, callCount: 30000, keyCount: 3000, corruptionPeriod: 500})
	expected := Check(recorded, Options{WorkerCount: 1})
	c := newCheck(recorded, Options{WorkerCount: 5})
	c.maxEventCount = 10000
	if actual := c.runChecks(Options{}); expected.Verdict != VerdictFail || !reflect.DeepEqual(actual, expected) {
		t.Errorf("result with 5 workers and several rounds is\n%+v\nexpected the failure\n%+v", actual, expected)
	}
}

// TestVerificationRefutesAWrongOrder replaces the scheduler, whose errors must never cause a pass.
func TestVerificationRefutesAWrongOrder(t *testing.T) {
	for _, testCase := range []struct {
		// ranks are those of the transactions "unrelated", "a" and "b", and of the backup.
		ranks    []rank
		expected []Property
	}{
		{[]rank{1, 2, 4, 3}, nil},
		{[]rank{2, 1, 4, 3}, []Property{PropertyRealTimeOrder}},
		{[]rank{1, 3, 4, 2}, []Property{PropertyBackups}},
		{[]rank{1, 2, 3, 4}, []Property{PropertyBackups}},
	} {
		b := newBuilder()
		b.addPut(10, 40, "a", 10)
		b.addPut(10, 40, "b", 30)
		b.addBackup(5, 20, b.getRowsWithout("b"), "a")
		c := newCheck(b.finishHistory(), Options{})
		c.loadNodes()
		for index, r := range testCase.ranks {
			c.nodes[index].rank = r
		}
		c.verifyRanks()
		if actual := getViolatedProperties(c.buildResult()); !slices.Equal(actual, testCase.expected) {
			t.Errorf("ranks %v violate %v, expected %v", testCase.ranks, actual, testCase.expected)
		}
	}
}

func TestCounterexampleNamesEveryCallOfALongCycle(t *testing.T) {
	const copyCount = 3 * maxListLength
	b := newBuilder()
	b.addPut(80, 90, "0", 10)
	for index := 1; index <= copyCount; index++ {
		source, key, timestamp := strconv.Itoa(index-1), strconv.Itoa(index), uint64(10+index)
		completed := 100
		if index == copyCount {
			completed = 70
		}
		b.addCommit(10, completed, key, newCommitted(timestamp), kv.CheckExists(source), kv.Put(key, nil))
		b.setFinalRows(kv.Entry{Key: key, Row: newBytes("", timestamp)})
	}
	text := fmt.Sprint(Check(b.finishHistory(), Options{}).Err())
	for index := range copyCount + 1 {
		if !strings.Contains(text, fmt.Sprintf(`transaction "%d"`, index)) {
			t.Fatalf("the counterexample lacks transaction %d:\n%s", index, text)
		}
	}
}

func TestSortInParallel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, distinctCount := range []int{1, 3, math.MaxInt} {
		elements := make([]int, 5*minParallelSortLength)
		for index := range elements {
			elements[index] = random.IntN(distinctCount)
		}
		expected := slices.Sorted(slices.Values(elements))
		if sortInParallel(elements, cmp.Compare[int]); !slices.Equal(elements, expected) {
			t.Errorf("%d distinct values: the result differs from that of slices.Sorted", distinctCount)
		}
	}
}

// The rejection follows the addition in real time and precedes it in timestamps. It must still follow the row's creation.
func TestFailedCheckOfCounterCommutesOnlyWithAdditions(t *testing.T) {
	for creationTime, isValid := range map[int]bool{1: true, 50: false} {
		b := newBuilder()
		b.addCommit(creationTime, creationTime+1, "creation", newCommitted(2), kv.PutCounter("count", 0, 0, math.MaxInt64))
		b.addCommit(creationTime+9, creationTime+19, "addition", newCommitted(9), kv.Add("count", 1))
		b.addCommit(30, 40, "check", newRejected(5, kv.FailureRowExists, 0, "count"), kv.CheckAbsent("count"))
		b.finalRows["count"] = newCounter(1, 2, 1)
		if err := Check(b.finishHistory(), Options{CrossCheck: true}).Err(); (err == nil) != isValid {
			t.Errorf("creation at %d ms: error %v, expected a valid history: %t", creationTime, err, isValid)
		}
	}
}

func TestDeltaCountGapNeedsAnAcceptedLoss(t *testing.T) {
	skipped := afterDebit
	skipped.Row.Version.DeltaCount += 1 << 32
	for name, addObservation := range map[string]func(b *builder){
		"read":        func(b *builder) { b.addRead(30, 40, 11, skipped); b.setFinalRows(skipped) },
		"scan":        func(b *builder) { b.addScan(30, 40, "wallet/", skipped, afterCredit) },
		"final state": func(b *builder) { b.setFinalRows(skipped) },
	} {
		for _, hasAcceptedLoss := range []bool{false, true} {
			b := newBuilder()
			b.Metadata.HasAcceptedLoss = hasAcceptedLoss
			b.addTransfer()
			addObservation(b)
			if err := Check(b.finishHistory(), Options{}).Err(); (err == nil) != hasAcceptedLoss {
				t.Errorf("%s with HasAcceptedLoss %t: error %v", name, hasAcceptedLoss, err)
			}
		}
	}
}

// Porcupine uses no timestamps, so it says independently which orders of additions of both signs are valid. Each history is
// valid in the order of its timestamps, and has calls in another order.
func TestMixedAdditionsCommuteOnlyWithinTheirPartialSums(t *testing.T) {
	const maximum, transactionCount, runCount = 4, 4, 1000
	random, validCount, passCount := rand.New(rand.NewPCG(1, 1)), 0, 0
	for run := range runCount {
		b := newBuilder()
		creation, row := kv.PutCounter("count", 2, 0, maximum), kv.Row{}
		b.addCommit(1, 2, "creation", newCommitted(2), creation)
		row.Apply(&creation, 2)
		for index, position := range random.Perm(transactionCount) {
			outcome, updated := newCommitted(uint64(10+index)), row
			var operations []kv.Operation
			for len(operations) < 3 && outcome.Status == kv.StatusCommitted && (len(operations) == 0 || random.IntN(4) > 0) {
				addition := kv.Add("count", random.Int64N(5)-2)
				if reason := updated.Apply(&addition, outcome.Timestamp); reason != kv.FailureNone {
					outcome, updated = newRejected(outcome.Timestamp, reason, len(operations), "count"), row
				}
				operations = append(operations, addition)
			}
			row = updated
			b.addCommit(10+10*position, 15+10*position, strconv.Itoa(index), outcome, operations...)
		}
		b.finalRows["count"] = row
		recorded := b.finishHistory()
		isValid := Check(recorded, Options{CrossCheck: true}).Properties[PropertyCrossCheck].ViolationCount == 0
		if isValid {
			validCount++
		}
		if Check(recorded, Options{}).Err() == nil {
			if passCount++; !isValid {
				t.Fatalf("run %d passes, and Porcupine finds no order for it", run)
			}
		}
	}
	// The scheduler keeps each overtaken access valid, as escrow does, so it misses a few orders that no store produces.
	if validCount > runCount*9/10 || passCount < validCount*8/10 {
		t.Errorf("%d of %d histories are valid and %d pass, expected at most 90%% and at least 80%% of those", validCount, runCount, passCount)
	}
}
