package server_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// allOperations has every kind that needs no version, in the form that a feed returns.
const allOperations = `{"check":{"key":"t","absent":true}},{"put":{"key":"t","value":"é"}},{"put":{"key":"b","binary_value":"/w=="}},` +
	`{"put_counter":{"key":"c","value":1,"min":-1,"max":9,"keep_min":true}},{"add":{"key":"c","delta":0}},{"set_bounds":{"key":"c","max":5}},` +
	`{"add":{"key":"n","delta":2,"create":true,"min":0}},{"check":{"key":"n","exists":true}},{"delete":{"key":"b"}}`

func readFeed(e endpoint, cursor, continuation string) *puckettv1.FeedBatch {
	var batch puckettv1.FeedBatch
	response := e.expectCall("ReadFeed", fmt.Sprintf(`{"name":"f","cursor":%q,"continuation":%q}`, cursor, continuation), http.StatusOK, "cursor")
	requireNoError(e.t, protojson.Unmarshal([]byte(response), &batch))
	return &batch
}

// readTransactions repeats ReadFeed from batch until it has returned a transaction.
func readTransactions(e endpoint, batch *puckettv1.FeedBatch) *puckettv1.FeedBatch {
	for batch = readFeed(e, batch.Cursor, batch.Continuation); len(batch.Transactions) == 0; {
		batch = readFeed(e, batch.Cursor, batch.Continuation)
	}
	return batch
}

func TestFeedThroughNodeAndGateway(t *testing.T) {
	testCluster := clustertest.Start(t, 2)
	node := newEndpoint(t, testCluster.GetConfig())
	_, gateway := startGateway(t, testCluster)
	gateway.expectCall("CreateFeed", `{"name":"f"}`, http.StatusOK, "{}")
	initial := readFeed(node, "", "")
	startTime := time.Now().Truncate(time.Millisecond)
	commitTime := extractField(t, node.expectCommit("1", allOperations, http.StatusOK, "committed"), "commit_time")

	var expected puckettv1.FeedTransaction
	requireNoError(t, protojson.Unmarshal([]byte(`{"transaction_id":"1","commit_time":`+commitTime+`,"operations":[`+allOperations+`]}`), &expected))
	if actual, endTime := expected.CommitTime.AsTime(), time.Now(); actual.Before(startTime) || actual.After(endTime) {
		t.Errorf("commit_time is %v, expected %v to %v", actual, startTime, endTime)
	}
	// The second call repeats a continuation, as after a lost response, and the gateway does not know it.
	var first *puckettv1.FeedBatch
	for _, e := range []endpoint{node, node, gateway} {
		first = readTransactions(e, initial)
		if expected.Timestamp = first.Transactions[0].Timestamp; len(first.Transactions) != 1 || !proto.Equal(first.Transactions[0], &expected) {
			t.Fatalf("transactions %v, expected %v", first.Transactions, &expected)
		}
	}

	node.expectCommit("2", `{"delete":{"key":"t"}}`, http.StatusOK, "committed")
	service := puckettv1connect.NewStoreServiceClient(gateway.httpClient, gateway.baseURL)
	stream, err := service.Subscribe(t.Context(), &puckettv1.SubscribeRequest{Name: "f", Cursor: first.Cursor, StopAtPresent: true})
	requireNoError(t, err)
	var transactionIDs []string
	for stream.Receive() {
		for _, transaction := range stream.Msg().Transactions {
			transactionIDs = append(transactionIDs, transaction.TransactionId)
		}
	}
	if stream.Err() != nil || !slices.Equal(transactionIDs, []string{"2"}) {
		t.Errorf("the stream had %v and the error %v, expected transaction 2", transactionIDs, stream.Err())
	}

	node.expectCall("AcknowledgeFeed", fmt.Sprintf(`{"cursor":%q}`, first.Cursor), http.StatusOK, "{}")
	node.expectCall("ReadFeed", fmt.Sprintf(`{"name":"f","cursor":%q}`, initial.Cursor), http.StatusBadRequest, "out_of_range")
	node.expectCall("DeleteFeed", `{"name":"f"}`, http.StatusBadRequest, "invalid_argument", "id from ListFeeds")
	feedID := extractField(t, node.expectCall("ListFeeds", `{}`, http.StatusOK, `"name":"f"`, `"state":"feed_active"`), "id")
	node.expectCall("DeleteFeed", `{"name":"f","id":`+feedID+`}`, http.StatusOK, "{}")
	stream, err = service.Subscribe(t.Context(), &puckettv1.SubscribeRequest{Name: "f"})
	requireNoError(t, err)
	if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeNotFound {
		t.Errorf("the stream of a deleted feed ended with %v, expected not_found", stream.Err())
	}
}

func TestReadFeedOfAnIdleFeedEndsWithinTheWorkTimeout(t *testing.T) {
	const serverWait = time.Second
	node := newEndpoint(t, clustertest.Start(t, 1).GetConfig())
	node.expectCall("CreateFeed", `{"name":"f"}`, http.StatusOK, "{}")
	batch := readFeed(node, "", "")
	// A busy machine can delay any one call. Only a call that has waited in vain returns its own cursor.
	for range 20 {
		startTime, cursor := time.Now(), batch.Cursor
		request := fmt.Sprintf(`{"name":"f","cursor":%q,"continuation":%q}`, cursor, batch.Continuation)
		_, body := node.sendRequest(http.MethodPost, servicePath+"ReadFeed", request, "Connect-Timeout-Ms: 60000", "Puckett-Timeout-Ms: 500")
		var next puckettv1.FeedBatch
		if protojson.Unmarshal([]byte(body), &next) != nil {
			continue
		}
		if batch = &next; batch.Cursor == cursor && time.Since(startTime) < serverWait {
			return
		}
	}
	t.Errorf("no call with a work timeout of 500 ms returned an empty batch within %v", serverWait)
}
