package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestCanceledStepReturnsRetryToken(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	fetchRow := func(token []byte) []byte {
		_, nextToken, err := c.Fetch(t.Context(), token, "row")
		if err != nil {
			t.Fatal(err)
		}
		return nextToken
	}
	token := fetchRow(c.NewToken("2 seats"))
	outcome, commitToken, err := c.CommitFetched(canceled, token, "order", kv.Put("row", nil))
	if outcome.Status != kv.StatusUnknown || !errors.Is(err, context.Canceled) {
		t.Fatalf("outcome %+v and error %v, expected unknown and context.Canceled", outcome, err)
	}
	if outcome, _, err := c.Validate(t.Context(), fetchRow(commitToken), "order"); outcome.Status != kv.StatusUnknown {
		t.Errorf("after a canceled commit, Validate returned %+v and error %v, expected unknown", outcome, err)
	}
	if outcome, err := c.WithOptions(client.CallOptions{Timeout: -1}).Commit(t.Context(), "order", kv.Put("row", nil)); outcome.Status != kv.StatusUnknown {
		t.Errorf("after a canceled commit, an expired call returned %+v and error %v, expected unknown", outcome, err)
	}
	_, fetchToken, _ := c.Fetch(canceled, token, "other")
	_, validationToken, _ := c.Validate(canceled, token, "order")

	// This takes the place of the canceled request, which may arrive.
	if outcome, _, err := c.CommitFetched(t.Context(), token, "order", kv.Put("row", nil)); outcome.Status != kv.StatusCommitted {
		t.Fatalf("outcome %+v and error %v, expected committed", outcome, err)
	}
	for step, retryToken := range map[string][]byte{"CommitFetched": commitToken, "Fetch": fetchToken, "Validate": validationToken} {
		requireRetryTokenIsInvalid(t, c, retryToken)
		if outcome, _, err := c.CommitFetched(t.Context(), fetchRow(retryToken), "order", kv.Delete("row")); !outcome.IsRerun {
			t.Errorf("with the token of a canceled %s, the retry returned %+v and error %v, expected IsRerun", step, outcome, err)
		}
	}
}

func TestAttemptWithoutReadsRecognizesItsEarlierCommit(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 1).GetConfig().Path)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, token, err := c.Fetch(t.Context(), nil, "row")
	if err != nil {
		t.Fatal(err)
	}
	_, retryToken, _ := c.CommitFetched(canceled, token, "order", kv.Put("row", nil))
	if outcome, _, err := c.CommitFetched(t.Context(), token, "order", kv.Put("row", nil)); outcome.Status != kv.StatusCommitted {
		t.Fatalf("outcome %+v and error %v, expected committed", outcome, err)
	}
	if _, token, err = c.Fetch(t.Context(), retryToken); err != nil {
		t.Fatal(err)
	}
	if outcome, _, err := c.Validate(t.Context(), token, "order"); outcome.Status != kv.StatusCommitted {
		t.Errorf("Validate returned %+v and error %v, expected committed", outcome, err)
	}
	if outcome, _, err := c.CommitFetched(t.Context(), token, "order", kv.Delete("row")); !outcome.IsRerun {
		t.Errorf("CommitFetched returned %+v and error %v, expected IsRerun", outcome, err)
	}
}
