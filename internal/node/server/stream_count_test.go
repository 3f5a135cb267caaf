package server_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

const (
	// streamTestTimeout only ends a test that would otherwise hang.
	streamTestTimeout = 5 * time.Minute
	// concurrentCommitCount keeps the load low, because only the number of streams is tested.
	concurrentCommitCount = 64
)

// openCommitStream waits for the server's headers.
func openCommitStream(ctx context.Context, store puckettv1connect.StoreServiceClient) (*commitStream, error) {
	stream, err := store.CommitStream(ctx)
	if err != nil || stream.ResponseHeader().Get("Content-Type") != "" {
		return stream, err
	}
	_, err = stream.Receive()
	return nil, fmt.Errorf("the stream has no response headers: %w", err)
}

// openStreams returns once the server has accepted or refused streamsPerClient streams of each client.
func (e endpoint) openStreams(ctx context.Context, clientCount, streamsPerClient int) []*commitStream {
	streams := make([]*commitStream, clientCount*streamsPerClient)
	var group errgroup.Group
	for clientIndex := range clientCount {
		httpClient := e.newHTTP2Client()
		// Like most gRPC clients, this one queues the calls that exceed the limit of its connection.
		httpClient.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{StrictMaxConcurrentRequests: true}
		store := puckettv1connect.NewStoreServiceClient(httpClient, e.baseURL, connect.WithGRPC())
		group.Go(func() (err error) {
			for index := clientIndex; index < len(streams); index += clientCount {
				if streams[index], err = openCommitStream(ctx, store); err != nil {
					return err
				}
			}
			return nil
		})
	}
	requireNoError(e.t, group.Wait())
	return streams
}

// streamCounts classifies the streams. The server may end an idle one only to admit another.
type streamCounts struct{ served, refused, evicted int64 }

// commitOnEachStream opens all the streams, and then sends one commit on each while the others stay open.
func (e endpoint) commitOnEachStream(clientCount, streamsPerClient int) (counts streamCounts) {
	ctx, cancel := context.WithTimeout(e.t.Context(), streamTestTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(concurrentCommitCount)
	streams := e.openStreams(ctx, clientCount, streamsPerClient)
	for index, stream := range streams {
		group.Go(func() error {
			_ = stream.Send(newIncrements(fmt.Sprint(clientCount, "/", index), 0, 1)) // Receive reports a failure.
			switch _, err := receiveResults(stream, 1); {
			case err == nil:
				atomic.AddInt64(&counts.served, 1)
			case connect.CodeOf(err) != connect.CodeUnavailable:
				return err
			case strings.Contains(err.Error(), "open streams"):
				atomic.AddInt64(&counts.refused, 1)
			default:
				atomic.AddInt64(&counts.evicted, 1)
			}
			return nil
		})
	}
	requireNoError(e.t, group.Wait())
	for _, stream := range streams {
		_ = stream.CloseRequest() // It fails for a stream that the server has ended.
	}
	return counts
}

func TestGatewayServesThousandsOfStreams(t *testing.T) {
	t.Parallel()
	_, e := startGateway(t, clustertest.Start(t, 2))
	for _, clientCount := range []int{50, 1} {
		if counts := e.commitOnEachStream(clientCount, 5000/clientCount); counts.served != 5000 {
			t.Errorf("the streams of %d clients are %+v, expected that all 5,000 are served", clientCount, counts)
		}
	}
}

func TestNodeRefusesStreamsAboveItsLimit(t *testing.T) {
	t.Parallel()
	const streamLimit, idleTimeout = 4096, 5 * time.Second
	e := newEndpoint(t, clustertest.Start(t, 1).GetConfig())
	startTime := time.Now()
	counts := e.commitOnEachStream(42, 100)
	// On a slow machine the first streams become idle before the last ones are opened.
	mayEvict := time.Since(startTime) >= idleTimeout
	if counts.served > streamLimit || counts.served+counts.evicted < streamLimit || counts.evicted > 0 && !mayEvict {
		t.Errorf("4,200 streams are %+v, expected that %d are served and the others refused", counts, streamLimit)
	}
}
