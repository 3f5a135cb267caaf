package clients_test

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// retryScenarios has the retry rules that all clients share. The suites of Node.js and Python run the same file.
//
//go:embed retry-scenarios.json
var retryScenarios []byte

// retryScenario runs Calls in order, with one client and one scripted node.
type retryScenario struct {
	Name string
	// Commits has the answer to each commit request. The last one repeats.
	Commits []string
	// Resolution is the answer to ResolveOutcome: aborted, committed, unknown, or mismatch for the commit of another
	// transaction. The client must send that request exactly if Resolution is set.
	Resolution string
	Calls      []retryCall
	// CommitCount and MinCommitCount are checks of the number of commit requests.
	CommitCount    *int
	MinCommitCount int
}

type retryCall struct {
	// Method is commit, transact or resolve. The function of transact reads one key, and has a fingerprint.
	Method string
	// The default TransactionID is "order", and the default timeout is one minute.
	TransactionID string
	TimeoutMs     int
	WasUnknown    bool
	// The function fails if the node has received FailsAfterCommitCount commit requests, and waits for FunctionDelayMs otherwise.
	FailsAfterCommitCount *int
	FunctionDelayMs       int
	// Expected is the result of describeResult.
	Expected string
}

const scenarioFingerprint = "1 seat"

var errFunction = errors.New("sold out")

func TestRetryScenarios(t *testing.T) {
	var scenarios []retryScenario
	decoder := json.NewDecoder(bytes.NewReader(retryScenarios))
	decoder.DisallowUnknownFields()
	requireSuccess(t, decoder.Decode(&scenarios))
	for _, scenario := range scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			node := startScriptedNode(t, &scenario)
			store := clienttest.Open(t, node.clusterPath)
			// Like the other clients' connect, this keeps the dial out of the calls' timeouts.
			_, err := store.Read(t.Context(), "seats")
			requireSuccess(t, err)
			for index, call := range scenario.Calls {
				if actual := describeResult(call.runCall(t, store, node)); actual != call.Expected {
					t.Errorf("call %d is %q, expected %q", index, actual, call.Expected)
				}
			}
			commits, isResolved := node.getRequests()
			if len(commits) < scenario.MinCommitCount || scenario.CommitCount != nil && len(commits) != *scenario.CommitCount {
				t.Errorf("the node has received %d commit requests", len(commits))
			}
			if isResolved != (scenario.Resolution != "") {
				t.Errorf("the ID was resolved: %t, with the resolution %q", isResolved, scenario.Resolution)
			}
			if len(scenario.Calls) == 1 && scenario.Calls[0].Method == "commit" && len(slices.Compact(commits)) != 1 {
				t.Errorf("the retries of one commit differ: %q", commits)
			}
		})
	}
}

func (c *retryCall) runCall(t *testing.T, store *client.Client, node *scriptedNode) (kv.Outcome, error) {
	store = store.WithOptions(client.CallOptions{Timeout: time.Duration(c.TimeoutMs) * time.Millisecond, WasUnknown: c.WasUnknown})
	transactionID := cmp.Or(c.TransactionID, "order")
	switch c.Method {
	case "commit":
		return store.Commit(t.Context(), transactionID, kv.Add("seats", -1))
	case "resolve":
		return store.ResolveOutcome(t.Context(), transactionID)
	}
	return store.Transact(t.Context(), transactionID, func(txn *client.Txn) error {
		txn.SetFingerprint(scenarioFingerprint)
		if _, err := txn.Get("seats"); err != nil {
			return err
		}
		if commits, _ := node.getRequests(); c.FailsAfterCommitCount != nil && len(commits) >= *c.FailsAfterCommitCount {
			return errFunction
		}
		time.Sleep(time.Duration(c.FunctionDelayMs) * time.Millisecond)
		txn.Add("seats", -1)
		return nil
	})
}

// describeResult goes by the status unknown first, as the manual asks.
func describeResult(outcome kv.Outcome, err error) string {
	mismatch, isMismatch := errors.AsType[*client.MismatchError](err)
	switch {
	case outcome.Status == kv.StatusUnknown:
		return "unknown"
	case isMismatch:
		return fmt.Sprint("mismatch ", mismatch.Outcome.Status)
	case errors.Is(err, errFunction):
		return "function error"
	case errors.Is(err, client.ErrIDExpired):
		return "expired"
	case errors.Is(err, client.ErrDenied):
		return "denied"
	case err != nil:
		return err.Error()
	case outcome.Status == kv.StatusRefused && outcome.IsIDChecked:
		return fmt.Sprintf("refused %v checked", outcome.Refusal)
	case outcome.Status == kv.StatusRefused:
		return fmt.Sprintf("refused %v unchecked", outcome.Refusal)
	default:
		return outcome.Status.String()
	}
}
