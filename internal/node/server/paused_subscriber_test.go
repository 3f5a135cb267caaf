package server_test

import (
	"testing"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func TestPausedSubscribersExcludeNoConsumer(t *testing.T) {
	const maxSubscriptionCount = 16
	node := newEndpoint(t, clustertest.Start(t, 1).GetConfig())
	service := puckettv1connect.NewStoreServiceClient(node.httpClient, node.baseURL)
	_, err := service.CreateFeed(t.Context(), &puckettv1.Feed{Name: "f"})
	requireNoError(t, err)
	for range maxSubscriptionCount {
		stream, err := service.Subscribe(t.Context(), &puckettv1.SubscribeRequest{Name: "f"})
		requireNoError(t, err)
		if !stream.Receive() { // The subscriber reads no further batch.
			t.Fatalf("the stream ended with %v, expected a batch", stream.Err())
		}
	}
	_, err = service.ReadFeed(t.Context(), &puckettv1.ReadFeedRequest{Name: "f"})
	if connect.CodeOf(err) != connect.CodeUnavailable {
		requireNoError(t, err)
	}
	knownbug.ExpectFailure(t, "A paused subscriber keeps its subscription", err)
}
