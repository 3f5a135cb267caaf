package wire

import (
	"bytes"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

var sampleFeed = format.Feed{
	Feed:        kv.Feed{Name: "f", Prefixes: []string{"p", "q"}, PartitionCount: 2, MaxBytes: 3},
	HasOutcomes: true, IsExpired: true, RecordingStart: 4, Start: 5, Acknowledged: format.FeedCheckpoint{Timestamp: 6, TransactionID: "id"},
}

func getSampleRequests() []Request {
	reads := []lock.ReadStamp{{Key: "r", Token: lock.ReadSetToken{Term: 1, Timestamp: 2, Count: 3}}}
	return []Request{
		{
			Method: MethodCommit, ID: 7, Timeout: time.Second, MinTimestamp: 9, Owner: lock.Owner{Priority: -1, Nonce: 2},
			TransactionID: "id", IsInteractive: true, Fingerprint: 8, IsPinned: true, Reads: reads,
			Operations: []kv.Operation{
				kv.Put("a", []byte("v")), kv.PutCounter("b", -3, math.MinInt64, -1), kv.Add("c", math.MinInt64),
				kv.AddOrCreate("d", 1, 0, math.MaxInt64), kv.Delete("e"), kv.CheckExists("f"), kv.CheckAbsent("g"),
				kv.CheckVersion("h", kv.Version{Timestamp: 4, DeltaCount: 5, ClusterID: 6}), kv.SetBounds("i", -1, 1), kv.SetMin("j", 2), kv.SetCounter("k", 3),
			},
		},
		{Method: MethodFetch, Keys: []string{"a", "b"}, Lock: LockExclusive, IsConfirmed: true, AbortCount: 2, MayDefer: true, IsMultiShard: true, IsGrouped: true},
		{Method: MethodBounds, Keys: []string{"a"}},
		{Method: MethodFeedRead, MinTimestamp: 3, Feed: &FeedRequest{Feed: sampleFeed, Checkpoint: sampleFeed.Acknowledged, Epoch: FeedEpoch{3, 4}, Sequence: 2}},
		{Method: MethodCutScan, Prefix: "p", StartKey: "q", Limit: 3, KeyHashes: []uint64{1, math.MaxUint64}, CutTimestamp: 1 << 40, DeferralTimeout: time.Second},
	}
}

func getSampleResponses() []Response {
	counter := kv.Row{Kind: kv.RowCounter, Counter: -1, Min: -2, Max: 3, Version: kv.Version{Timestamp: 4, DeltaCount: 5}}
	rejection := kv.Outcome{
		Status: kv.StatusRejected, IsDuplicate: true, IsInteractive: true, IsRerun: true, Fingerprint: 4, Timestamp: 3, RequestHash: math.MaxUint64,
		AttemptCount: 2, Failure: kv.Failure{Reason: kv.FailureBelowMinimum, OperationIndex: 1, Key: "k"},
	}
	return []Response{
		{Method: MethodCommit, ID: 1, Outcome: rejection},
		{Method: MethodFeedRead, Feed: &FeedResponse{Failure: FeedFailureExpired, Timestamp: 1, Entries: []byte{1}, NextSequence: 2, HasMore: true}},
		{Method: MethodFeedList, Feed: &FeedResponse{Feeds: []FeedStatus{{sampleFeed, 7}}, Epoch: FeedEpoch{1, 2}, Retention: Retention{3, 4, 5}, Entries: []byte{1}}},
		{Method: MethodFetch, Code: CodeRefused, Outcome: kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalInDoubt}},
		{Method: MethodCommit, Code: CodeNotLeader, Leader: NoLeader, Term: 4},
		{Method: MethodBarrierReadArm, Timestamp: 1 << 40, DeferralTimeout: time.Second},
		{Method: MethodCommit, Code: CodeRedirect, Leader: 2, Shard: 4095, Message: "m", GroupInterval: time.Second, AdditionHash: 1 << 63},
		{Method: MethodBounds, Bounds: []kv.Bounds{{MayBeCounter: true, Lowest: -1, Highest: 1, Timestamp: 2}}},
		{Method: MethodFetch, Timestamp: 8, Fetched: []lock.FetchedRow{{Row: counter, Token: lock.ReadSetToken{Term: 1}, ContentionScore: 3, IsLocked: true}, {}}},
		{Method: MethodCutScan, NextKey: "k", StoredRows: []StoredRow{{Key: "k", Value: []byte{1}}}},
	}
}

func getSampleCallReports() []CallReport {
	calls := CallStatistics{RefusedCount: 1 << 40, UnknownCount: 2}
	calls.Latency.RecordDuration(time.Millisecond)
	calls.Latency.RecordDurations(time.Hour, 300)
	return []CallReport{{Shards: []ShardCalls{{Shard: 0}, {Shard: 4095, CallStatistics: calls}}}}
}

type message[T Request | Response | CallReport] interface {
	*T
	Append(buffer []byte) []byte
	Decode(payload []byte) error
}

func checkRoundTrips[T Request | Response | CallReport, P message[T]](t *testing.T, samples []T) {
	t.Helper()
	for _, expected := range samples {
		var actual T
		payload := P(&expected).Append(nil)
		if err := P(&actual).Decode(payload); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
		for length := range payload {
			if P(&actual).Decode(payload[:length]) == nil {
				t.Errorf("%+v decodes from %d of its %d bytes", expected, length, len(payload))
			}
		}
	}
}

func TestCallReportsRoundTrip(t *testing.T) { checkRoundTrips(t, getSampleCallReports()) }

func TestRequestsRoundTrip(t *testing.T) { checkRoundTrips(t, getSampleRequests()) }

func TestResponsesRoundTrip(t *testing.T) { checkRoundTrips(t, getSampleResponses()) }

func fuzzDecode[T Request | Response | CallReport, P message[T]](f *testing.F, samples []T) {
	f.Helper()
	for _, sample := range samples {
		f.Add(P(&sample).Append(nil))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var first, second T
		if P(&first).Decode(payload) != nil {
			return
		}
		canonical := P(&first).Append(nil)
		if err := P(&second).Decode(canonical); err != nil || !bytes.Equal(P(&second).Append(nil), canonical) {
			t.Errorf("%+v became %+v with error %v", first, second, err)
		}
	})
}

func FuzzDecodeCallReport(f *testing.F) { fuzzDecode(f, getSampleCallReports()) }

func FuzzDecodeRequest(f *testing.F) { fuzzDecode(f, getSampleRequests()) }

func FuzzDecodeResponse(f *testing.F) { fuzzDecode(f, getSampleResponses()) }
