package server_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestHoldsThroughCommitAndBatch(t *testing.T) {
	e := newEndpoint(t, clustertest.Start(t, 2).GetConfig())
	const addition = `{"add":{"key":"seats","delta":-1}}`
	formatHold := func(holdID, timeout string) string {
		return `{"transaction_id":"` + holdID + `","operations":[` + addition + `],"hold":{"timeout":"` + timeout + `"}}`
	}
	e.expectCommit("load", `{"put_counter":{"key":"seats","value":3}}`, 200, `"committed"`)
	e.expectCall("CreateFeed", `{"name":"f"}`, 200, "{}")
	e.expectCall("Commit", formatHold("paid", "600s"), 200, `"committed"`)
	e.expectCommit("paid", addition+`,{"hold":{"timeout":"600s"}}`, 200, `"duplicate":true`)
	e.expectCall("Commit", formatHold("paid", "60s"), 409, "already_exists")
	e.expectCall("GetOutcome", `{"transaction_id":"paid"}`, 200, `"hold_state":"active"`, `"deadline"`)
	e.expectCall("CommitBatch", `{"requests":[`+formatHold("returned", "600s")+","+formatHold("forgotten", "0.001s")+`]}`, 200, `"committed"`)

	e.expectCommit("extend", `{"extend_hold":{"transaction_id":"paid","timeout":"900s"}}`, 200, `"committed"`)
	e.expectCommit("pay", `{"confirm_hold":{"transaction_id":"paid"}}`, 200, `"committed"`)
	e.expectCall("GetOutcome", `{"transaction_id":"paid"}`, 200, `"hold_state":"confirmed"`)
	e.expectCommit("return", `{"release_hold":{"transaction_id":"returned"}}`, 200, `"committed"`)
	e.expectCommit("return-paid", `{"release_hold":{"transaction_id":"paid"}}`, 200, `"hold_confirmed"`, `"key":"paid"`)
	e.expectCommit("pay-load", `{"confirm_hold":{"transaction_id":"load"}}`, 200, `"hold_not_found"`)
	for !t.Failed() && !strings.Contains(e.expectCall("GetOutcome", `{"transaction_id":"forgotten"}`, 200, "hold_state"), `"hold_state":"expired"`) {
		time.Sleep(10 * time.Millisecond)
	}
	e.expectCommit("pay-late", `{"confirm_hold":{"transaction_id":"forgotten"}}`, 200, `"hold_expired"`)
	e.expectCall("Read", `{"keys":["seats"]}`, 200, `"value":"2"`)

	var delivered []string
	for batch := (&puckettv1.FeedBatch{}); len(delivered) < 7; {
		batch = readTransactions(e, batch)
		for _, transaction := range batch.Transactions {
			transaction.Timestamp = 0
			delivered = append(delivered, strings.Join(strings.Fields(protojson.MarshalOptions{UseProtoNames: true}.Format(transaction)), ""))
		}
	}
	const reversal = `{"add":{"key":"seats","delta":"1"}}`
	for _, expected := range []string{
		`{"hold":{"timeout":"600s"}}]`, `"pay","operations":[{"confirm_hold":{"transaction_id":"paid"}}]`,
		`[{"extend_hold":{"transaction_id":"paid","timeout":"900s"}}]`,
		`[{"release_hold":{"transaction_id":"returned"}},` + reversal + "]",
		`expiry:forgotten","operations":[{"expire_hold":{"transaction_id":"forgotten"}},` + reversal + "]",
	} {
		if !strings.Contains(strings.Join(delivered, "\n"), expected) {
			t.Errorf("the feed has %q, expected %s", delivered, expected)
		}
	}

	const hold = `{"hold":{"timeout":"1s"}}`
	for operations, expectedText := range map[string]string{
		addition + `,{"hold":{}}`:                                                    "requires timeout",
		addition + `,{"hold":{"timeout":"-1s"}}`:                                     "hold timeout is -1s",
		addition + `,{"hold":{"timeout":"2592001s"}}`:                                "expected 1ms to 720h",
		addition + "," + hold + "," + hold:                                           "at most one hold",
		`{"delete":{"key":"seats"}},` + hold:                                         "0 add operations",
		`{"extend_hold":{"transaction_id":"paid"}}`:                                  "extend_hold requires timeout",
		`{"extend_hold":{"transaction_id":"paid","timeout":"0s"}}`:                   "extend_hold timeout is 0s",
		addition + `,{"put_counter":{"key":"seats"}},` + hold:                        "replaces counter",
		`{"confirm_hold":{}}`:                                                        "transaction_id is empty",
		`{"confirm_hold":{"transaction_id":"invalid"}}`:                              "its own transaction_id",
		`{"expire_hold":{"transaction_id":"paid"}}`:                                  "expected one of",
		`{"add":{"key":"seats","delta":"-9223372036854775808"}},` + hold:             "overflows",
		strings.Repeat(`{"release_hold":{"transaction_id":"paid"}},`, 17) + addition: "limit is 16",
	} {
		e.expectCommit("invalid", operations, 400, expectedText)
	}
}
