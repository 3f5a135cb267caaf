package server_test

import (
	"cmp"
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

// commitEverySecond sends commits on stream until isLast is set, and then closes it.
func commitEverySecond(stream *commitStream, key string, isLast *atomic.Bool) error {
	for index := 0; ; index++ {
		_ = stream.Send(newIncrements(key, index, 1)) // Receive reports a failure.
		if _, err := receiveResults(stream, 1); err != nil || isLast.Load() {
			return cmp.Or(err, stream.CloseRequest())
		}
		time.Sleep(time.Second)
	}
}

// countServedStreams opens streamsPerClient streams from each client, and uses each until all are open.
// A stream that is not served must have been refused for their number.
func (e endpoint) countServedStreams(clientCount, streamsPerClient int) int {
	ctx, cancel := context.WithTimeout(e.t.Context(), 2*time.Minute)
	defer cancel()
	var servedCount atomic.Int64
	var areAllOpen atomic.Bool
	var clients, streams errgroup.Group
	for clientIndex := range clientCount {
		httpClient := e.newHTTP2Client()
		// Like most gRPC clients, this one queues the calls that exceed the limit of its connection.
		httpClient.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{StrictMaxConcurrentRequests: true}
		store := puckettv1connect.NewStoreServiceClient(httpClient, e.baseURL, connect.WithGRPC())
		clients.Go(func() error {
			for streamIndex := range streamsPerClient {
				stream, err := store.CommitStream(ctx)
				if err != nil {
					return err
				}
				stream.ResponseHeader() // It waits for the server.
				streams.Go(func() error {
					err := commitEverySecond(stream, fmt.Sprint(clientCount, "/", clientIndex, "/", streamIndex), &areAllOpen)
					if err == nil {
						servedCount.Add(1)
					} else if connect.CodeOf(err) == connect.CodeUnavailable && strings.Contains(err.Error(), "open streams") {
						return nil
					}
					return err
				})
			}
			return nil
		})
	}
	err := clients.Wait()
	areAllOpen.Store(true)
	requireNoError(e.t, cmp.Or(err, streams.Wait()))
	return int(servedCount.Load())
}

func TestGatewayServesThousandsOfStreams(t *testing.T) {
	t.Parallel()
	_, e := startGateway(t, clustertest.Start(t, 2))
	for _, clientCount := range []int{50, 1} {
		if servedCount := e.countServedStreams(clientCount, 5000/clientCount); servedCount != 5000 {
			t.Errorf("%d streams of %d clients were served, expected 5,000", servedCount, clientCount)
		}
	}
}

func TestNodeRefusesStreamsAboveItsLimit(t *testing.T) {
	t.Parallel()
	const expectedCount = 4096
	if servedCount := newEndpoint(t, clustertest.Start(t, 1).GetConfig()).countServedStreams(42, 100); servedCount != expectedCount {
		t.Errorf("%d of 4,200 streams were served, expected %d", servedCount, expectedCount)
	}
}
