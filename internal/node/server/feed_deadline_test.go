package server_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// serverDeadlineClient sends a deadline that only the server enforces.
type serverDeadlineClient struct{ connect.HTTPClient }

func (c serverDeadlineClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Connect-Timeout-Ms", "1500")
	return c.HTTPClient.Do(request)
}

func TestSubscribeEndsAtItsDeadline(t *testing.T) {
	node := newEndpoint(t, clustertest.Start(t, 1).GetConfig())
	node.expectCall("CreateFeed", `{"name":"f"}`, http.StatusOK, "{}")
	service := puckettv1connect.NewStoreServiceClient(serverDeadlineClient{node.httpClient}, node.baseURL)
	stream, err := service.Subscribe(t.Context(), &puckettv1.SubscribeRequest{Name: "f"})
	requireNoError(t, err)
	defer stream.Close()
	const maxBatchCount = 1000
	for batchCount := 0; stream.Receive(); batchCount++ {
		if batchCount > maxBatchCount {
			t.Fatalf("more than %d batches of an idle feed, expected the stream to end", maxBatchCount)
		}
	}
	if connect.CodeOf(stream.Err()) != connect.CodeDeadlineExceeded {
		t.Errorf("the stream ended with %v, expected deadline_exceeded", stream.Err())
	}
}
