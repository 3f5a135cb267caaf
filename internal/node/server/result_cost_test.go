package server_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// countUnits returns the number of units in all results.
func countUnits(results []*puckettv1.CommitResult) (unitCount int) {
	for _, result := range results {
		for _, selection := range result.GetOutcome().GetSelections() {
			unitCount += len(selection.Units)
		}
	}
	return unitCount
}

func TestLargeSelectionsCountInTheMemoryOfBatchesAndStreams(t *testing.T) {
	t.Parallel()
	const requestCount, orderUnitCount = 1200, kv.MaxSelectionCount * kv.MaxUnitCount
	config := clustertest.Start(t, 1).GetConfig()
	e, c := newEndpoint(t, config), clienttest.Open(t, config.Path)
	clienttest.Commit(t, c, kv.Put("coach", append(bytes.Repeat([]byte{1}, orderUnitCount), make([]byte, orderUnitCount)...)))
	claim := &puckettv1.Operation{Kind: &puckettv1.Operation_ClaimBits{ClaimBits: &puckettv1.ClaimBits{Keys: []string{"coach"}, UnitBits: 8, Mask: 1, Count: kv.MaxUnitCount}}}
	order := &puckettv1.CommitRequest{TransactionId: "order", Operations: slices.Repeat([]*puckettv1.Operation{claim}, kv.MaxSelectionCount)}
	waitUntil(t, "the order has committed", func() bool {
		outcome, err := e.newStore().Commit(t.Context(), order)
		return err == nil && outcome.Status == puckettv1.Status_committed
	})

	// The result of a small request with the order's ID has the order's outcome too.
	for name, request := range map[string]*puckettv1.CommitRequest{"duplicate": order, "mismatch": newIncrement("order", "counter")} {
		batch := &puckettv1.CommitBatchRequest{Requests: slices.Repeat([]*puckettv1.CommitRequest{request}, requestCount), Timeout: durationpb.New(time.Minute)}
		response, err := e.newStore().CommitBatch(t.Context(), batch)
		requireNoError(t, err)
		if unitCount := countUnits(response.Results); len(response.Results) != requestCount || unitCount == 0 || 8*unitCount > admission.MaxClassBytes {
			t.Errorf("%s: %d results with %d units, expected %d that fit in %d bytes", name, len(response.Results), unitCount, requestCount, admission.MaxClassBytes)
		}
		for _, result := range response.Results {
			isRetryable := result.Outcome.GetRefusal() == puckettv1.RefusalReason_overloaded || result.Outcome.GetStatus() == puckettv1.Status_unknown
			if result.TransactionId != "order" || !isRetryable && countUnits([]*puckettv1.CommitResult{result}) != orderUnitCount {
				t.Fatalf("%s: result %.300v, expected the whole outcome or a retryable status", name, result)
			}
		}

		stream, err := e.newStore(connect.WithGRPC(), connect.WithReadMaxBytes(4<<20)).CommitStream(t.Context())
		requireNoError(t, err)
		requireNoError(t, stream.Send(batch))
		results, err := receiveResults(stream, requestCount)
		requireNoError(t, err)
		if unitCount := countUnits(results); request == order && unitCount <= requestCount*orderUnitCount/2 {
			t.Errorf("the stream has %d units, expected about %d", unitCount, requestCount*orderUnitCount)
		}
		requireNoError(t, stream.CloseRequest())
		requireNoError(t, stream.CloseResponse())
	}
}

func TestServerLimitsTheBytesOfWatchedRows(t *testing.T) {
	t.Parallel()
	const shardCount, prefixesPerShard, valueBytes = 2, 56, 250_000
	config := clustertest.Start(t, shardCount).GetConfig()
	c, store := clienttest.Open(t, config.Path), newEndpoint(t, config).newStore()
	var prefixes []string
	for number := 0; len(prefixes) < shardCount*prefixesPerShard; number++ {
		tag := fmt.Sprintf("{%d}", number)
		for length := 0; length < prefixesPerShard && c.GetShard(tag) == len(prefixes)/prefixesPerShard; length++ {
			prefixes = append(prefixes, tag+strings.Repeat("a", length))
		}
		for row := 0; row < 4 && len(prefixes) > 0 && strings.HasPrefix(prefixes[len(prefixes)-1], tag); row++ {
			clienttest.Commit(t, c, kv.Put(fmt.Sprint(prefixes[len(prefixes)-1], row), make([]byte, valueBytes)))
		}
	}
	// openWatch repeats a watch that only its replica has delayed or refused.
	openWatch := func(ctx context.Context, prefix string) (isAccepted bool) {
		waitUntil(t, "the server accepts or refuses the watch", func() bool {
			stream, err := store.Watch(ctx, &puckettv1.WatchRequest{Prefix: prefix})
			requireNoError(t, err)
			isAccepted = stream.Receive()
			return isAccepted || connect.CodeOf(stream.Err()) == connect.CodeUnavailable && strings.Contains(stream.Err().Error(), "watched rows")
		})
		return isAccepted
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	acceptedCount := 0
	for acceptedCount < len(prefixes) && openWatch(ctx, prefixes[acceptedCount]) {
		acceptedCount++
	}
	if expectedCount := 96 << 20 / (4 * valueBytes); acceptedCount != expectedCount {
		t.Fatalf("the server accepted %d prefixes of 1 MB, expected %d", acceptedCount, expectedCount)
	}
	if !openWatch(ctx, prefixes[0]) || !openWatch(ctx, "{small}") {
		t.Error("the server refused a prefix that it already has, or a small one")
	}
	cancel()
	waitUntil(t, "the ended watches have returned their memory", func() bool { return openWatch(t.Context(), prefixes[acceptedCount]) })
}
