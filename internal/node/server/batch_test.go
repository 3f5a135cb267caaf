package server_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

type commitStream = connect.BidiStreamForClientSimple[puckettv1.CommitBatchRequest, puckettv1.CommitBatchResponse]

func startGateway(t *testing.T, testCluster *cluster.Temporary, arguments ...string) (*cluster.Gateway, endpoint) {
	t.Helper()
	gateway, err := testCluster.StartGateway(t.Context(), arguments...)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, gateway.Close()) })
	e := newEndpoint(t, testCluster.GetConfig())
	e.baseURL = gateway.Admin.BaseURL
	return gateway, e
}

// newHTTP2Client returns a client with its own connection.
func (e endpoint) newHTTP2Client() *http.Client {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	httpClient := &http.Client{Transport: &http.Transport{Protocols: &protocols}}
	e.t.Cleanup(httpClient.CloseIdleConnections)
	return httpClient
}

func (e endpoint) newStore(options ...connect.ClientOption) puckettv1connect.StoreServiceClient {
	return puckettv1connect.NewStoreServiceClient(e.newHTTP2Client(), e.baseURL, options...)
}

func (e endpoint) openStream(ctx context.Context) *commitStream {
	stream, err := e.newStore(connect.WithGRPC()).CommitStream(ctx)
	requireNoError(e.t, err)
	return stream
}

func newIncrement(transactionID, key string) *puckettv1.CommitRequest {
	add := &puckettv1.Add{Key: key, Delta: new(int64(1)), Create: true}
	return &puckettv1.CommitRequest{TransactionId: transactionID, Operations: []*puckettv1.Operation{{Kind: &puckettv1.Operation_Add{Add: add}}}}
}

// newIncrements returns requests with the IDs KEY/firstIndex and up.
func newIncrements(key string, firstIndex, count int) *puckettv1.CommitBatchRequest {
	batch := new(puckettv1.CommitBatchRequest)
	for index := range count {
		batch.Requests = append(batch.Requests, newIncrement(fmt.Sprint(key, "/", firstIndex+index), key))
	}
	return batch
}

// receiveResults returns the next resultCount results or, after an error, fewer. They are sorted by index.
func receiveResults(stream *commitStream, resultCount int) (results []*puckettv1.CommitResult, err error) {
	for err == nil && len(results) < resultCount {
		var response *puckettv1.CommitBatchResponse
		response, err = stream.Receive()
		results = append(results, response.GetResults()...)
	}
	slices.SortFunc(results, func(a, b *puckettv1.CommitResult) int { return int(a.Index) - int(b.Index) })
	return results, err
}

func TestBatchesAndStreams(t *testing.T) {
	for _, serverKind := range []string{"node", "gateway"} {
		testCluster := clustertest.Start(t, 2)
		e := newEndpoint(t, testCluster.GetConfig())
		if serverKind == "gateway" {
			_, e = startGateway(t, testCluster)
		}
		for name, test := range map[string]func(*testing.T, endpoint){
			"bad request fails alone":  testBadRequestFailsAlone,
			"malformed bytes":          testMalformedRequestFailsAlone,
			"invalid messages":         testInvalidBatchMessages,
			"fetch token":              testBatchWithFetchToken,
			"every request once":       testStreamAnswersEveryRequestOnce,
			"bounds":                   testBoundsBatchAndStream,
			"results before the error": testStreamSendsResultsBeforeError,
			"broken stream":            testBrokenStreamIsResolvable,
		} {
			t.Run(serverKind+"/"+name, func(t *testing.T) { test(t, endpoint{t, e.baseURL, e.httpClient}) })
		}
		node := testCluster.GetConfig().Nodes[4]
		e.expectCall("ListNodes", `{}`, 200, `{"shard":1,"replica":1,"address":"`+node.HTTPAddress+`","preferred_leader":true}`,
			`{"shard":1,"replica":2,`, fmt.Sprintf(`"cluster_id":"%d","from_gateway":%v`, testCluster.GetConfig().ClusterID, serverKind == "gateway"))
		if _, metrics := e.sendRequest(http.MethodGet, "/metrics", ""); !strings.Contains(metrics, `puckett_api_batched_requests_total{method="CommitBatch",result="already_exists"} 1`) {
			t.Errorf("the metrics of the %s have no count of 1 for already_exists", serverKind)
		}
	}
}

func testBadRequestFailsAlone(_ *testing.T, e endpoint) {
	e.expectCommit("used", `{"delete":{"key":"a"}}`, 200, `"committed"`)
	e.expectCall("CommitBatch", `{"timeout":"30s","requests":[
		{"transaction_id":"first","operations":[{"put":{"key":"alone","value":"x"}}]},
		{"transaction_id":"no delta","operations":[{"add":{"key":"a"}}]},
		{"transaction_id":"`+strings.Repeat("x", 129)+`","operations":[{"delete":{"key":"a"}}]},
		{"transaction_id":"used","operations":[{"delete":{"key":"b"}}]},
		{"transaction_id":"used","operations":[{"delete":{"key":"a"}}]},
		{"transaction_id":"absent","operations":[{"add":{"key":"absent","delta":1}}]},
		{}]}`, 200,
		`{"results":[{"index":"0","transaction_id":"first","outcome":{"status":"committed","duplicate":false`,
		`{"index":"1","transaction_id":"no delta","error":{"code":"invalid_argument","message":"operations[0]: invalid request: add requires delta"}},{"index":"2"`,
		`{"index":"2","transaction_id":"","error":{"code":"invalid_argument"`,
		`{"index":"3","transaction_id":"used","outcome":{"status":"committed"`, `"error":{"code":"already_exists"`,
		`{"index":"4","transaction_id":"used","outcome":{"status":"committed","duplicate":true`,
		`{"index":"5","transaction_id":"absent","outcome":{"status":"rejected"`, `"failure":{"key":"absent","reason":"row_absent"`,
		`{"index":"6","transaction_id":"","error":{"code":"invalid_argument"`)
	e.expectCall("Read", `{"keys":["alone"]}`, 200, `"value":"x"`)
}

func testMalformedRequestFailsAlone(t *testing.T, e endpoint) {
	var request apiwire.Encoded[*puckettv1.CommitBatchRequest]
	for _, element := range [][]byte{
		{0x0a, 0x7f},
		apiwire.AppendCommitRequest(nil, "\xff", []kv.Operation{kv.Delete("key")}),
		apiwire.AppendCommitRequest(nil, "key is not text", []kv.Operation{kv.Delete("\xff")}),
		apiwire.AppendCommitRequest(nil, "well-formed", []kv.Operation{kv.Delete("key")}),
	} {
		request.Data = apiwire.AppendElement(request.Data, element)
	}
	response, err := connect.NewClient[apiwire.Encoded[*puckettv1.CommitBatchRequest], puckettv1.CommitBatchResponse](e.newHTTP2Client(),
		e.baseURL+puckettv1connect.StoreServiceCommitBatchProcedure, connect.WithGRPC(), connect.WithCodec(apiwire.Codec{}),
	).CallUnary(t.Context(), connect.NewRequest(&request))
	requireNoError(t, err)
	var actual []string
	for _, result := range response.Msg.Results {
		actual = append(actual, result.GetError().GetCode()+"/"+result.GetOutcome().GetStatus().String())
	}
	const invalid = "invalid_argument/status_unspecified"
	if expected := []string{invalid, invalid, invalid, "/committed"}; !slices.Equal(actual, expected) {
		t.Errorf("results %v, expected %v", actual, expected)
	}
}

func testInvalidBatchMessages(_ *testing.T, e endpoint) {
	const request = `{"transaction_id":"never","operations":[{"delete":{"key":"a"}}]}`
	e.expectCall("CommitBatch", `{"requests":[`+strings.Repeat(request+",", 4096)+request+`]}`, 400, "4097 requests in one message, the limit is 4096")
	e.expectCall("CommitBatch", `{"timeout":"-1s","requests":[`+request+`]}`, 400, "timeout is -1s")
	e.expectCall("CommitBatch", `{"request":[`+request+`]}`, 400, "unknown field")
	e.expectCall("CommitBatch", `{"timeout":"0.000000001s","requests":[`+request+`]}`, 200, `"refusal":"timeout"`)
	e.expectCall("CommitStream", `{"requests":[`+request+`]}`, 400, "requires HTTP/2")
	e.expectCall("GetOutcome", `{"transaction_id":"never"}`, 200, `"not_found"`)
	e.expectCall("CommitBatch", `{}`, 200, `{"results":[]}`)
	manyKeys := `{"keys":[` + strings.Repeat(`"k",`, 4095) + `"k"]}`
	e.expectCall("GetBoundsBatch", `{"requests":[`+strings.Repeat(manyKeys+",", 99)+manyKeys+`]}`, 400, "the limit for one message")
}

func testBatchWithFetchToken(t *testing.T, e endpoint) {
	store := e.newStore()
	var batch puckettv1.CommitBatchRequest
	for _, key := range []string{"token/current", "token/stale"} {
		fetched, err := store.Fetch(t.Context(), &puckettv1.FetchRequest{Keys: []string{key}})
		requireNoError(t, err)
		request := newIncrement(key, key)
		request.Token, batch.Requests = fetched.Token, append(batch.Requests, request)
	}
	e.expectCommit("change", `{"put_counter":{"key":"token/stale"}}`, 200, `"committed"`)
	response, err := store.CommitBatch(t.Context(), &batch)
	requireNoError(t, err)
	current, stale := response.Results[0].GetOutcome(), response.Results[1].GetOutcome()
	if current.GetStatus() != puckettv1.Status_committed || stale.GetRefusal() != puckettv1.RefusalReason_conflict || len(stale.GetRetryToken()) == 0 {
		t.Errorf("results %v, expected committed, and a conflict with a retry token", response.Results)
	}
}

// repeatWhileOverloaded returns the first outcome of request that is not such a refusal, which a burst gets on a slow machine.
// It repeats request on a stream, so that only a stream can commit it.
func repeatWhileOverloaded(t *testing.T, store puckettv1connect.StoreServiceClient, request *puckettv1.CommitRequest, outcome *puckettv1.Outcome) *puckettv1.Outcome {
	for deadline := time.Now().Add(time.Minute); outcome.GetRefusal() == puckettv1.RefusalReason_overloaded; {
		if time.Now().After(deadline) {
			t.Fatalf("%q has the outcome %v after a minute without other load, expected its admission", request.TransactionId, outcome)
		}
		stream, err := store.CommitStream(t.Context())
		requireNoError(t, err)
		requireNoError(t, errors.Join(stream.Send(&puckettv1.CommitBatchRequest{Requests: []*puckettv1.CommitRequest{request}}), stream.CloseRequest()))
		results, err := receiveResults(stream, 2)
		if len(results) != 1 || !errors.Is(err, io.EOF) {
			t.Fatalf("%d results and the error %v, expected 1 and the end", len(results), err)
		}
		outcome = results[0].Outcome
	}
	return outcome
}

func testStreamAnswersEveryRequestOnce(t *testing.T, e endpoint) {
	for key, option := range map[string]connect.ClientOption{"grpc": connect.WithGRPC(), "json": connect.WithProtoJSON()} {
		stream, err := e.newStore(option).CommitStream(t.Context())
		requireNoError(t, err)
		requestCount := 0
		for _, length := range []int{1, 0, 4096, 7, 300} {
			requireNoError(t, stream.Send(newIncrements(key, requestCount, length)))
			requestCount += length
		}
		requireNoError(t, stream.CloseRequest())
		results, err := receiveResults(stream, requestCount+1)
		if len(results) != requestCount || !errors.Is(err, io.EOF) {
			t.Fatalf("%s: %d results and the error %v, expected %d and the end", key, len(results), err, requestCount)
		}
		if results[0].Outcome.GetStatus() != puckettv1.Status_committed {
			t.Fatalf("%s: result 0 is %v, expected a commit, since it precedes the burst", key, results[0])
		}
		store := e.newStore(option)
		for index, result := range results {
			outcome := repeatWhileOverloaded(t, store, newIncrement(result.TransactionId, key), result.Outcome)
			if int(result.Index) != index || result.TransactionId != fmt.Sprint(key, "/", index) || outcome.GetStatus() != puckettv1.Status_committed || outcome.Duplicate {
				t.Fatalf("%s: result %d is %v and then %v, expected its first commit", key, index, result, outcome)
			}
		}
		e.expectCall("Read", `{"keys":["`+key+`"]}`, 200, fmt.Sprintf(`"value":"%d"`, requestCount))
	}
}

func testBoundsBatchAndStream(t *testing.T, e endpoint) {
	e.expectCommit("bounds", `{"put_counter":{"key":"{bounds}a","value":5}}`, 200, `"committed"`)
	e.expectCall("GetBoundsBatch", `{"requests":[{"keys":["{bounds}a","none"]},{"keys":[""]},{}]}`, 200,
		`{"index":"0","bounds":[{"key":"{bounds}a","lowest":"5","highest":"5"`, `{"key":"none","may_be_missing":true`,
		`{"index":"1","bounds":[],"error":{"code":"invalid_argument"`, `{"index":"2","bounds":[],"error":{"code":"invalid_argument"`)
	stream, err := e.newStore(connect.WithGRPC()).GetBoundsStream(t.Context())
	requireNoError(t, err)
	for index := range uint64(3) {
		requireNoError(t, stream.Send(&puckettv1.GetBoundsBatchRequest{Requests: []*puckettv1.GetBoundsRequest{{Keys: []string{"{bounds}a"}}}}))
		response, err := stream.Receive()
		if results := response.GetResults(); err != nil || len(results) != 1 || results[0].Index != index || results[0].Bounds[0].GetLowest() != 5 {
			t.Fatalf("response %v and error %v, expected the bound 5 at index %d", response, err, index)
		}
	}
	requireNoError(t, stream.CloseRequest())
}

func testStreamSendsResultsBeforeError(t *testing.T, e endpoint) {
	oversized := &puckettv1.CommitBatchRequest{Requests: []*puckettv1.CommitRequest{{Token: make([]byte, 9<<20)}}}
	for expectedCode, invalid := range map[connect.Code]*puckettv1.CommitBatchRequest{
		connect.CodeInvalidArgument: newIncrements("unsent", 0, 4097), connect.CodeResourceExhausted: oversized,
	} {
		stream := e.openStream(t.Context())
		requireNoError(t, stream.Send(newIncrements(expectedCode.String(), 0, 100)))
		go func() { _ = stream.Send(invalid) }() // It fails once the server has ended the stream.
		if results, err := receiveResults(stream, 101); len(results) != 100 || connect.CodeOf(err) != expectedCode {
			t.Errorf("%d results and the error %v, expected 100 and %v", len(results), err, expectedCode)
		}
	}
	e.expectCall("Read", `{"keys":["unsent"]}`, 200, `"exists":false`)
}

// expectResolvedCount resolves the IDs of newIncrements, and checks that the counter equals the number of commits.
func (e endpoint) expectResolvedCount(key string, requestCount int) (commitCount int) {
	e.t.Helper()
	for index := range requestCount {
		response := e.expectCall("ResolveOutcome", fmt.Sprintf(`{"transaction_id":"%s/%d"}`, key, index), 200)
		if strings.Contains(response, `"committed"`) {
			commitCount++
		} else if !strings.Contains(response, `"aborted"`) {
			e.t.Fatalf("request %d has the outcome %s, expected a final one", index, response)
		}
	}
	e.expectCall("Read", `{"keys":["`+key+`"]}`, 200, fmt.Sprintf(`"value":"%d"`, commitCount))
	return commitCount
}

func testBrokenStreamIsResolvable(t *testing.T, e endpoint) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream := e.openStream(ctx)
	requireNoError(t, stream.Send(newIncrements("broken", 0, 1)))
	_, err := receiveResults(stream, 1)
	requireNoError(t, errors.Join(err, stream.Send(newIncrements("broken", 1, 200))))
	cancel()
	e.expectResolvedCount("broken", 201)
}

// getShardID returns a transaction ID whose outcome is on shard. As a key it is on the same shard.
func getShardID(testCluster *cluster.Temporary, shard keyspace.ShardID) string {
	return (&isolationCluster{config: testCluster.GetConfig()}).getShardKey("id", shard)
}

// setClientsDropped makes shard 1 drop the messages of clients, or receive them again.
func setClientsDropped(t *testing.T, testCluster *cluster.Temporary, isDropped bool) {
	t.Helper()
	for _, node := range testCluster.GetConfig().GetLastShardNodes() {
		requireNoError(t, testCluster.GetClient(node).SetFaults(t.Context(), admin.Faults{Network: transport.Faults{DropClientInbound: isDropped}}))
	}
}

// startStalledRequest cuts shard 1 off, and sends a request for it and then one for shard 0, which it awaits.
func startStalledRequest(t *testing.T, testCluster *cluster.Temporary, stream *commitStream, timeout time.Duration) {
	t.Helper()
	setClientsDropped(t, testCluster, true)
	batch := &puckettv1.CommitBatchRequest{Timeout: durationpb.New(timeout)}
	for _, shard := range []keyspace.ShardID{1, 0} {
		batch.Requests = append(batch.Requests, newIncrement(getShardID(testCluster, shard), getShardID(testCluster, shard)))
	}
	requireNoError(t, stream.Send(batch))
	if results, err := receiveResults(stream, 1); err != nil || len(results) != 1 || results[0].Index != 1 || results[0].Outcome.GetStatus() != puckettv1.Status_committed {
		t.Fatalf("results %v and error %v, expected only the commit on the reachable shard", results, err)
	}
}

func TestStreamAnswersStalledRequestAtItsTimeout(t *testing.T) {
	testCluster := clustertest.Start(t, 2)
	stream := newEndpoint(t, testCluster.GetConfig()).openStream(t.Context())
	startStalledRequest(t, testCluster, stream, 2*time.Second)
	results, err := receiveResults(stream, 1)
	requireNoError(t, err)
	if status := results[0].Outcome.GetStatus(); status != puckettv1.Status_refused && status != puckettv1.Status_unknown {
		t.Errorf("result %v, expected refused or unknown", results[0])
	}
}

func TestGatewayShutdownDrainsStreams(t *testing.T) {
	testCluster := clustertest.Start(t, 2)
	gateway, e := startGateway(t, testCluster, "--drain-time", "100ms")
	idleStream, stream := e.openStream(t.Context()), e.openStream(t.Context())
	e.expectCall("Read", `{"keys":["`+getShardID(testCluster, 1)+`"]}`, 200, `"exists":false`)
	startStalledRequest(t, testCluster, stream, time.Minute)
	exitCodes := make(chan int)
	go func() { exitCodes <- gateway.EndWithSignal(syscall.SIGTERM) }()
	if _, err := idleStream.Receive(); connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "shutting down") {
		t.Errorf("the idle stream ended with %v, expected the notice of a shutdown", err)
	}
	setClientsDropped(t, testCluster, false)
	results, err := receiveResults(stream, 2)
	if len(results) != 1 || results[0].Outcome.GetStatus() != puckettv1.Status_committed || connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("results %v and error %v, expected the commit and then unavailable", results, err)
	}
	if exitCode := <-exitCodes; exitCode != 0 {
		t.Errorf("exit code %d, expected 0", exitCode)
	}
}

func TestKilledGatewayLeavesResolvableOutcomes(t *testing.T) {
	testCluster := clustertest.Start(t, 2)
	gateway, e := startGateway(t, testCluster)
	stream := e.openStream(t.Context())
	for index := range 30 {
		requireNoError(t, stream.Send(newIncrements("killed", 10*index, 10)))
		time.Sleep(time.Millisecond)
	}
	results, err := receiveResults(stream, 1)
	requireNoError(t, err)
	gateway.EndWithSignal(syscall.SIGKILL)
	if commitCount := newEndpoint(t, testCluster.GetConfig()).expectResolvedCount("killed", 300); commitCount < len(results) {
		t.Errorf("%d commits, but %d were acknowledged", commitCount, len(results))
	}
}

// Two messages of a reader fill a batch pool for as long as their results are unread.
func TestBoundsReadsDoNotExcludeCommits(t *testing.T) {
	c := startIsolationCluster(t)
	e := newEndpoint(t, c.config)
	for _, requestCount := range []int{4000, 700} {
		request := &puckettv1.GetBoundsRequest{Keys: slices.Repeat([]string{"k"}, 50)}
		httpClient, store := c.newGRPCClient()
		httpClient.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10}
		stream, err := store.GetBoundsStream(t.Context())
		requireNoError(t, err)
		requireNoError(t, stream.Send(&puckettv1.GetBoundsBatchRequest{Requests: slices.Repeat([]*puckettv1.GetBoundsRequest{request}, requestCount)}))
	}
	waitUntil(t, "the first results are ready", func() bool { return c.getMetric(0, "puckett_api_batched_requests_total") > 0 })
	stream := e.openStream(t.Context())
	_ = stream.Send(newIncrements("stream", 0, 4000)) // Receive reports a failure.
	if results, err := receiveResults(stream, 4000); err != nil {
		t.Errorf("the stream ended with %v after %d results, expected 4000", err, len(results))
	}
	if _, err := e.newStore().CommitBatch(t.Context(), newIncrements("batch", 0, 4000)); err != nil {
		t.Errorf("the batch failed: %v", err)
	}
}
