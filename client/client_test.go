package client_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestClient(t *testing.T) {
	c := clienttest.Open(t, clustertest.Start(t, 3).GetConfig().Path)
	t.Run("ID commits once", func(t *testing.T) { testRepeatedID(t, c) })
	t.Run("concurrent increments", func(t *testing.T) { testConcurrentIncrements(t, c) })
	t.Run("function error", func(t *testing.T) { testFunctionError(t, c) })
	t.Run("rerun and reuse", func(t *testing.T) { testRerunAndReuse(t, c) })
	t.Run("canceled transaction", func(t *testing.T) { testCanceledTransact(t, c) })
	t.Run("stateless transaction", func(t *testing.T) { testStatelessTransaction(t, c) })
	t.Run("snapshot", func(t *testing.T) { testSnapshotBalances(t, c) })
	t.Run("deletion by prefix", func(t *testing.T) { testDeletePrefix(t, c) })
	t.Run("scan", func(t *testing.T) { testScan(t, c) })
	t.Run("asynchronous calls reuse memory", func(t *testing.T) { testAllocations(t, c) })
	t.Run("invalid requests", func(t *testing.T) { testInvalidRequests(t, c) })
}

func testRepeatedID(t *testing.T, c *client.Client) {
	add := kv.AddOrCreate("once", 5, 0, 100)
	for _, expectedDuplicate := range []bool{false, true} {
		if outcome, err := c.Commit(t.Context(), "once", add); err != nil || outcome.Status != kv.StatusCommitted || outcome.IsDuplicate != expectedDuplicate {
			t.Fatalf("outcome %+v, error %v; expected committed with IsDuplicate %t", outcome, err, expectedDuplicate)
		}
	}
	_, err := c.Commit(t.Context(), "once", kv.Add("once", 6))
	if mismatch, found := errors.AsType[*client.MismatchError](err); !found || mismatch.Outcome.Status != kv.StatusCommitted {
		t.Fatalf("error %v, expected a mismatch", err)
	}
	if outcome, err := c.ResolveOutcome(t.Context(), "late"); err != nil || outcome.Status != kv.StatusAborted {
		t.Fatalf("resolve: %+v, error %v; expected aborted", outcome, err)
	}
	if outcome, err := c.Commit(t.Context(), "late", add); err != nil || outcome.Status != kv.StatusAborted {
		t.Fatalf("commit after resolve: %+v, error %v; expected aborted", outcome, err)
	}
	clienttest.RequireCounter(t, c, "once", 5)
}

func testConcurrentIncrements(t *testing.T, c *client.Client) {
	const callCount = 100
	keys := []string{"a", "b", "c", "d"}
	var calls sync.WaitGroup
	for index := range callCount {
		calls.Go(func() {
			outcome, err := c.Transact(t.Context(), fmt.Sprint("increment-", index), func(txn *client.Txn) error {
				rows, err := txn.GetMany(keys...)
				for position, row := range rows {
					txn.Write(kv.PutCounter(keys[position], row.Counter+1, 0, math.MaxInt64))
				}
				return err
			})
			result, readErr := c.Read(t.Context(), keys...)
			if err != nil || readErr != nil || outcome.Status != kv.StatusCommitted {
				t.Errorf("outcome %+v, errors %v and %v", outcome, err, readErr)
			} else if slices.ContainsFunc(result.Rows, func(row kv.Row) bool { return row.Counter != result.Rows[0].Counter }) {
				t.Errorf("rows %+v, expected equal counters", result.Rows)
			}
		})
	}
	calls.Wait()
	clienttest.RequireCounter(t, c, "d", callCount)
}

func testFunctionError(t *testing.T, c *client.Client) {
	errTaken := errors.New("seat is taken")
	takeSeat := func(txn *client.Txn) error {
		txn.SetFingerprint("take the seat")
		row, err := txn.Get("seat")
		txn.Put("seat", []byte("taken"))
		if row.Exists() {
			return errTaken
		}
		return err
	}
	for _, expectedDuplicate := range []bool{false, true} {
		if outcome, err := c.Transact(t.Context(), "first", takeSeat); err != nil || outcome.Status != kv.StatusCommitted || outcome.IsDuplicate != expectedDuplicate {
			t.Fatalf("outcome %+v, error %v; expected committed with IsDuplicate %t", outcome, err, expectedDuplicate)
		}
	}
	if _, err := c.Transact(t.Context(), "second", takeSeat); !errors.Is(err, errTaken) {
		t.Fatalf("error %v, expected %v", err, errTaken)
	}
}

func testRerunAndReuse(t *testing.T, c *client.Client) {
	// takeFirstFreeSeat reads and writes other keys in a rerun, which sees its own commit.
	takeFirstFreeSeat := func(train string) func(*client.Txn) error {
		return func(txn *client.Txn) error {
			txn.SetFingerprint(train)
			for seat := 0; ; seat++ {
				key := fmt.Sprint(train, "/", seat)
				if row, err := txn.Get(key); err != nil || !row.Exists() {
					txn.Put(key, nil)
					return err
				}
			}
		}
	}
	writeWithoutReading := func(key string) func(*client.Txn) error {
		return func(txn *client.Txn) error { txn.Put(key, nil); return nil }
	}
	for transactionID, newFunction := range map[string]func(string) func(*client.Txn) error{"reading": takeFirstFreeSeat, "blind": writeWithoutReading} {
		for _, expectedDuplicate := range []bool{false, true} {
			outcome, err := c.Transact(t.Context(), transactionID, newFunction("train-1"))
			expectedRerun := expectedDuplicate && transactionID == "reading"
			if err != nil || outcome.Status != kv.StatusCommitted || outcome.IsDuplicate != expectedDuplicate || outcome.IsRerun != expectedRerun {
				t.Errorf("%s: outcome %+v, error %v; expected committed with IsDuplicate %t and IsRerun %t", transactionID, outcome, err, expectedDuplicate, expectedRerun)
			}
		}
		_, err := c.Transact(t.Context(), transactionID, newFunction("train-2"))
		if mismatch, found := errors.AsType[*client.MismatchError](err); !found || mismatch.Outcome.Status != kv.StatusCommitted {
			t.Errorf("%s: error %v for other keys, expected a mismatch", transactionID, err)
		}
	}
}

func testCanceledTransact(t *testing.T, c *client.Client) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := c.Transact(ctx, "canceled", func(txn *client.Txn) error {
		txn.Put("canceled", nil)
		cancel()
		return nil
	})
	if outcome, _ := c.ResolveOutcome(t.Context(), "canceled"); !errors.Is(err, context.Canceled) || outcome.Status != kv.StatusAborted {
		t.Fatalf("error %v and outcome %v, expected a canceled call that did not commit", err, outcome.Status)
	}
}

func testStatelessTransaction(t *testing.T, c *client.Client) {
	clienttest.Commit(t, c, kv.PutCounter("stateless", 1, 0, 10))
	var token []byte
	for _, expected := range []kv.Status{kv.StatusRefused, kv.StatusCommitted} {
		rows, fetchToken, err := c.Fetch(t.Context(), token, "stateless")
		if err != nil {
			t.Fatal(err)
		}
		if expected == kv.StatusRefused {
			clienttest.Commit(t, c, kv.Add("stateless", 2))
		}
		var outcome kv.Outcome
		outcome, token, err = c.CommitFetched(t.Context(), fetchToken, "stateless", kv.PutCounter("stateless", 2*rows[0].Counter, 0, 10))
		if err != nil || outcome.Status != expected {
			t.Fatalf("outcome %+v, error %v; expected %v", outcome, err, expected)
		}
		if expected == kv.StatusRefused {
			requireRetryTokenIsInvalid(t, c, token)
		}
	}
	clienttest.RequireCounter(t, c, "stateless", 6)
}

func requireRetryTokenIsInvalid(t *testing.T, c *client.Client, retryToken []byte) {
	t.Helper()
	_, _, commitErr := c.CommitFetched(t.Context(), retryToken, "stateless", kv.Delete("stateless"))
	_, _, validateErr := c.Validate(t.Context(), retryToken, "stateless")
	if !errors.Is(commitErr, kv.ErrInvalid) || !errors.Is(validateErr, kv.ErrInvalid) {
		t.Fatalf("with a retry token, CommitFetched returned %v and Validate %v; expected ErrInvalid", commitErr, validateErr)
	}
}

func testScan(t *testing.T, c *client.Client) {
	var expected, actual []string
	var puts []kv.Operation
	for index := range 250 {
		expected = append(expected, fmt.Sprintf("scan/%03d", index))
		puts = append(puts, kv.Put(expected[index], nil))
	}
	clienttest.Commit(t, c, puts...)
	request := client.ScanRequest{Prefix: "scan/", Limit: 40}
	for hasMore := true; hasMore; hasMore = request.StartAfter != "" {
		page, err := c.Scan(t.Context(), request)
		if err != nil {
			t.Fatal(err)
		}
		for _, entry := range page.Entries {
			actual = append(actual, entry.Key)
		}
		request.StartAfter = page.NextStartAfter
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("keys %v, expected %v", actual, expected)
	}
}

func testAllocations(t *testing.T, c *client.Client) {
	const callCount = 1000
	var calls sync.WaitGroup
	keys, operations := []string{"a", "b"}, []kv.Operation{kv.Put("reused", nil)}
	onOutcome, onBounds := func(kv.Outcome, error) { calls.Done() }, func([]kv.Bounds, error) { calls.Done() }
	allocationCount := testing.AllocsPerRun(20, func() {
		calls.Add(2 * callCount)
		for range callCount {
			c.CommitAsync(client.CallOptions{}, "reused", operations, onOutcome)
			c.GetBoundsAsync(client.CallOptions{}, keys, onBounds)
		}
		calls.Wait()
	})
	// The pools still grow whenever more calls than before are in flight.
	if allocationCount >= callCount {
		t.Errorf("%v allocations for %d calls of each method, expected none per call", allocationCount, callCount)
	}
}

func testInvalidRequests(t *testing.T, c *client.Client) {
	_, emptyIDErr := c.Commit(t.Context(), "", kv.Delete("key"))
	_, longKeyErr := c.Commit(t.Context(), "id", kv.Delete(strings.Repeat("k", kv.MaxKeyBytes+1)))
	_, noKeysErr := c.Read(t.Context())
	_, encodingErr := c.GetBounds(t.Context(), "\xff")
	_, limitErr := c.Scan(t.Context(), client.ScanRequest{Limit: -1})
	_, _, tokenErr := c.Fetch(t.Context(), []byte("token"), "key")
	_, transactErr := c.Transact(t.Context(), "invalid", func(txn *client.Txn) error {
		txn.Put("key", make([]byte, kv.MaxValueBytes+1))
		return nil
	})
	for index, err := range []error{emptyIDErr, longKeyErr, noKeysErr, encodingErr, limitErr, tokenErr, transactErr} {
		if !errors.Is(err, kv.ErrInvalid) {
			t.Errorf("call %d: error %v, expected ErrInvalid", index, err)
		}
	}
}

func TestAsyncCommitsSurviveLeaderCrash(t *testing.T) {
	const callCount = 20_000
	testCluster := clustertest.Start(t, 2)
	c := clienttest.Open(t, testCluster.GetConfig().Path)
	clienttest.Commit(t, c, kv.PutCounter("total", 0, 0, math.MaxInt64))
	var calls sync.WaitGroup
	var committedCount atomic.Int64
	calls.Add(callCount)
	for index := range callCount {
		if index == callCount/2 {
			if err := testCluster.Kill(0, 4); err != nil {
				t.Fatal(err)
			}
		}
		c.CommitAsync(client.CallOptions{}, fmt.Sprint("id-", index), []kv.Operation{kv.Add("total", 1)}, func(outcome kv.Outcome, err error) {
			defer calls.Done()
			if outcome.Status == kv.StatusCommitted {
				committedCount.Add(1)
			} else if err != nil || outcome.Status != kv.StatusRefused {
				t.Errorf("outcome %+v, error %v; expected committed or refused", outcome, err)
			}
		})
	}
	calls.Wait()
	if committedCount.Load() == 0 {
		t.Error("no call committed")
	}
	clienttest.RequireCounter(t, c, "total", committedCount.Load())
}

func TestWrongTokenStoppedClusterAndClosedClient(t *testing.T) {
	testCluster := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true})
	config := testCluster.GetConfig()
	unauthorizedClient, err := client.Open(config.Path, client.Config{Token: "wrong"})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := unauthorizedClient.Read(t.Context(), "key"); !errors.Is(err, client.ErrDenied) {
		t.Errorf("error %v, expected ErrDenied", err)
	}
	unauthorizedClient.Close()
	if _, err := unauthorizedClient.Commit(t.Context(), "id"); !errors.Is(err, client.ErrClosed) {
		t.Errorf("error %v, expected ErrClosed", err)
	}
	if err := testCluster.Kill(config.GetAllNodes()...); err != nil {
		t.Fatal(err)
	}
	if outcome, err := clienttest.Open(t, config.Path).Commit(t.Context(), "id"); err != nil || outcome.Refusal != kv.RefusalUnreachable {
		t.Errorf("outcome %+v, error %v; expected refused as unreachable", outcome, err)
	}
}
