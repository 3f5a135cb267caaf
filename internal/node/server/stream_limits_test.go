package server_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/base/retry"
)

// startUnreadStream sends batch until the stream ends, and reads nothing. Its client buffers at most 64 KiB of results.
func (c *isolationCluster) startUnreadStream(ctx context.Context, batch *puckettv1.CommitBatchRequest, sentCount, endedCount *atomic.Int64) {
	httpClient, store := c.newGRPCClient()
	httpClient.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}
	stream, err := store.CommitStream(ctx)
	c.requireNoError(err)
	go func() {
		defer endedCount.Add(1)
		for stream.Send(batch) == nil {
			sentCount.Add(int64(len(batch.Requests)))
		}
	}()
}

// newInvalidBatch returns requests that are answered at once, so that only flow control can slow their sender.
func newInvalidBatch(requestCount int) *puckettv1.CommitBatchRequest {
	batch := new(puckettv1.CommitBatchRequest)
	for index := range requestCount {
		batch.Requests = append(batch.Requests, &puckettv1.CommitRequest{TransactionId: fmt.Sprint("no operations ", index)})
	}
	return batch
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for !condition() {
		if retry.Sleep(ctx, 50*time.Millisecond) != nil {
			t.Fatalf("timeout before %s", description)
		}
	}
}

func TestUnreadStreamIsStoppedAndThenEnded(t *testing.T) {
	c := startIsolationCluster(t)
	var sentCount, endedCount atomic.Int64
	c.startUnreadStream(t.Context(), newInvalidBatch(1000), &sentCount, &endedCount)
	waitUntil(t, "the server ends the stream", func() bool { return endedCount.Load() == 1 })
	// About 27,000 requests fit in the receive window, and at most 38,000 in the stream's share.
	if count := sentCount.Load(); count < 10_000 || count > 80_000 {
		t.Errorf("the client sent %d requests, expected 10,000 to 80,000", count)
	}
	waitUntil(t, "the stream's handler returns", func() bool {
		_, metrics := newEndpoint(t, c.config).sendRequest(http.MethodGet, "/metrics", "")
		return strings.Contains(metrics, `puckett_api_streams{method="CommitStream"} 0`)
	})
}

func TestUnreadStreamsDoNotExcludeOthers(t *testing.T) {
	const unreadCount = 20
	c := startIsolationCluster(t)
	var sentCount, endedCount atomic.Int64
	for range unreadCount {
		c.startUnreadStream(t.Context(), newInvalidBatch(50), &sentCount, &endedCount)
	}
	e := newEndpoint(t, c.config)
	stream := e.openStream(t.Context())
	for index := range 10 {
		c.expectBoundedMemory(200 * time.Millisecond)
		c.requireNoError(stream.Send(newIncrements("counter", 500*index, 500)))
		results, err := receiveResults(stream, 500)
		if err != nil || results[499].Outcome.GetStatus() != puckettv1.Status_committed {
			t.Fatalf("%d results and the error %v, expected 500 commits", len(results), err)
		}
		e.expectCommit(fmt.Sprint("unary", index), `{"delete":{"key":"key"}}`, 200, `"committed"`)
	}
	e.expectCall("Read", `{"keys":["counter"]}`, 200, `"value":"5000"`)
}

func TestSenderWithoutLimitGetsEveryResult(t *testing.T) {
	const batchCount, batchLength = 50, 4000 // More than the batch pool holds.
	c := startIsolationCluster(t)
	stream := newEndpoint(t, c.config).openStream(t.Context())
	go func() {
		for index := range batchCount {
			_ = stream.Send(newIncrements("flood", index*batchLength, batchLength)) // Receive reports a failure.
		}
	}()
	results, err := receiveResults(stream, batchCount*batchLength)
	c.requireNoError(err)
	statusCounts := map[puckettv1.Status]int{}
	for _, result := range results {
		statusCounts[result.Outcome.GetStatus()]++
	}
	rows, err := c.store.Read(t.Context(), "flood")
	c.requireNoError(err)
	if actual, minimum := int(rows.Rows[0].Counter), statusCounts[puckettv1.Status_committed]; minimum == 0 || actual < minimum || actual > minimum+statusCounts[puckettv1.Status_unknown] {
		t.Errorf("the counter is %d after the results %v", actual, statusCounts)
	}
}

func TestStalledAndIdleStreamsAreEvicted(t *testing.T) {
	for name, testCase := range map[string]struct {
		sentBytes                    string
		connectionCount, streamCount int
	}{
		"idle":               {"", 8, 625}, // Below maxLongStreamsPerConnection, so that all reach the server.
		"incomplete message": {"\x00\x00\x03\x00\x00", 1, 200},
	} {
		t.Run(name, func(t *testing.T) {
			c := startIsolationCluster(t)
			var endedCount atomic.Int64
			for range testCase.connectionCount {
				httpClient, store := c.newGRPCClient()
				_, err := store.ListNodes(t.Context(), &puckettv1.ListNodesRequest{})
				c.requireNoError(err)
				for range testCase.streamCount {
					body, bodyWriter := io.Pipe()
					t.Cleanup(func() { _ = bodyWriter.Close() })
					request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, c.config.GetURL(0)+servicePath+"CommitStream",
						io.MultiReader(strings.NewReader(testCase.sentBytes), body))
					request.Header.Set("Content-Type", "application/grpc")
					go func() {
						if response, err := httpClient.Do(request); err == nil {
							_, _ = io.Copy(io.Discard, response.Body)
							_ = bodyWriter.Close()
							_ = response.Body.Close()
						}
						endedCount.Add(1)
					}()
				}
			}
			waitUntil(t, "the full pool ends a stream", func() bool { return endedCount.Load() > 0 })
			e := newEndpoint(t, c.config)
			e.expectCommit("unary", `{"delete":{"key":"key"}}`, 200, `"committed"`)
			waitUntil(t, "a new stream is served", func() bool {
				stream := e.openStream(t.Context())
				_ = stream.Send(newIncrements("new", 0, 2000)) // Receive reports a failure.
				_, err := receiveResults(stream, 2000)
				if err != nil && connect.CodeOf(err) != connect.CodeUnavailable {
					t.Fatalf("error %v, expected unavailable", err)
				}
				return err == nil
			})
		})
	}
}

func TestStreamOutlastsTheUploadTimeout(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for 31 s")
	}
	t.Parallel()
	stream := newEndpoint(t, startIsolationCluster(t).config).openStream(t.Context())
	for index, delay := range []time.Duration{0, 31 * time.Second} {
		time.Sleep(delay)
		requireNoError(t, stream.Send(newIncrements("idle", index, 1)))
		_, err := receiveResults(stream, 1)
		requireNoError(t, err)
	}
}
