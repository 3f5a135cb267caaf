package checker

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// anomaly is an invalid history. It must violate exactly the expected properties, and a
// counterexample must contain expectedText.
type anomaly struct {
	name         string
	expected     []Property
	expectedText string
	build        func(b *builder)
}

var purchase = []kv.Operation{kv.Add("seat", -1), kv.AddOrCreate("sold", 1, 0, math.MaxInt64)}

var serializabilityAnomalies = []anomaly{
	{"stale read with a later timestamp", []Property{PropertySerializability, PropertyCrossCheck}, `transaction "t"`, func(b *builder) {
		b.addTransfer()
		b.addRead(30, 40, 11, beforeDebit)
	}},
	{"two versions of one state", []Property{PropertySerializability, PropertyCrossCheck}, "+4294967297", func(b *builder) {
		b.Metadata.HasAcceptedLoss = true
		b.addTransfer()
		b.addRead(30, 40, 11, afterDebit)
		skipped := afterDebit
		skipped.Row.Version.DeltaCount += 1 << 32
		b.addRead(50, 60, 12, skipped)
	}},
	{"stale read with an earlier timestamp", []Property{PropertyRealTimeOrder, PropertyCrossCheck}, `transaction "t"`, func(b *builder) {
		b.addTransfer()
		b.addRead(30, 40, 9, beforeDebit)
	}},
	{"stale read after a duplicate answer", []Property{PropertyRealTimeOrder}, "duplicate", func(b *builder) {
		b.addCommit(10, 90, "t", newCommitted(10), transfer...)
		b.addCommit(15, 20, "t", newRecorded(newCommitted(10), transfer...), transfer...)
		b.addRead(30, 40, 9, beforeDebit)
		b.setFinalRows(afterDebit, afterCredit)
	}},
	{"long fork", []Property{PropertyRealTimeOrder, PropertyCrossCheck}, "3 calls depend on each other", func(b *builder) {
		b.addPut(10, 20, "first", 30)
		b.addPut(30, 40, "second", 11)
		b.addRead(5, 50, 20, kv.Entry{Key: "first"}, kv.Entry{Key: "second", Row: newBytes("", 11)})
	}},
	{"debit completes before the credit that it needs", []Property{PropertyRealTimeOrder, PropertyCrossCheck}, `precedes, on key "wallet/1",`, func(b *builder) {
		b.addCommit(2, 3, "debit", newCommitted(11), kv.Add("wallet/1", -130), kv.Add("wallet/0", 130))
		b.addTransfer()
		b.setFinalRows(kv.Entry{Key: "wallet/0", Row: newCounter(200, 0, 2)}, kv.Entry{Key: "wallet/1", Row: newCounter(0, 0, 2)})
	}},
	{"rejection ignores an acknowledged credit", []Property{PropertyRealTimeOrder, PropertyCrossCheck}, `transaction "r"`, func(b *builder) {
		b.addTransfer()
		b.addCommit(30, 40, "r", newRejected(9, kv.FailureBelowMinimum, 0, "wallet/1"), kv.Add("wallet/1", -130))
	}},
	{"stale bounds with an earlier timestamp", []Property{PropertyRealTimeOrder, PropertyCrossCheck}, "71..100", func(b *builder) {
		b.addTransfer()
		b.addBounds(30, 40, "wallet/0", false, newRange(71, 100, 9))
	}},
	{"bounds see half of a transfer", []Property{PropertyRealTimeOrder, PropertyCrossCheck}, "3 calls depend on each other", func(b *builder) {
		b.addTransfer()
		b.addBounds(11, 12, "wallet/0", false, newRange(70, 70, 11))
		b.addBounds(13, 14, "wallet/1", false, newRange(100, 100, 9))
	}},
	{"read from the future", []Property{PropertyRealTimeOrder, PropertyCrossCheck}, "read", func(b *builder) {
		b.addRead(2, 3, 11, afterDebit)
		b.addTransfer()
	}},
	{"fractured read", []Property{PropertySerializability, PropertyCrossCheck}, "wallet/1", func(b *builder) {
		b.addTransfer()
		b.addRead(10, 20, 11, afterDebit, beforeCredit)
	}},
	{"dirty read of a rejected transaction", []Property{PropertySerializability, PropertyCrossCheck}, "wallet/0", func(b *builder) {
		b.addCommit(10, 20, "t", newRejected(10, kv.FailureBelowMinimum, 1, "seat"), kv.Add("wallet/0", -30), kv.Add("seat", -2))
		b.addRead(10, 20, 11, afterDebit)
	}},
	{"write skew", []Property{PropertySerializability, PropertyCrossCheck}, `transaction "b"`, func(b *builder) {
		b.addTransact(10, 20, "a", newCommitted(10), []kv.Entry{{Key: "x"}}, kv.Put("y", []byte("1")))
		b.addTransact(10, 20, "b", newCommitted(11), []kv.Entry{{Key: "y"}}, kv.Put("x", []byte("1")))
		b.setFinalRows(kv.Entry{Key: "x", Row: newBytes("1", 11)}, kv.Entry{Key: "y", Row: newBytes("1", 10)})
	}},
	{"write skew hidden by equal timestamps", []Property{PropertySerializability, PropertyCrossCheck}, `transaction "b"`, func(b *builder) {
		b.addTransact(10, 20, "a", newCommitted(10), []kv.Entry{{Key: "x"}}, kv.Put("y", nil))
		b.addTransact(10, 20, "b", newCommitted(10), []kv.Entry{{Key: "y"}}, kv.Put("x", nil))
		b.setFinalRows(kv.Entry{Key: "x", Row: newBytes("", 10)}, kv.Entry{Key: "y", Row: newBytes("", 10)})
	}},
	{"lost list append", []Property{PropertySerializability, PropertyCrossCheck, PropertyListAppend}, "read a value overwritten by", func(b *builder) {
		b.addTransact(10, 20, "a", newCommitted(10), []kv.Entry{{Key: "list/0"}}, kv.Put("list/0", []byte("a")))
		b.addTransact(10, 20, "b", newCommitted(11), []kv.Entry{{Key: "list/0"}}, kv.Put("list/0", []byte("b")))
		b.setFinalRows(kv.Entry{Key: "list/0", Row: newBytes("b", 11)})
	}},
	{"stale list read", []Property{PropertyRealTimeOrder, PropertyCrossCheck, PropertyListAppend}, "completed before the invocation of", func(b *builder) {
		b.addTransact(10, 20, "a", newCommitted(10), []kv.Entry{{Key: "list/0"}}, kv.Put("list/0", []byte("a")))
		b.addRead(30, 40, 5, kv.Entry{Key: "list/0"})
		b.setFinalRows(kv.Entry{Key: "list/0", Row: newBytes("a", 10)})
	}},
	{"aborted list read", []Property{PropertySerializability, PropertyCrossCheck, PropertyListAppend}, "no committed transaction wrote", func(b *builder) {
		b.addTransact(10, 20, "a", refusedOutcome, []kv.Entry{{Key: "list/0"}}, kv.Put("list/0", []byte("a")))
		b.addRead(30, 40, 11, kv.Entry{Key: "list/0", Row: newBytes("a", 10)})
	}},
	{"wrong version", []Property{PropertySerializability, PropertyCrossCheck}, "version 0+2", func(b *builder) {
		b.addTransfer()
		b.addRead(30, 40, 11, kv.Entry{Key: "wallet/0", Row: newCounter(70, 0, 2)})
	}},
	{"initial version changes", []Property{PropertySerializability, PropertyCrossCheck}, "version 8+0", func(b *builder) {
		b.addRead(10, 20, 10, kv.Entry{Key: "seat", Row: newCounter(1, 7, 0)})
		b.addRead(30, 40, 11, kv.Entry{Key: "seat", Row: newCounter(1, 8, 0)})
	}},
	{"ignored check", []Property{PropertySerializability, PropertyCrossCheck}, "check_absent seat", func(b *builder) {
		b.addCommit(10, 20, "t", newCommitted(10), kv.CheckAbsent("seat"))
	}},
	{"bounds exclude the value", []Property{PropertySerializability, PropertyCrossCheck}, "80..100", func(b *builder) {
		b.addTransfer()
		b.addBounds(30, 40, "wallet/0", false, kv.Bounds{MayBeCounter: true, Lowest: 80, Highest: 100, Timestamp: 11})
	}},
	{"scan omits an acknowledged insert", []Property{PropertyScans}, "scanned row: absent", func(b *builder) {
		b.addScan(30, 40, "un")
	}},
	{"scan omits an acknowledged addition", []Property{PropertyScans}, "wallet/1", func(b *builder) {
		b.addTransfer()
		b.addScan(30, 40, "wallet/", afterDebit, beforeCredit)
	}},
	{"scan shows a later addition", []Property{PropertyScans}, "wallet/0", func(b *builder) {
		b.addTransfer()
		b.addScan(2, 3, "wallet/", afterDebit, beforeCredit)
	}},
	{"scan shows no subset of the concurrent additions", []Property{PropertyScans}, "scanned row: 101", func(b *builder) {
		b.addCommit(10, 50, "a", newCommitted(10), transfer...)
		b.addCommit(10, 50, "b", newCommitted(11), transfer...)
		b.addScan(20, 30, "wallet/0", kv.Entry{Key: "wallet/0", Row: newCounter(101, 0, 1)})
		b.setFinalRows(kv.Entry{Key: "wallet/0", Row: newCounter(40, 0, 2)}, kv.Entry{Key: "wallet/1", Row: newCounter(160, 0, 2)})
	}},
	{"scan shows an uncommitted row", []Property{PropertyScans}, "phantom", func(b *builder) {
		b.addScan(30, 40, "p", kv.Entry{Key: "phantom", Row: newBytes("1", 5)})
	}},
	{"scan out of order", []Property{PropertyScans}, `after "wallet/1"`, func(b *builder) {
		b.addScan(30, 40, "wallet/", beforeCredit, beforeDebit)
	}},
}

var stateAnomalies = []anomaly{
	{"partial commit", []Property{PropertyAtomicity, PropertyConservation, PropertyCrossCheck}, `may have been lost: 0.010000s to 0.020000s: transaction "t"`, func(b *builder) {
		b.addTransfer()
		b.setFinalRows(beforeCredit)
	}},
	{"lost commit", []Property{PropertyAtomicity, PropertyCrossCheck}, `transaction "t"`, func(b *builder) {
		b.addCommit(10, 20, "t", newCommitted(10), transfer...)
	}},
	{"double charge", []Property{PropertyAtomicity, PropertyConservation, PropertyCrossCheck}, "may have been applied twice", func(b *builder) {
		b.addTransfer()
		b.setFinalRows(kv.Entry{Key: "wallet/0", Row: newCounter(40, 0, 2)})
	}},
	{"effect of a refused request", []Property{PropertyAtomicity}, "wallet/0", func(b *builder) {
		b.addCommit(10, 20, "t", refusedOutcome, transfer...)
		b.setFinalRows(afterDebit, afterCredit)
	}},
	{"lost initial row", []Property{PropertyAtomicity, PropertyConservation}, `starting with "wallet/1"`, func(b *builder) {
		delete(b.finalRows, "wallet/1")
	}},
	{"row that nothing wrote", []Property{PropertyAtomicity}, "phantom", func(b *builder) {
		b.setFinalRows(kv.Entry{Key: "phantom", Row: newBytes("a value longer than a digest", 5)})
	}},
	{"oversold seat", []Property{PropertyCounterBounds, PropertyCrossCheck}, `transaction "b"`, func(b *builder) {
		b.addCommit(10, 20, "a", newCommitted(10), purchase...)
		b.addCommit(10, 20, "b", newCommitted(11), purchase...)
		b.setFinalRows(kv.Entry{Key: "seat", Row: newCounter(-1, 0, 2)}, kv.Entry{Key: "sold", Row: newCounter(2, 10, 1)})
	}},
	{"overflow", []Property{PropertyCounterBounds, PropertyCrossCheck}, `transaction "t"`, func(b *builder) {
		b.addCommit(10, 20, "t", newCommitted(10), kv.Add("seat", math.MaxInt64))
	}},
	{"undeclared inflow", []Property{PropertyConservation}, "money is 205, which is +5", func(b *builder) {
		b.addCommit(10, 20, "t", newCommitted(10), kv.Add("wallet/0", 5))
		b.setFinalRows(kv.Entry{Key: "wallet/0", Row: newCounter(105, 0, 1)})
	}},
	{"sold out for reserved units", []Property{PropertyTrueRejections, PropertyCrossCheck}, `transaction "b"`, func(b *builder) {
		b.addCommit(10, 20, "a", refusedOutcome, purchase...)
		b.addCommit(12, 14, "b", newRejected(10, kv.FailureBelowMinimum, 0, "seat"), purchase...)
	}},
	{"rejection for another reason", []Property{PropertyTrueRejections, PropertyCrossCheck}, "row_absent", func(b *builder) {
		b.addCommit(10, 20, "t", newRejected(10, kv.FailureRowAbsent, 0, "seat"), kv.Add("seat", -2))
	}},
	{"rejection names no operation", []Property{PropertyTrueRejections}, "does not have", func(b *builder) {
		b.addCommit(10, 20, "t", newRejected(10, kv.FailureBelowMinimum, 1, "seat"), kv.Add("seat", -2))
	}},
	{"rejection based on a stale read", []Property{PropertySerializability, PropertyCrossCheck}, `transaction "u"`, func(b *builder) {
		b.addTransfer()
		b.addTransact(30, 40, "u", newRejected(11, kv.FailureBelowMinimum, 0, "wallet/1"), []kv.Entry{beforeCredit}, kv.PutCounter("wallet/1", -20, 0, math.MaxInt64))
	}},
	{"leftover reservation", []Property{PropertyLockRelease, PropertyCrossCheck}, "0..1", func(b *builder) {
		b.addBounds(30, 40, "seat", true, kv.Bounds{MayBeCounter: true, Highest: 1, Timestamp: 11})
	}},
	{"leftover lock", []Property{PropertyLockRelease}, "node 3.1 has 2 locks", func(b *builder) {
		b.AddAudit(history.Audit{Shard: 3, Replica: 1, LockCount: 2})
	}},
	{"diverged replica", []Property{PropertyReplicaAgreement}, "node 3.2", func(b *builder) {
		for replica, digest := range []string{"a", "a", "b"} {
			b.AddAudit(history.Audit{Shard: 3, Replica: replica, AppliedIndex: 9, Digest: digest})
		}
	}},
	{"feed misses a commit", []Property{PropertyFeeds}, "is missing from feed", func(b *builder) {
		b.addFeed()
	}},
	{"feed has half a transaction", []Property{PropertyFeeds}, "has the operations", func(b *builder) {
		b.addFeed(kv.FeedTransaction{TransactionID: "t", Timestamp: 10, Operations: transfer[:1]})
	}},
	{"feed repeats a commit", []Property{PropertyFeeds}, "more than one pair", func(b *builder) {
		b.addFeed(deliveredTransfer, deliveredTransfer)
	}},
	{"feed has a rejection", []Property{PropertyFeeds}, "did not commit", func(b *builder) {
		b.addCommit(30, 40, "r", newRejected(11, kv.FailureBelowMinimum, 0, "wallet/0"), kv.Add("wallet/0", -500))
		b.addFeed(deliveredTransfer, kv.FeedTransaction{TransactionID: "r", Timestamp: 11, Operations: []kv.Operation{kv.Add("wallet/0", -500)}})
	}},
	{"feed has an unknown ID", []Property{PropertyFeeds}, "no client sent", func(b *builder) {
		b.addFeed(deliveredTransfer, kv.FeedTransaction{TransactionID: "x", Timestamp: 11})
	}},
	{"feed is out of order", []Property{PropertyFeeds}, "out of order", func(b *builder) {
		b.addPut(30, 40, "wallet/9", 11)
		b.addFeed(kv.FeedTransaction{TransactionID: "wallet/9", Timestamp: 11, Operations: []kv.Operation{kv.Put("wallet/9", nil)}}, deliveredTransfer)
	}},
	{"backup with half a transaction", []Property{PropertyBackups}, "wallet/0", func(b *builder) {
		rows := maps.Clone(b.finalRows)
		rows["wallet/0"] = afterDebit.Row
		b.addBackup(5, 9, rows)
		b.addTransfer()
	}},
	{"totals of a snapshot with half a transaction", []Property{PropertyConservation}, "the snapshot at timestamp 9 has the totals", func(b *builder) {
		rows := maps.Clone(b.finalRows)
		rows["wallet/0"] = afterDebit.Row
		b.addSnapshot(5, 30, 9, rows, true)
		b.addTransfer()
	}},
	{"snapshot with the rows of a later timestamp", []Property{PropertyBackups}, "differs from the row", func(b *builder) {
		b.addTransfer()
		b.addSnapshot(5, 30, 9, b.finalRows, false)
	}},
	{"snapshot omits an acknowledged commit", []Property{PropertyBackups}, "but is missing from it", func(b *builder) {
		b.addSnapshot(30, 40, 9, b.finalRows, false)
		b.addTransfer()
	}},
	{"snapshot has a commit that began after it", []Property{PropertyBackups}, "was opened, but is in it", func(b *builder) {
		b.addTransfer()
		b.addSnapshot(1, 2, 20, b.finalRows, false)
	}},
	{"snapshot has the later commit of one client", []Property{PropertyBackups}, `missing: 0.030000s to 0.040000s: transaction "101"`, func(b *builder) {
		b.addPut(30, 40, "101", 30)
		b.addPut(50, 60, "102", 11)
		b.addSnapshot(5, 70, 20, b.getRowsWithout("101"), false)
	}},
	{"backup without an outcome row", []Property{PropertyBackups}, "is missing from", func(b *builder) {
		b.addTransfer()
		b.addBackup(5, 10, b.finalRows)
	}},
	{"backup omits an acknowledged commit", []Property{PropertyBackups}, "before the backup began", func(b *builder) {
		b.addBackup(30, 9, b.finalRows)
		b.addTransfer()
	}},
	{"backup has the first and third commit of one client", []Property{PropertyBackups}, `missing: 0.030000s to 0.040000s: transaction "101"`, func(b *builder) {
		b.addPut(10, 20, "100", 10)
		b.addPut(30, 40, "101", 30)
		b.addPut(50, 60, "102", 11)
		b.addBackup(5, 20, b.getRowsWithout("101"), "100", "102")
	}},
	{"backup has a commit that follows a read of a missing one", []Property{PropertyBackups}, "4 calls depend on each other", func(b *builder) {
		b.addPut(10, 90, "101", 30)
		b.addRead(30, 40, 31, kv.Entry{Key: "101", Row: newBytes("", 30)})
		b.addPut(50, 60, "102", 11)
		b.addBackup(5, 20, b.getRowsWithout("101"), "102")
	}},
	{"backup has a commit that follows bounds with a missing one", []Property{PropertyBackups}, "70..70", func(b *builder) {
		b.addPut(50, 60, "102", 11)
		b.addBackup(5, 20, b.finalRows, "102")
		b.addCommit(10, 90, "t", newCommitted(30), transfer...)
		b.addBounds(30, 40, "wallet/0", false, newRange(70, 70, 31))
		b.setFinalRows(afterDebit, afterCredit)
	}},
	{"backup has a commit that follows a missing rejection", []Property{PropertyBackups}, `transaction "r"`, func(b *builder) {
		b.addCommit(10, 20, "r", newRejected(5, kv.FailureBelowMinimum, 0, "seat"), kv.Add("seat", -2))
		b.addPut(30, 40, "102", 11)
		b.addBackup(5, 20, b.finalRows, "102")
	}},
	{"backup has a commit that overwrites what a read saw after a missing abort", []Property{PropertyBackups}, `lacks {0.010000s to 0.020000s: resolve_outcome "t"`, func(b *builder) {
		b.addQuery(10, 20, true, kv.Outcome{Status: kv.StatusAborted, Timestamp: 30})
		b.addRead(30, 40, 9, kv.Entry{Key: "102"})
		b.addPut(6, 60, "102", 11)
		b.addBackup(5, 20, b.finalRows, "102")
	}},
	{"backup omits a commit that was read before it began", []Property{PropertyBackups}, "3 calls depend on each other", func(b *builder) {
		b.addPut(10, 90, "101", 30)
		b.addRead(30, 40, 31, kv.Entry{Key: "101", Row: newBytes("", 30)})
		b.addBackup(50, 20, b.getRowsWithout("101"))
	}},
}

var outcomeAnomalies = []anomaly{
	{"executed twice", []Property{PropertyAtMostOnce}, "executed 2 times", func(b *builder) {
		b.addTransfer()
		b.addCommit(30, 40, "t", newCommitted(11), transfer...)
		b.setFinalRows(kv.Entry{Key: "wallet/0", Row: newCounter(40, 0, 2)}, kv.Entry{Key: "wallet/1", Row: newCounter(160, 0, 2)})
	}},
	{"other operations without a mismatch error", []Property{PropertyAtMostOnce}, "without a mismatch error", func(b *builder) {
		b.addTransfer()
		b.addCommit(30, 40, "t", newRecorded(newCommitted(10), transfer...), purchase...)
	}},
	{"commit answered with the outcome of a Transact", []Property{PropertyAtMostOnce}, "without a mismatch error", func(b *builder) {
		b.addTransact(10, 20, "t", newCommitted(10), []kv.Entry{beforeDebit}, transfer...)
		b.addCommit(30, 40, "t", kv.Outcome{Status: kv.StatusCommitted, Timestamp: 10, IsDuplicate: true}, transfer...)
		b.setFinalRows(afterDebit, afterCredit)
	}},
	{"mismatch error for the same operations", []Property{PropertyAtMostOnce}, "mismatch error for the recorded", func(b *builder) {
		b.addTransfer()
		b.recorder.RecordCommit(&history.Commit{Interval: newInterval(30, 40), TransactionID: "t", Operations: transfer, IsMismatch: true, Outcome: newRecorded(newCommitted(10), transfer...)})
	}},
	{"commit that nobody sent", []Property{PropertyAtMostOnce}, "no client sent", func(b *builder) {
		b.addQuery(30, 40, false, newRecorded(newCommitted(10), transfer...))
	}},
	{"commit after an abort", []Property{PropertyFinalOutcomes}, "disagree", func(b *builder) {
		b.addQuery(2, 3, true, kv.Outcome{Status: kv.StatusAborted, Timestamp: 5})
		b.addTransfer()
	}},
	{"forgotten outcome", []Property{PropertyFinalOutcomes}, "not_found", func(b *builder) {
		b.addTransfer()
		b.addQuery(30, 40, false, kv.Outcome{Status: kv.StatusNotFound})
	}},
	{"pending after a commit", []Property{PropertyFinalOutcomes}, "pending", func(b *builder) {
		b.addTransfer()
		b.addQuery(30, 40, false, kv.Outcome{Status: kv.StatusPending})
	}},
	{"abort without a resolution", []Property{PropertyFinalOutcomes}, "never called", func(b *builder) {
		b.addCommit(10, 20, "t", kv.Outcome{Status: kv.StatusAborted, Timestamp: 5}, transfer...)
	}},
	{"refused request commits", []Property{PropertyRefusals}, "refused (overloaded)", func(b *builder) {
		b.addCommit(10, 20, "t", refusedOutcome, transfer...)
		b.addQuery(30, 40, false, newRecorded(newCommitted(10), transfer...))
		b.setFinalRows(afterDebit, afterCredit)
	}},
	{"commit without a majority", []Property{PropertyMajorities}, "had no connected majorities", func(b *builder) {
		b.Metadata.ShardCount, b.Metadata.ConfirmedOutages = slotShards.GetShardCount(), []history.Outage{newOutage(5, 45, "wallet/0")}
		b.addCommit(10, 20, "t", unknownOutcome, transfer...)
		b.addQuery(30, 40, true, newRecorded(newCommitted(10), transfer...))
		b.setFinalRows(afterDebit, afterCredit)
	}},
	{"stall of reachable shards", []Property{PropertyIsolation}, "during an outage of other shards", func(b *builder) {
		b.Metadata.ShardCount, b.Metadata.Outages = slotShards.GetShardCount(), []history.Outage{newOutage(5, 12000, "other")}
		for invoked := 10; invoked < 11000; invoked += 100 {
			b.addCommit(invoked, invoked+10, "t", refusedOutcome, transfer...)
		}
	}},
	{"slow resolution", []Property{PropertyResolution}, "active fault: partition zone:1", func(b *builder) {
		b.AddFault(history.Fault{Kind: "partition", Target: "zone:1", End: 5 * time.Second})
		b.AddFault(history.Fault{Kind: ClockSkewKind, End: time.Minute})
		b.addCommit(10, 20, "t", unknownOutcome, transfer...)
		b.addQuery(30, 8000, true, unknownOutcome)
		b.addQuery(8100, 15001, true, kv.Outcome{Status: kv.StatusAborted, Timestamp: 5})
	}},
}

func getViolatedProperties(result *Result) []Property {
	var violated []Property
	for _, property := range result.Properties {
		if property.Verdict == VerdictFail {
			violated = append(violated, property.Property)
		}
	}
	return violated
}

func TestEveryAnomalyIsReported(t *testing.T) {
	isCovered := [propertyCount]bool{PropertyNodeSurvival: true}
	for _, c := range slices.Concat(serializabilityAnomalies, stateAnomalies, holdAnomalies, selectionAnomalies, outcomeAnomalies) {
		t.Run(c.name, func(t *testing.T) {
			b := newBuilder()
			c.build(b)
			result := Check(b.finishHistory(), Options{CrossCheck: true})
			expected := slices.Sorted(slices.Values(c.expected))
			if actual := getViolatedProperties(result); result.Verdict != VerdictFail || !slices.Equal(actual, expected) {
				t.Fatalf("violated properties are %v, expected %v; %v", actual, expected, result.Err())
			}
			if text := result.Err().Error(); !strings.Contains(text, c.expectedText) {
				t.Errorf("counterexample lacks %q:\n%s", c.expectedText, text)
			}
		})
		for _, property := range c.expected {
			isCovered[property] = true
		}
	}
	if index := slices.Index(isCovered[:], false); index >= 0 {
		t.Errorf("no anomaly violates property %v", Property(index))
	}
}
