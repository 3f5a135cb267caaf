package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestOverload(t *testing.T) {
	path := clustertest.Start(t, 1).GetConfig().Path
	t.Run("every refusal has a retry delay", func(t *testing.T) { testRetryDelay(t, path) })
	t.Run("timeout includes the wait for the loop", func(t *testing.T) { testTimeoutFromSubmission(t, clienttest.Open(t, path)) })
}

func testRetryDelay(t *testing.T, path string) {
	c, err := client.Open(path, client.Config{MaxQueuedBytes: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, err = c.Read(t.Context(), "key")
	if refused, isRefused := errors.AsType[*client.RefusedError](err); !isRefused || refused.Reason != kv.RefusalOverloaded || refused.RetryAfter <= 0 {
		t.Errorf("Read: error %#v, expected overloaded with a retry delay", err)
	}
	outcome, err := c.Transact(t.Context(), "id", func(txn *client.Txn) error {
		_, err := txn.Get("key")
		return err
	})
	if err != nil || outcome.Refusal != kv.RefusalOverloaded || outcome.RetryAfter <= 0 {
		t.Errorf("Transact: outcome %+v, error %v; expected overloaded with a retry delay", outcome, err)
	}
	if outcome, err := c.GetOutcome(t.Context(), "id"); err != nil || outcome.Status != kv.StatusNotFound {
		t.Errorf("GetOutcome: outcome %+v, error %v; expected not_found in spite of the full queue", outcome, err)
	}
}

func testTimeoutFromSubmission(t *testing.T, c *client.Client) {
	const timeout = 200 * time.Millisecond
	results := make(chan error, 1)
	c.ReadAsync(client.CallOptions{}, []string{"key"}, func(client.ReadResult, error) {
		c.ReadAsync(client.CallOptions{Timeout: timeout}, []string{"key"}, func(_ client.ReadResult, err error) { results <- err })
		time.Sleep(timeout) // This blocks the loop.
	})
	err := <-results
	if refused, isRefused := errors.AsType[*client.RefusedError](err); !isRefused || refused.Reason != kv.RefusalTimeout {
		t.Errorf("error %v, expected a refusal for the timeout", err)
	}
}
