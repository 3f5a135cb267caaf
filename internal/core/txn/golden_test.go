package txn

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/tester/golden"
	"github.com/puckett-rail/puckett/internal/tester/wiretest"
	"github.com/puckett-rail/puckett/kv"
)

var sampleFeed = format.Feed{
	Feed:        kv.Feed{Name: "f", Prefixes: []string{"p", "q"}, PartitionCount: 2, MaxBytes: 3},
	HasOutcomes: true, RecordingStart: 4, Start: 5, Acknowledged: format.FeedCheckpoint{Timestamp: 6, TransactionID: "id"}, AcknowledgeTime: 7,
}

func addStoredValues(suite *golden.Suite) {
	deadline := time.UnixMicro(1 << 50).UTC()
	golden.AddType(suite, "operation", format.AppendOperation, format.ReadOperation, wiretest.ListOperations()...)
	golden.AddType(suite, "row", format.AppendRow, format.ReadRow,
		kv.Row{}, kv.Row{Kind: kv.RowBytes, Value: []byte("v"), Version: kv.Version{Timestamp: 300}},
		kv.Row{Kind: kv.RowCounter, Counter: -1, Min: -2, Max: math.MaxInt64, Version: kv.Version{Timestamp: 4, DeltaCount: 5}},
		kv.Row{Kind: kv.RowCounter, Counter: 1, Max: 3, Version: kv.Version{Timestamp: 4}, CreationTimestamp: 2},
		kv.Row{Kind: kv.RowBytes, Value: []byte("v"), Version: kv.Version{Timestamp: 4, DeltaCount: 5}, CreationTimestamp: 2})
	outcomes := []kv.Outcome{{Status: kv.StatusCommitted, Timestamp: 1, RequestHash: 2, IsInteractive: true, Fingerprint: 3}, {Status: kv.StatusAborted, Timestamp: 4}}
	for reason := kv.FailureBelowMinimum; reason <= kv.FailureRowReplaced; reason++ {
		outcomes = append(outcomes, kv.Outcome{Status: kv.StatusRejected, Failure: kv.Failure{Reason: reason, OperationIndex: 1, Key: "k"}})
	}
	outcomes = append(outcomes, kv.Outcome{Status: kv.StatusCommitted, CommitTime: time.UnixMilli(1 << 40).UTC(), Selections: []kv.Selection{{OperationIndex: 1, Key: "k", Units: []int{5, 6, 2}}, {OperationIndex: 2, Key: "l"}}})
	golden.AddType(suite, "outcome", format.AppendOutcome, format.ReadOutcome, outcomes...)
	golden.AddType(suite, "feed", format.AppendFeed, func(r *codec.Reader, feed *format.Feed) { *feed = format.ReadFeed(r) }, sampleFeed, format.Feed{IsExpired: true})
	golden.AddType(suite, "feed-entry", format.AppendFeedEntry, func(r *codec.Reader, entry *format.FeedEntry) { *entry = format.ReadFeedEntry(r) },
		format.FeedEntry{Timestamp: 1, IsCommitted: true, TransactionID: "id", Outcome: []byte("outcome"), Operations: []byte("operations")},
		format.FeedEntry{IsCommitted: true, CommitTime: 2, Selections: []byte("selections")})
	golden.AddType(suite, "hold-status", format.AppendHoldStatus, func(r *codec.Reader, status *kv.HoldStatus) { *status = *format.ReadHoldStatus(r) },
		kv.HoldStatus{State: kv.HoldConfirmed}, kv.HoldStatus{State: kv.HoldReleased}, kv.HoldStatus{
			State: kv.HoldExpired, Deadline: deadline, ExpiryTime: deadline.Add(time.Second),
			FailedReversals: []kv.FailedReversal{{Key: "k", Delta: -1, Reason: kv.FailureRowAbsent, Timestamp: 2}},
		}, kv.HoldStatus{
			State: kv.HoldExpired, Deadline: deadline, ExpiryTime: deadline,
			FailedReversals: []kv.FailedReversal{{Key: "k", Operation: new(kv.ReleaseBits("k", 8, 1, []int{2})), Reason: kv.FailureRowReplaced, Timestamp: 2}},
		})
	golden.AddType(suite, "active-hold", format.AppendActiveHold, func(r *codec.Reader, hold *format.ActiveHold) {
		var err error
		if *hold, err = format.DecodeActiveHold(r.ReadRest()); err != nil {
			r.Fail()
		}
	},
		format.ActiveHold{Deadline: deadline, Timeout: time.Hour, Reversal: []kv.Operation{kv.Add("k", 2)}},
		format.ActiveHold{Deadline: deadline, Timeout: time.Hour, IsUnguarded: true},
		format.ActiveHold{Deadline: deadline, Timeout: time.Hour, ClockDeadline: deadline.Add(time.Second)},
		format.ActiveHold{Deadline: deadline, Timeout: time.Hour, Reversal: []kv.Operation{kv.ReleaseBits("k", 8, 1, []int{2}), kv.Delete("l")}},
	)
}

// addRequestHashes adds requests of one operation and one read. The meaning of each is its hash.
func addRequestHashes(suite *golden.Suite) {
	addSample := suite.AddDecoder("request-hash", func(encoded []byte) (any, []byte, error) {
		r, operations := codec.NewReader(encoded), make([]kv.Operation, 1)
		format.ReadOperation(&r, &operations[0])
		hash, _ := format.HashRequest(nil, operations, []lock.ReadStamp{format.ReadReadStamp(&r)})
		return []uint64{hash, format.HashFingerprint(operations[0].Key)}, encoded, r.Finish()
	})
	read := lock.ReadStamp{Key: "r", Token: lock.ReadSetToken{Term: 1 | format.ForeignTermFlag, Timestamp: 2, Count: 3}}
	for index, operation := range wiretest.ListOperations() {
		addSample(index, format.AppendReadStamp(format.AppendOperation(nil, &operation), &read))
	}
}

func addRecordBodies(suite *golden.Suite) {
	golden.AddType(suite, "decision", func(buffer []byte, result *protocol.DecisionResult) []byte { return result.AppendTo(buffer) },
		func(r *codec.Reader, result *protocol.DecisionResult) { result.ReadFrom(r) },
		protocol.DecisionResult{Timestamp: 1, IsCommitted: true, Outcome: []byte("outcome"), TimeoutStart: 2, VotingDuration: 3},
		protocol.DecisionResult{IsImplicit: true, TimeoutStart: 2})
	golden.AddType(suite, "intent", func(buffer []byte, intent *protocol.IntentRecord) []byte { return intent.AppendTo(buffer) },
		func(r *codec.Reader, intent *protocol.IntentRecord) { intent.ReadFrom(r) }, newSampleIntent())
}

// addBatches adds a batch for each kind of record. Its meaning is the rows that it writes, and the resulting metadata.
func addBatches(suite *golden.Suite) {
	addSample := suite.AddDecoder("batch", func(encoded []byte) (any, []byte, error) {
		rows, metadata, err := applyToEmptyShard(encoded)
		return append(rows, fmt.Sprintf("metadata %x", metadata)), encoded, err
	})
	for _, kind := range protocol.ListRecordKinds() {
		addSample(kind, newSampleBatch(format.Version(kind.GetDescriptor().Feature), kind))
	}
}

func TestStoredFormatMatchesItsGoldenFiles(t *testing.T) {
	var suite golden.Suite
	addStoredValues(&suite)
	addRequestHashes(&suite)
	addRecordBodies(&suite)
	addBatches(&suite)
	suite.CheckFiles(t, golden.Format, int(format.CurrentVersion))
}
