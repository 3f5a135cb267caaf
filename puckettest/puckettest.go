// Package puckettest starts a real cluster for the tests of a program that uses Puckett.
//
//	func TestAbandonedCart(t *testing.T) {
//		cluster := puckettest.Start(t, 2)
//		cluster.Commit(kv.PutCounter("seats", 10, 0, 10))
//		cartID := holdSeats(cluster.Client) // The code under test.
//		cluster.ExpireHold(cartID)
//	}
//
// The nodes are child processes that run the test binary, so nothing has to be installed or built, and they have the version of the
// module. They run the initializers of some of that binary's packages, but neither TestMain nor a test. Import it only in tests.
package puckettest

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/bulk"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// waitTimeout limits each method, and is long enough for a busy machine.
	waitTimeout  = 2 * time.Minute
	pollInterval = 5 * time.Millisecond
	// concurrentExtensionCount limits the commits of ExpireAllHolds.
	concurrentExtensionCount = 256
)

// Cluster is a serving loopback cluster with three nodes for each shard. Its methods fail the test after an error, so only the
// test's goroutine may call them.
type Cluster struct {
	// Client is open until the test ends.
	Client *client.Client
	// Path is the cluster file, for client.Open and PUCKETT_CLUSTER. URL is the API of one node, for other clients.
	Path, URL string

	tb testing.TB
}

// Start returns an empty cluster of shardCount shards, whose processes and files end with the test. Parallel tests may each have one.
func Start(tb testing.TB, shardCount int) *Cluster {
	tb.Helper()
	c := &Cluster{tb: tb}
	ctx, cancel := c.newContext()
	defer cancel()
	temporary, err := cluster.StartTemporary(ctx, tb.TempDir(), clusterfile.Layout{ShardCount: shardCount}, cluster.Options{})
	c.requireSuccess("start the cluster", err)
	config := temporary.GetConfig()
	tb.Cleanup(func() {
		clustertest.PrintLogsAfterFailure(tb, config)
		c.requireSuccess("stop the cluster", temporary.Close())
	})
	if err := temporary.WaitForPreferredLeaders(ctx); err != nil {
		tb.Log(err) // The cluster serves with any leader.
	}
	c.Path, c.URL = config.Path, config.GetURL(0)
	c.Client, err = client.Open(c.Path, client.Config{})
	c.requireSuccess("open the client", err)
	tb.Cleanup(c.Client.Close)
	return c
}

func (c *Cluster) newContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), waitTimeout)
}

func (c *Cluster) requireSuccess(action string, err error) {
	if c.tb.Helper(); err != nil {
		c.tb.Fatalf("%s: %v", action, err)
	}
}

// Commit requires operations to commit, under a new transaction ID.
func (c *Cluster) Commit(operations ...kv.Operation) kv.Outcome {
	c.tb.Helper()
	outcome := c.commitOperations(operations)
	if outcome.Status != kv.StatusCommitted {
		c.tb.Fatalf("the transaction is %v with %+v, expected a commit", outcome.Status, outcome.Failure)
	}
	return outcome
}

func (c *Cluster) commitOperations(operations []kv.Operation) kv.Outcome {
	c.tb.Helper()
	ctx, cancel := c.newContext()
	defer cancel()
	outcome, err := c.Client.Commit(ctx, client.NewTransactionID(), operations...)
	c.requireSuccess("commit", err)
	return outcome
}

// Read returns the current row of key.
func (c *Cluster) Read(key string) kv.Row {
	c.tb.Helper()
	ctx, cancel := c.newContext()
	defer cancel()
	result, err := c.Client.Read(ctx, key)
	c.requireSuccess("read "+key, err)
	return result.Rows[0]
}

// Import loads a .csv or .jsonl file as 'puckett import' does.
func (c *Cluster) Import(path string) {
	c.tb.Helper()
	ctx, cancel := c.newContext()
	defer cancel()
	format, err := rowfile.SelectFormat("", path)
	c.requireSuccess("import", err)
	file, err := os.Open(path)
	c.requireSuccess("import", err)
	defer file.Close()
	source, err := bulk.Inspect(ctx, file, rowfile.Options{Format: format})
	if err == nil {
		_, err = bulk.Import(ctx, c.Client, source, bulk.ImportOptions{})
	}
	c.requireSuccess("import "+path, err)
}

// ExpireHold makes an active hold expire now, and returns its status once it has been reversed. It is the store's own expiry,
// after an extend_hold of 1 ms, which a change feed shows too.
func (c *Cluster) ExpireHold(holdID string) kv.HoldStatus {
	c.tb.Helper()
	if outcome := c.commitOperations([]kv.Operation{kv.ExtendHold(holdID, time.Millisecond)}); outcome.Status != kv.StatusCommitted {
		c.tb.Fatalf("expire hold %q: its extension is %v with the reason %v, expected an active hold", holdID, outcome.Status, outcome.Failure.Reason)
	}
	return c.awaitHoldEnd(holdID)
}

// ExpireAllHolds is ExpireHold for every hold that is active at the call. It returns the number of those that have expired.
func (c *Cluster) ExpireAllHolds() (expiredCount int) {
	c.tb.Helper()
	ctx, cancel := c.newContext()
	defer cancel()
	snapshot, err := c.Client.OpenSnapshot(ctx)
	c.requireSuccess("open a snapshot", err)
	defer snapshot.Close()
	var holdIDs []string
	var extensions errgroup.Group
	extensions.SetLimit(concurrentExtensionCount)
	err = snapshot.VisitHolds(ctx, func(hold *kv.ActiveHold) error {
		holdID := hold.TransactionID
		holdIDs = append(holdIDs, holdID)
		// A rejection means that the hold has ended meanwhile.
		extensions.Go(func() error {
			_, err := c.Client.Commit(ctx, client.NewTransactionID(), kv.ExtendHold(holdID, time.Millisecond))
			return err
		})
		return nil
	})
	c.requireSuccess("expire the holds", errors.Join(err, extensions.Wait()))
	for _, holdID := range holdIDs {
		if c.awaitHoldEnd(holdID).State == kv.HoldExpired {
			expiredCount++
		}
	}
	return expiredCount
}

func (c *Cluster) awaitHoldEnd(holdID string) (status kv.HoldStatus) {
	c.tb.Helper()
	ctx, cancel := c.newContext()
	defer cancel()
	c.requireSuccess("wait for the end of hold "+holdID, retry.RunUntilSuccess(ctx, pollInterval, func() error {
		outcome, err := c.Client.GetOutcome(ctx, holdID)
		if err != nil || outcome.Hold == nil || !outcome.Hold.State.IsFinal() {
			return errors.Join(err, errors.New("the hold has not ended"))
		}
		status = *outcome.Hold
		return nil
	}))
	return status
}
