package checker

import (
	"maps"
	"math"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// builder writes small histories. Times are in milliseconds. Each history starts with one seat in
// "seat", 100 cents in each of "wallet/0" and "wallet/1", and one unrelated commit.
type builder struct {
	*history.History
	recorder *history.Recorder
	// finalRows starts as the initial state.
	finalRows map[string]kv.Row
	// outcomes has the last answer that addCommit recorded for each ID.
	outcomes map[string]kv.Outcome
}

func newBuilder() *builder {
	b := &builder{History: history.New(history.Config{ListPrefix: "list/", GetAssets: getTestAssets, KeepsValue: hasTestTag}), finalRows: map[string]kv.Row{
		"seat": newCounter(1, 0, 0), "wallet/0": newCounter(100, 0, 0), "wallet/1": newCounter(100, 0, 0), "unrelated": newBytes("", 1),
	}}
	b.recorder, b.outcomes = b.NewRecorder(), map[string]kv.Outcome{}
	if err := b.AddInitialRange(newCounter(100, 0, 0), "wallet/%d", 2); err != nil {
		panic(err)
	}
	b.recorder.RecordInitialRow("seat", newCounter(1, 0, 0))
	b.addCommit(0, 0, "unrelated", newCommitted(1), kv.Put("unrelated", nil))
	return b
}

func hasTestTag(key string) bool { return strings.HasPrefix(key, "{t}") }

func getTestAssets(key string, row kv.Row) history.Assets {
	switch {
	case key == "seat" || key == "sold":
		return history.Assets{Seats: row.Counter}
	case strings.HasPrefix(key, "wallet/"):
		return history.Assets{Money: row.Counter}
	}
	return history.Assets{}
}

func (b *builder) finishHistory() *history.History {
	for key, row := range b.finalRows {
		b.recorder.RecordFinalRow(key, row)
	}
	b.MarkFinalStateComplete()
	return b.History
}

func newInterval(invoked, completed int) history.Interval {
	return history.Interval{Invoked: time.Duration(invoked) * time.Millisecond, Completed: time.Duration(completed) * time.Millisecond}
}

func newCounter(value int64, timestamp, deltaCount uint64) kv.Row {
	return kv.Row{Kind: kv.RowCounter, Counter: value, Max: math.MaxInt64, Version: kv.Version{Timestamp: timestamp, DeltaCount: deltaCount}}
}

func newBytes(value string, timestamp uint64) kv.Row {
	return kv.Row{Kind: kv.RowBytes, Value: []byte(value), Version: kv.Version{Timestamp: timestamp}}
}

func newCommitted(timestamp uint64) kv.Outcome {
	return kv.Outcome{Status: kv.StatusCommitted, Timestamp: timestamp}
}

func newRejected(timestamp uint64, reason kv.FailureReason, index int, key string) kv.Outcome {
	return kv.Outcome{Status: kv.StatusRejected, Timestamp: timestamp, Failure: kv.Failure{Reason: reason, OperationIndex: index, Key: key}}
}

// newRecorded returns outcome as a later call receives it, if operations decided it.
func newRecorded(outcome kv.Outcome, operations ...kv.Operation) kv.Outcome {
	outcome.IsDuplicate = true
	outcome.RequestHash, _ = format.HashRequest(nil, operations, nil)
	return outcome
}

func (b *builder) addCommit(invoked, completed int, transactionID string, outcome kv.Outcome, operations ...kv.Operation) {
	if !outcome.IsDuplicate {
		outcome.RequestHash, _ = format.HashRequest(nil, operations, nil)
	}
	b.outcomes[transactionID] = outcome
	b.recorder.RecordCommit(&history.Commit{Interval: newInterval(invoked, completed), TransactionID: transactionID, Operations: operations, Outcome: outcome})
}

func (b *builder) addTransact(invoked, completed int, transactionID string, outcome kv.Outcome, reads []kv.Entry, operations ...kv.Operation) {
	b.recorder.RecordTransact(&history.Transact{
		Interval: newInterval(invoked, completed), TransactionID: transactionID, Outcome: outcome,
		Attempts: []history.Attempt{{Hash: outcome.RequestHash, Reads: reads, Operations: operations}},
	})
}

// addQuery records a query of transaction "t".
func (b *builder) addQuery(invoked, completed int, isResolve bool, outcome kv.Outcome) {
	b.recorder.RecordOutcomeQuery(&history.OutcomeQuery{Interval: newInterval(invoked, completed), TransactionID: "t", IsResolve: isResolve, Outcome: outcome})
}

func (b *builder) addRead(invoked, completed int, timestamp uint64, entries ...kv.Entry) {
	read := history.Read{Interval: newInterval(invoked, completed), Timestamp: timestamp}
	for _, entry := range entries {
		read.Keys, read.Rows = append(read.Keys, entry.Key), append(read.Rows, entry.Row)
	}
	b.recorder.RecordRead(&read)
}

func (b *builder) addBounds(invoked, completed int, key string, isIdle bool, bounds kv.Bounds) {
	b.recorder.RecordBounds(&history.BoundsRead{Interval: newInterval(invoked, completed), Keys: []string{key}, Bounds: []kv.Bounds{bounds}, IsIdle: isIdle})
}

func (b *builder) addScan(invoked, completed int, prefix string, entries ...kv.Entry) {
	b.recorder.RecordScan(&history.Scan{Interval: newInterval(invoked, completed), Prefix: prefix, Entries: entries})
}

// addBackup records a backup of rows, with the outcomes of the unrelated commit and of transactionIDs.
func (b *builder) addBackup(invoked int, timestamp uint64, rows map[string]kv.Row, transactionIDs ...string) {
	b.AddBackup(history.Backup{Timestamp: timestamp, Invoked: newInterval(invoked, invoked).Invoked})
	for key, row := range rows {
		b.recorder.RecordBackupRow(timestamp, key, row)
	}
	for _, transactionID := range append(transactionIDs, "unrelated") {
		b.recorder.RecordBackupOutcome(timestamp, transactionID, new(b.outcomes[transactionID]))
	}
}

// addSnapshot records a snapshot with the totals of rows, and with the rows themselves unless omitsRows is true.
func (b *builder) addSnapshot(invoked, opened int, timestamp uint64, rows map[string]kv.Row, omitsRows bool) {
	interval := newInterval(invoked, opened)
	snapshot := &history.Snapshot{Opened: interval.Completed, OmitsRows: omitsRows}
	for key, row := range rows {
		if snapshot.Assets.Add(getTestAssets(key, row), 1); !omitsRows {
			b.recorder.RecordBackupRow(timestamp, key, row)
		}
	}
	b.AddBackup(history.Backup{Timestamp: timestamp, Invoked: interval.Invoked, Snapshot: snapshot})
}

// The transfer and its results.
var (
	transfer     = []kv.Operation{kv.Add("wallet/0", -30), kv.Add("wallet/1", 30)}
	beforeDebit  = kv.Entry{Key: "wallet/0", Row: newCounter(100, 0, 0)}
	beforeCredit = kv.Entry{Key: "wallet/1", Row: newCounter(100, 0, 0)}
	afterDebit   = kv.Entry{Key: "wallet/0", Row: newCounter(70, 0, 1)}
	afterCredit  = kv.Entry{Key: "wallet/1", Row: newCounter(130, 0, 1)}

	unknownOutcome = kv.Outcome{Status: kv.StatusUnknown}
	refusedOutcome = kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalOverloaded}
)

func (b *builder) setFinalRows(entries ...kv.Entry) {
	for _, entry := range entries {
		b.finalRows[entry.Key] = entry.Row
	}
}

// addTransfer records transaction "t" from 10 to 20 ms at timestamp 10, and its effect.
func (b *builder) addTransfer() {
	b.addCommit(10, 20, "t", newCommitted(10), transfer...)
	b.setFinalRows(afterDebit, afterCredit)
}

var deliveredTransfer = kv.FeedTransaction{TransactionID: "t", Timestamp: 10, Operations: transfer}

// addFeed is addTransfer with a feed of the wallets, whose only batch has transactions.
func (b *builder) addFeed(transactions ...kv.FeedTransaction) {
	b.addTransfer()
	b.AddFeed(history.Feed{Name: "wallets", Prefixes: []string{"wallet/"}, FirstTimestamp: 5, LastTimestamp: 20})
	b.recorder.RecordFeedBatch("wallets", 5, &kv.FeedBatch{Transactions: transactions, Timestamp: 20})
}

// addPut records a transaction that creates the row whose key is its ID, and the effect.
func (b *builder) addPut(invoked, completed int, transactionID string, timestamp uint64) {
	b.addCommit(invoked, completed, transactionID, newCommitted(timestamp), kv.Put(transactionID, nil))
	b.finalRows[transactionID] = newBytes("", timestamp)
}

// getRowsWithout returns the final rows other than key.
func (b *builder) getRowsWithout(key string) map[string]kv.Row {
	rows := maps.Clone(b.finalRows)
	delete(rows, key)
	return rows
}

func newRange(lowest, highest int64, timestamp uint64) kv.Bounds {
	return kv.Bounds{MayBeCounter: true, Lowest: lowest, Highest: highest, Timestamp: timestamp}
}
