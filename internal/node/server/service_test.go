package server_test

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"golang.org/x/sync/errgroup"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/kv"
)

func TestAPI(t *testing.T) {
	config := clustertest.Start(t, 2).GetConfig()
	for name, test := range map[string]func(*testing.T, *clusterfile.Config){
		"operations and reads": testOperationsAndReads,
		"bounds":               testBounds,
		"outcomes":             testOutcomes,
		"invalid requests":     testInvalidRequests,
		"largest transaction":  testLargestTransaction,
		"repeated large key":   testRepeatedLargeKey,
		"validate":             testValidate,
		"contended row":        testContendedRow,
		"snapshot":             testSnapshot,
		"reflection":           testReflection,
	} {
		t.Run(name, func(t *testing.T) { test(t, config) })
	}
}

func testOperationsAndReads(t *testing.T, config *clusterfile.Config) {
	e := newEndpoint(t, config)
	e.expectCommit("rows", `{"check":{"key":"r/text","absent":true}},{"put":{"key":"r/text","value":"héllo"}},
		{"put":{"key":"r/binary","binary_value":"/wA="}},{"put":{"key":"r/empty","value":""}},
		{"put_counter":{"key":"r/zero"}},{"add":{"key":"r/created","delta":-2,"create":true,"min":-5,"max":0}},
		{"put":{"key":"r/deleted","value":"x"}},{"delete":{"key":"r/deleted"}}`, 200, `"status":"committed"`, `"duplicate":false`)
	e.expectCall("Read", `{"keys":["r/text","r/binary","r/empty","r/zero","r/created","r/deleted"]}`, 200,
		`"value":"héllo"`, `"binary_value":"/wA="`, `"key":"r/empty","exists":true,"value":""`, `"counter":{"value":"0","min":"0"}`,
		`"counter":{"value":"-2","min":"-5","max":"0"}`, `{"key":"r/deleted","exists":false}`)
	e.expectCall("GetBounds", `{"keys":["r/zero","r/text"]}`, 200, `"lowest":"0","highest":"0"`, `{"key":"r/text","may_be_missing":true`)
	pageToken := extractField(t, e.expectCall("Scan", `{"prefix":"r/","limit":4}`, 200, `"r/binary"`, `"r/text"`), "next_page_token")
	e.expectCall("Scan", `{"prefix":"r/","page_token":`+pageToken+`}`, 200, `{"rows":[{"key":"r/zero"`, `"next_page_token":""`)
	const descending = `{"prefix":"r/","start_after":"r/binary","end_before":"r/zero","reverse":true,"limit":2`
	reverseToken := extractField(t, e.expectCall("Scan", descending+`}`, 200, `{"rows":[{"key":"r/text"`, `"r/empty"`), "next_page_token")
	e.expectCall("Scan", descending+`,"page_token":`+reverseToken+`}`, 200, `{"rows":[{"key":"r/created"`, `}}],"next_page_token":""`)
	e.expectCall("Scan", `{"prefix":"r/","page_token":`+reverseToken+`}`, 400, "reverse = true")
	e.expectCall("Scan", `{"start_after":"b","end_before":"a","reverse":true}`, 400, "lower bound")
	for operation, expectedReason := range map[string]string{
		`{"add":{"key":"r/zero","delta":-1}}`:                      "below_minimum",
		`{"add":{"key":"r/created","delta":3}}`:                    "above_maximum",
		`{"add":{"key":"r/text","delta":1}}`:                       "not_counter",
		`{"check":{"key":"r/deleted","exists":true}}`:              "row_absent",
		`{"check":{"key":"r/text","absent":true}}`:                 "row_exists",
		`{"check":{"key":"r/text","version":{"delta_count":"7"}}}`: "version_mismatch",
	} {
		e.expectCommit(expectedReason, `{"delete":{"key":"r/binary"}},`+operation, 200, `"status":"rejected"`, `"reason":"`+expectedReason+`","operation_index":1`)
	}
	e.expectCall("Read", `{"keys":["r/binary"]}`, 200, `"exists":true`)
}

func testBounds(t *testing.T, config *clusterfile.Config) {
	e := newEndpoint(t, config)
	for index, step := range []struct{ operation, expectedOutcome, expectedRow string }{
		{`"set_bounds":{"key":"bounded","max":9}`, "row_absent", `"exists":false`},
		{`"put":{"key":"bounded","value":"x"}`, "committed", `"value":"x"`},
		{`"set_bounds":{"key":"bounded","max":9}`, "not_counter", `"value":"x"`},
		{`"put_counter":{"key":"bounded","value":5,"min":1,"max":8,"keep_min":true,"keep_max":true}`, "committed", `{"value":"5","min":"1","max":"8"}`},
		{`"set_bounds":{"key":"bounded","max":4}`, "above_maximum", `{"value":"5","min":"1","max":"8"}`},
		{`"set_bounds":{"key":"bounded","min":6}`, "below_minimum", `{"value":"5","min":"1","max":"8"}`},
		{`"set_bounds":{"key":"bounded","max":5}`, "committed", `{"value":"5","min":"1","max":"5"}`},
		{`"add":{"key":"bounded","delta":1}`, "above_maximum", `{"value":"5","min":"1","max":"5"}`},
		{`"set_bounds":{"key":"bounded","min":-9}`, "committed", `{"value":"5","min":"-9","max":"5"}`},
		{`"put_counter":{"key":"bounded","value":6,"keep_max":true}`, "above_maximum", `{"value":"5","min":"-9","max":"5"}`},
		{`"put_counter":{"key":"bounded","value":-3,"max":-2,"keep_min":true}`, "committed", `{"value":"-3","min":"-9","max":"-2"}`},
		{`"set_bounds":{"key":"bounded","min":-3,"max":"9223372036854775807"}`, "committed", `{"value":"-3","min":"-3"}`},
	} {
		e.expectCommit(fmt.Sprint("bounds-", index), "{"+step.operation+"}", 200, `"`+step.expectedOutcome+`"`)
		e.expectCall("Read", `{"keys":["bounded"]}`, 200, step.expectedRow)
	}
}

func testOutcomes(t *testing.T, config *clusterfile.Config) {
	const operation = `{"add":{"key":"once","delta":1,"create":true}}`
	e := newEndpoint(t, config)
	e.expectCall("GetOutcome", `{"transaction_id":"once"}`, 200, `"status":"not_found"`)
	e.expectCommit("once", operation, 200, `"status":"committed","duplicate":false`)
	e.expectCommit("once", operation, 200, `"status":"committed","duplicate":true`)
	e.expectCommit("once", `{"delete":{"key":"once"}}`, 409, `"already_exists"`, `"type":"puckett.v1.Outcome"`, `"status":"committed"`)
	e.expectCall("ResolveOutcome", `{"transaction_id":"once"}`, 200, `"status":"committed"`)
	e.expectCall("ResolveOutcome", `{"transaction_id":"late"}`, 200, `"status":"aborted"`)
	e.expectCommit("late", operation, 200, `"status":"aborted"`)
	e.expectCall("Read", `{"keys":["once"]}`, 200, `"value":"1"`)
}

func testInvalidRequests(t *testing.T, config *clusterfile.Config) {
	const validOperation = `{"put":{"key":"unchanged","value":"x"}},`
	e := newEndpoint(t, config)
	for operations, expectedMessage := range map[string]string{
		`{"add":{"key":"a","detla":1}}`:                   "detla",
		`{"add":{"key":"a"}}`:                             "operations[1]: invalid request: add requires delta",
		`{"add":{"key":"a","delta":1.5}}`:                 "1.5",
		`{"add":{"key":"a","delta":9223372036854775808}}`: "9223372036854775808",
		`{"add":{"key":"a","delta":1,"min":0}}`:           "without create",
		`{"set_bounds":{"key":"a"}}`:                      "set_bounds requires min or max",
		`{"put":{"key":"a"}}`:                             "put requires value",
		`{"put":{"value":"a"}}`:                           "key is empty",
		`{"put_counter":{"key":"a","min":2,"max":1}}`:     "min 2 is greater than max 1",
		`{"check":{"key":"a","exists":false}}`:            "check requires",
		`{}`:                                              "expected one of",
		`{"delete":{"key":"` + strings.Repeat("k", kv.MaxKeyBytes+1) + `"}}`:            "the limit is 1024",
		`{"put":{"key":"a","value":"` + strings.Repeat("v", kv.MaxValueBytes+1) + `"}}`: "the limit is 262144",
		strings.Repeat(validOperation, kv.MaxOperationCount) + `{}`:                     "expected 1 to 4096",
	} {
		e.expectCommit("invalid", validOperation+operations, 400, `"invalid_argument"`, expectedMessage)
	}
	e.expectCommit("", `{"delete":{"key":"a"}}`, 400, "transaction_id is empty")
	e.expectCommit("invalid", "", 400, "0 operations")
	e.expectCommit("invalid", strings.Repeat(" ", 9<<20), 429, "larger than")
	e.expectCall("Read", `{}`, 400, "0 keys")
	e.expectCall("Scan", `{"limit":10001}`, 400, "limit is 10001")
	e.expectCall("Fetch", `{"keys":["a"],"token":"AAAA"}`, 400, "token")
	e.expectCall("Release", `{}`, 400, "token is empty")
	e.expectCall("Comit", `{}`, 404, "not a route")
	for contentType, expectedMessage := range map[string]string{"application/json; charset=utf-8": "kyes", "text/plain": "application/json"} {
		if code, body := e.sendRequest("POST", servicePath+"Read", `{"keys":["a"],"kyes":[]}`, "Content-Type: "+contentType); code != 400 || !strings.Contains(body, expectedMessage) {
			t.Errorf("Content-Type %s: %d %s, expected 400 with %s", contentType, code, body, expectedMessage)
		}
	}
	e.expectCall("GetOutcome", `{"transaction_id":"invalid"}`, 200, `"not_found"`)
	e.expectCall("Read", `{"keys":["unchanged"]}`, 200, `"exists":false`)
}

func testLargestTransaction(t *testing.T, config *clusterfile.Config) {
	var operations []string
	for index := range kv.MaxTransactionBytes / kv.MaxValueBytes {
		key := fmt.Sprint("large/", index)
		operations = append(operations, `{"put":{"key":"`+key+`","value":"`+strings.Repeat(`\n`, kv.MaxValueBytes-len(key))+`"}}`)
	}
	newEndpoint(t, config).expectCommit("large", strings.Join(operations, ","), 200, `"committed"`)
}

func testRepeatedLargeKey(t *testing.T, config *clusterfile.Config) {
	e := newEndpoint(t, config)
	e.expectCommit("repeated", `{"put":{"key":"repeated","value":"`+strings.Repeat("v", kv.MaxValueBytes)+`"}}`, 200, `"committed"`)
	for _, method := range []string{"Read", "Fetch"} {
		e.expectCall(method, `{"keys":["repeated","repeated"]}`, 200, `"exists":true`)
		e.expectCall(method, `{"keys":["repeated"`+strings.Repeat(`,"repeated"`, 64)+`]}`, 400, "first 65 keys exceed the limit of 16777216 bytes")
	}
}

func newHTTP2Client(t *testing.T) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func newGRPCClient(t *testing.T, config *clusterfile.Config, node wire.Address) puckettv1connect.StoreServiceClient {
	return puckettv1connect.NewStoreServiceClient(newHTTP2Client(t), config.GetURL(node), connect.WithGRPC())
}

func testValidate(t *testing.T, config *clusterfile.Config) {
	service := newGRPCClient(t, config, 1)
	for _, isRowChanged := range []bool{false, true} {
		fetched, err := service.Fetch(t.Context(), &puckettv1.FetchRequest{Keys: []string{"validated"}})
		requireNoError(t, err)
		if isRowChanged {
			newEndpoint(t, config).expectCommit("change", `{"put":{"key":"validated","value":"x"}}`, 200, `"committed"`)
		}
		response, err := service.Validate(t.Context(), &puckettv1.ValidateRequest{TransactionId: "validate", Token: fetched.Token})
		requireNoError(t, err)
		if isConflict := response.Outcome.GetRefusal() == puckettv1.RefusalReason_conflict; response.Valid == isRowChanged || isConflict != isRowChanged {
			t.Errorf("with isRowChanged %v, the response is %v", isRowChanged, response)
		}
	}
}

// incrementText adds 1 to a decimal bytes row. It fetches from one node and commits at another.
func incrementText(ctx context.Context, reader, writer puckettv1connect.StoreServiceClient, transactionID, key string) error {
	var token []byte
	for {
		fetched, err := reader.Fetch(ctx, &puckettv1.FetchRequest{Keys: []string{key}, Token: token})
		if err != nil {
			return err
		}
		if token = fetched.Token; fetched.Refusal != nil {
			continue
		}
		value, _ := strconv.Atoi(fetched.Rows[0].GetValue()) // An absent row counts as 0.
		put := &puckettv1.Put{Key: key, Content: &puckettv1.Put_Value{Value: strconv.Itoa(value + 1)}}
		operations := []*puckettv1.Operation{{Kind: &puckettv1.Operation_Put{Put: put}}}
		outcome, err := writer.Commit(ctx, &puckettv1.CommitRequest{TransactionId: transactionID, Token: token, Operations: operations})
		if err != nil || outcome.Status == puckettv1.Status_committed {
			return err
		}
		token = outcome.RetryToken
	}
}

func testContendedRow(t *testing.T, config *clusterfile.Config) {
	const transactionCount = 100
	reader, writer := newGRPCClient(t, config, 2), newGRPCClient(t, config, 3)
	var group errgroup.Group
	for index := range transactionCount {
		group.Go(func() error {
			return incrementText(t.Context(), reader, writer, fmt.Sprint("increment-", index), "contended")
		})
	}
	requireNoError(t, group.Wait())
	newEndpoint(t, config).expectCall("Read", `{"keys":["contended"]}`, 200, fmt.Sprintf(`"value":"%d"`, transactionCount))
}

func testReflection(t *testing.T, config *clusterfile.Config) {
	stream := grpcreflect.NewClient(newHTTP2Client(t), config.GetURL(0), connect.WithGRPC()).NewStream(t.Context())
	files, err := stream.FileContainingSymbol(puckettv1connect.StoreServiceName)
	if err != nil || len(files) != 3 {
		t.Errorf("reflection returned %d files and error %v, expected the schema and its two imports", len(files), err)
	}
	_, err = stream.Close()
	requireNoError(t, err)
}

func TestShardWithoutMajorityAnswersBeforeCallersDeadline(t *testing.T) {
	testCluster := clustertest.Start(t, 1)
	requireNoError(t, testCluster.Kill(1, 2))
	e := newEndpoint(t, testCluster.GetConfig())
	const timeout = "Connect-Timeout-Ms: 1000"
	code, body := e.sendRequest("POST", servicePath+"Commit", `{"transaction_id":"a","operations":[{"delete":{"key":"a"}}]}`, timeout)
	if code != 200 || !strings.Contains(body, `"status":"unknown"`) && !strings.Contains(body, `"status":"refused"`) {
		t.Errorf("Commit: %d %s, expected the status unknown or refused", code, body)
	}
	if code, body := e.sendRequest("POST", servicePath+"Read", `{"keys":["a"]}`, timeout); code != 503 {
		t.Errorf("Read: %d %s, expected 503", code, body)
	}
}
