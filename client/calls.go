package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/kv"
)

type (
	// ReadResult holds the Rows of a Read in the order of its keys, its Timestamp and its AttemptCount.
	ReadResult = session.ReadResult
	// ScanRequest selects up to Limit rows (default 1,000) with Prefix and a key above StartAfter and below EndBefore.
	// IsReverse returns the highest keys first, and does not swap those bounds.
	ScanRequest = session.ScanRequest
	// ScanPage holds Entries in the order of the scan. request.ContinueAfter(page.GetLastKey()) returns the next request, and
	// false after the last page. That key is in NextStartAfter, or for a reverse scan in NextEndBefore.
	ScanPage = session.ScanPage
)

// Commit applies operations atomically and in order, at most once for transactionID. A repeated
// call returns the recorded outcome. If ctx is canceled, the status is kv.StatusUnknown.
func (c *Client) Commit(ctx context.Context, transactionID string, operations ...kv.Operation) (kv.Outcome, error) {
	outcome, err := driver.Await(ctx, func(done func(kv.Outcome, error)) { c.CommitAsync(c.getOptions(ctx), transactionID, operations, done) })
	return c.markCanceled(transactionID, outcome, err)
}

// markCanceled gives a write whose context was canceled the status kv.StatusUnknown.
func (c *Client) markCanceled(transactionID string, outcome kv.Outcome, err error) (kv.Outcome, error) {
	if errors.Is(err, context.Canceled) {
		outcome = c.recordOutcome(transactionID, kv.Outcome{Status: kv.StatusUnknown})
	}
	return outcome, err
}

// GetOutcome returns the recorded outcome of transactionID, or the non-final kv.StatusNotFound. It waits for the
// decision of an attempt in progress, and has no side effect. Without an answer, the error wraps a *RefusedError.
func (c *Client) GetOutcome(ctx context.Context, transactionID string) (kv.Outcome, error) {
	return driver.Await(ctx, func(done func(kv.Outcome, error)) { c.GetOutcomeAsync(c.getOptions(ctx), transactionID, done) })
}

// ResolveOutcome returns the final outcome of transactionID. An ID without one becomes
// kv.StatusAborted and never commits. After kv.StatusUnknown, the only other status, call again.
func (c *Client) ResolveOutcome(ctx context.Context, transactionID string) (kv.Outcome, error) {
	outcome, err := driver.Await(ctx, func(done func(kv.Outcome, error)) { c.ResolveOutcomeAsync(c.getOptions(ctx), transactionID, done) })
	return c.markCanceled(transactionID, outcome, err)
}

// Read returns a strictly serializable snapshot of keys.
func (c *Client) Read(ctx context.Context, keys ...string) (ReadResult, error) {
	return driver.Await(ctx, func(done func(ReadResult, error)) { c.ReadAsync(c.getOptions(ctx), keys, done) })
}

// GetBounds returns the lowest and highest possible value of each counter. It never waits for a lock.
func (c *Client) GetBounds(ctx context.Context, keys ...string) ([]kv.Bounds, error) {
	return driver.Await(ctx, func(done func([]kv.Bounds, error)) {
		c.GetBoundsAsync(c.getOptions(ctx), keys, func(bounds []kv.Bounds, err error) { done(slices.Clone(bounds), err) })
	})
}

// Scan returns one page of committed rows. A scan includes every commit acknowledged before it
// began, but is not a snapshot; see OpenSnapshot. A prefix with a complete {tag} reads one shard, any other all shards.
func (c *Client) Scan(ctx context.Context, request ScanRequest) (ScanPage, error) {
	if err := request.Validate(); err != nil {
		return ScanPage{}, err
	}
	return driver.CallWithOptions(ctx, c.getKeyLoop(request.Prefix), c.getOptions(ctx), func(s *session.Session, options CallOptions, done func(ScanPage, error)) {
		s.Scan(options, request, done)
	})
}

// ScanShard is Scan for the keys for which GetShard returns shard, which is below GetShardCount. It lets a bulk
// reader scan the shards in parallel.
func (c *Client) ScanShard(ctx context.Context, shard int, request ScanRequest) (ScanPage, error) {
	if shard < 0 || shard >= c.GetShardCount() {
		return ScanPage{}, fmt.Errorf("%w: shard is %d, expected 0 to %d", kv.ErrInvalid, shard, c.GetShardCount()-1)
	}
	if err := request.Validate(); err != nil {
		return ScanPage{}, err
	}
	return driver.CallWithOptions(ctx, c.pool.GetLoop(keyspace.ShardID(shard)), c.getOptions(ctx), func(s *session.Session, options CallOptions, done func(ScanPage, error)) {
		s.ScanShard(options, keyspace.ShardID(shard), request, done)
	})
}

// ListImportIDs returns the recorded transaction IDs of 'puckett import' that start with tag, such as "{bulk0}".
// That command needs them to recognize an earlier import. No other IDs can be listed.
func (c *Client) ListImportIDs(ctx context.Context, tag string) ([]string, error) {
	if err := kv.ValidateTransactionID(tag); err != nil {
		return nil, err
	}
	return driver.CallWithOptions(ctx, c.getTransactionLoop(tag), c.getOptions(ctx), func(s *session.Session, options CallOptions, done func([]string, error)) {
		s.ListImportIDs(options, tag, done)
	})
}
