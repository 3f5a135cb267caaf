package server_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestExplanationIsReturnedOnRequest(t *testing.T) {
	t.Parallel()
	node := newEndpoint(t, clustertest.Start(t, 2).GetConfig())
	const operations = `"operations":[{"put":{"key":"k","value":"v"}}]`
	node.expectCall("Commit", `{"transaction_id":"1","explain":true,`+operations+`}`, 200, `"explanation":{"client":"`, `"vote":"`, `"blocking_key":""`)
	node.expectCall("CommitBatch", `{"requests":[{"transaction_id":"2","explain":true,`+operations+`}]}`, 200, `"explanation":{"client":"`)
	token := extractField(t, node.expectCall("Fetch", `{"keys":["k"]}`, 200), "token")
	node.expectCall("Commit", `{"transaction_id":"3","explain":true,"token":`+token+`,`+operations+`}`, 200, `"explanation":{"client":"`)
	if response := node.expectCall("Commit", `{"transaction_id":"4",`+operations+`}`, 200, "committed"); strings.Contains(response, "explanation") {
		t.Errorf("the response is %s, expected no explanation", response)
	}
}

func TestSlowTransactionIsLoggedWithItsTraceparent(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 1)
	node := newEndpoint(t, cluster.GetConfig())
	// Without a majority, each commit takes its timeout.
	requireNoError(t, cluster.Pause(wire.Address(1), wire.Address(2)))
	const headerValue, fieldValue = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01", "00-11111111111111111111111111111111-2222222222222222-01"
	const operations = `"operations":[{"put":{"key":"k","value":"v"}}]`
	node.sendRequest(http.MethodPost, servicePath+"Commit", `{"transaction_id":"by-header",`+operations+`}`, "Traceparent: "+headerValue, "Connect-Timeout-Ms: 1000")
	node.expectCall("CommitBatch", `{"timeout":"1s","requests":[{"transaction_id":"by-field","traceparent":"`+fieldValue+`",`+operations+`}]}`, 200, "by-field")
	for transactionID, traceparent := range map[string]string{"by-header": headerValue, "by-field": fieldValue} {
		pattern := regexp.MustCompile(`msg="slow transaction".* transaction_id=` + transactionID + ` .*traceparent=` + traceparent + ` total_ms=\d{3}`)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		requireNoError(t, retry.RunUntilSuccess(ctx, 20*time.Millisecond, func() error {
			if log, err := os.ReadFile(cluster.GetLogPath(0)); err != nil || !pattern.Match(log) {
				return errors.Join(err, fmt.Errorf("the log does not match %s", pattern))
			}
			return nil
		}))
		cancel()
	}
}
