package server_test

import (
	"encoding/base64"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// commitOutdatedRead returns a refusal with id_checked.
func commitOutdatedRead(e endpoint) string {
	var fetched struct{ Token string }
	requireNoError(e.t, json.Unmarshal([]byte(e.expectCall("Fetch", `{"keys":["read"]}`, 200, `"token"`)), &fetched))
	e.expectCommit("overwrite", `{"put":{"key":"read","value":"v"}}`, 200, `"committed"`)
	request := `{"transaction_id":"outdated","token":"` + fetched.Token + `","operations":[{"delete":{"key":"read"}}]}`
	return e.expectCall("Commit", request, 200, `"id_checked":true`)
}

func TestRestorePointAccompaniesEachUncommittedAnswer(t *testing.T) {
	const operation, field = `{"delete":{"key":"a"}}`, `"restore_point":"2027-03-01T09:00:00Z"`
	for _, restorePoint := range []time.Time{{}, time.Date(2027, time.March, 1, 9, 0, 0, 0, time.UTC)} {
		e := newEndpoint(t, clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, RestorePoint: restorePoint}).GetConfig())
		for _, response := range []string{
			e.expectCall("GetOutcome", `{"transaction_id":"lost"}`, 200, `"not_found"`),
			e.expectCall("ResolveOutcome", `{"transaction_id":"lost"}`, 200, `"aborted"`),
			e.expectCall("GetOutcome", `{"transaction_id":"lost"}`, 200, `"aborted"`),
			e.expectCommit("lost", operation, 200, `"aborted"`),
			e.expectCommit("guarded", `{"add":{"key":"absent","delta":1}}`, 200, `"rejected"`),
			e.expectCall("GetOutcome", `{"transaction_id":"guarded"}`, 200, `"rejected"`),
			commitOutdatedRead(e),
		} {
			if strings.Contains(response, "restore_point") == restorePoint.IsZero() || strings.Contains(response, field) == restorePoint.IsZero() {
				t.Errorf("with the restore point %v, the response is %s", restorePoint, response)
			}
		}
		if response := e.expectCommit("new", operation, 200, `"committed"`); strings.Contains(response, "restore_point") {
			t.Errorf("response %s, expected no restore_point", response)
		}
	}
}

func TestOutcomeQueryWithoutResponseIsNeverRefused(t *testing.T) {
	testCluster := clustertest.Start(t, 1)
	e := newEndpoint(t, testCluster.GetConfig())
	e.expectCommit("charged", `{"delete":{"key":"a"}}`, 200, `"committed"`)
	requireNoError(t, testCluster.Kill(1, 2))
	// The first calls can still reach the leader. The later ones find the shard without one.
	for range 3 {
		for method, expected := range map[string]string{"GetOutcome": `"code":"unavailable"`, "ResolveOutcome": `"status":"unknown"`} {
			_, body := e.sendRequest(http.MethodPost, servicePath+method, `{"transaction_id":"charged"}`, "Connect-Timeout-Ms: 1000")
			if !strings.Contains(body, expected) || strings.Contains(body, "refus") {
				t.Errorf("%s: %s, expected %s and no refusal", method, body, expected)
			}
		}
	}
}

func TestWorkTimeoutIsShorterThanTheDeadline(t *testing.T) {
	e := newEndpoint(t, clustertest.Start(t, 1).GetConfig())
	const request = `{"transaction_id":"id","operations":[{"delete":{"key":"key"}}]}`
	for timeout, expected := range map[string]string{"0": `"id_checked":false`, "60000": `"status":"committed"`} {
		_, body := e.sendRequest(http.MethodPost, servicePath+"Commit", request, "Connect-Timeout-Ms: 60000", "Puckett-Timeout-Ms: "+timeout)
		if !strings.Contains(body, expected) {
			t.Errorf("with a work timeout of %s ms the response is %s, expected %s", timeout, body, expected)
		}
	}
}

func TestCallThatArrivesAfterItsDeadlineIsNoInternalError(t *testing.T) {
	e := newEndpoint(t, clustertest.Start(t, 1).GetConfig())
	for method, request := range map[string]string{"Read": `{"keys":["a"]}`, "Fetch": `{"keys":["a"]}`, "GetOutcome": `{"transaction_id":"id"}`, "CommitBatch": `{}`} {
		code, body := e.sendRequest(http.MethodPost, servicePath+method, request, "Connect-Timeout-Ms: 0")
		if code != http.StatusGatewayTimeout || !strings.Contains(body, `"code":"deadline_exceeded"`) {
			t.Errorf("%s has the status %d and the body %s, expected 504 and deadline_exceeded", method, code, body)
		}
	}
}

func TestTransactionIDWithSurroundingWhitespaceGetsNoOutcome(t *testing.T) {
	const operation = `{"add":{"key":"charges","delta":1,"create":true}}`
	e := newEndpoint(t, clustertest.Start(t, 2).GetConfig())
	e.expectCommit("order 1", operation, 200, `"committed"`)
	for _, transactionID := range []string{"order 1 ", " order 1", `order 1\r\n`, `order 1\u00a0`, `\ufefforder 1`, `order 1\u200b`, " "} {
		request := `{"transaction_id":"` + transactionID + `"}`
		e.expectCall("ResolveOutcome", request, 400, "whitespace")
		e.expectCommit(transactionID, operation, 400, "whitespace")
		e.expectCall("GetOutcome", request, 400, "whitespace")
	}
	e.expectCall("Read", `{"keys":["charges"]}`, 200, `"value":"1"`)
}

func TestRerunIsDuplicateAndReuseIsError(t *testing.T) {
	e := newEndpoint(t, clustertest.Start(t, 2).GetConfig())
	fetchToken := func(fields string) string {
		return extractField(t, e.expectCall("Fetch", `{`+fields+`}`, 200), "token")
	}
	expectCommit := func(transactionID, token, writtenKey string, expectedCode int, expectedFragments ...string) string {
		t.Helper()
		operations := `[{"add":{"key":"` + writtenKey + `","delta":1,"create":true}}]`
		return e.expectCall("Commit", `{"transaction_id":"`+transactionID+`","token":`+token+`,"operations":`+operations+`}`, expectedCode, expectedFragments...)
	}
	firstToken, staleToken := fetchToken(`"keys":["a","b"]`), fetchToken(`"keys":["a"],"fingerprint":"4 seats"`)
	expectCommit("id", firstToken, "a", 200, `"status":"committed","duplicate":false`)
	expectCommit("id", fetchToken(`"keys":["c"]`), "c", 409, `"already_exists"`, `"status":"committed"`)
	expectCommit("id", fetchToken(`"keys":["a","b"]`), "b", 409, `"already_exists"`)
	e.expectCall("Validate", `{"transaction_id":"id","token":`+fetchToken(`"keys":["a","b"]`)+`}`, 409, `"already_exists"`)
	expectCommit("id", firstToken, "a", 200, `"status":"committed","duplicate":true`, `"rerun":false`)
	expectCommit("id", fetchToken(`"keys":["a"]`), "a", 200, `"status":"committed","duplicate":true`, `"rerun":true`)

	// A rerun reads its own effects, and may then fetch and write other keys.
	expectCommit("rerun", fetchToken(`"keys":["g"],"fingerprint":"1 seat"`), "g", 200, `"status":"committed","duplicate":false`)
	rerunToken := fetchToken(`"keys":["c"],"token":` + fetchToken(`"keys":["g"],"fingerprint":"1 seat"`))
	expectCommit("rerun", rerunToken, "c", 200, `"status":"committed","duplicate":true`, `"rerun":true`)
	e.expectCall("Validate", `{"transaction_id":"rerun","token":`+rerunToken+`}`, 200, `"status":"committed","duplicate":true`)

	// A retry token keeps the fingerprint of the first attempt.
	retryToken := extractField(t, expectCommit("retried", staleToken, "b", 200, `"conflict"`), "retry_token")
	expectCommit("retried", fetchToken(`"keys":["d"],"token":`+retryToken), "d", 200, `"status":"committed","duplicate":false`)
	expectCommit("retried", fetchToken(`"keys":["a"],"fingerprint":"4 seats"`), "b", 200, `"status":"committed","duplicate":true`)

	expectCommit("explicit", fetchToken(`"keys":["e"],"fingerprint":"2 seats"`), "e", 200, `"status":"committed","duplicate":false`)
	expectCommit("explicit", fetchToken(`"keys":["f"],"fingerprint":"2 seats"`), "f", 200, `"status":"committed","duplicate":true`)
	expectCommit("explicit", fetchToken(`"keys":["e"],"fingerprint":"3 seats"`), "e", 409, `"already_exists"`)

	// A Fetch without keys gives a fingerprint to a transaction that reads nothing.
	expectCommit("no-read", fetchToken(`"fingerprint":"2 seats"`), "e", 200, `"status":"committed","duplicate":false`)
	expectCommit("no-read", fetchToken(`"fingerprint":"2 seats"`), "b", 200, `"status":"committed","duplicate":true`, `"rerun":true`)
	expectCommit("no-read", fetchToken(`"fingerprint":"3 seats"`), "b", 409, `"already_exists"`)
	e.expectCall("Validate", `{"transaction_id":"no-read","token":`+fetchToken(`"fingerprint":"3 seats"`)+`}`, 409, `"already_exists"`)
	e.expectCall("Fetch", `{}`, 400, "invalid_argument")
	e.expectCall("Fetch", `{"token":`+retryToken+`}`, 200, `"rows":[],"token":"`)
	e.expectCall("Read", `{"keys":["a","b","c"]}`, 200, `"value":"1"`, `{"key":"b","exists":false},{"key":"c","exists":false}`)
}

func TestExpiredIDHasItsOwnErrorAndUnknownTakesPrecedence(t *testing.T) {
	const expiredID, operation = "00000000-0001-7000-8000-000000000000", `{"delete":{"key":"a"}}`
	config := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, Tuning: map[string]string{"outcome_retention": "1s"}}).GetConfig()
	e, query := newEndpoint(t, config), `{"transaction_id":"`+expiredID+`"}`
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if code, _ := e.sendRequest(http.MethodPost, servicePath+"GetOutcome", query); code == http.StatusBadRequest {
			break
		}
	}
	expectedError := []string{`"code":"failed_precondition"`, "transaction ID expired: it may have committed"}
	e.expectCall("GetOutcome", query, 400, expectedError...)
	e.expectCall("ResolveOutcome", query, 400, expectedError...)
	e.expectCommit(expiredID, operation, 400, expectedError...)
	e.expectCall("CommitBatch", `{"requests":[{"transaction_id":"`+expiredID+`","operations":[`+operation+`]}]}`, 200, expectedError...)

	// The retry token of this commit says that one of its requests was unknown.
	c := clienttest.Open(t, config.Path).WithOptions(client.CallOptions{WasUnknown: true, Timeout: -1})
	_, retryToken, err := c.CommitFetched(t.Context(), nil, expiredID, kv.Delete("a"))
	requireNoError(t, err)
	buildRetry := func(encodedToken string) string {
		token := extractField(t, e.expectCall("Fetch", `{"keys":["a"],"token":`+encodedToken+`}`, 200), "token")
		return `{"transaction_id":"` + expiredID + `","token":` + token + `,"operations":[` + operation + `]}`
	}
	retry := buildRetry(`"` + base64.StdEncoding.EncodeToString(retryToken) + `"`)
	e.expectCall("CommitBatch", `{"requests":[`+retry+`]}`, 200, `"status":"unknown"`)
	response := e.expectCall("Commit", retry, 200, `"status":"unknown"`)
	e.expectCall("Commit", buildRetry(extractField(t, response, "retry_token")), 400, expectedError...)
}
