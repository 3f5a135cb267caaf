package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/transact"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/kv"
)

// The methods in this file are the steps of Transact for a gateway that keeps no state between
// them. An opaque token carries the transaction's priority and reads, and works through any client
// of the cluster. An empty token starts a transaction. Each step returns the token for the next.
// After a refusal or a cancellation, that token starts a new attempt with the same priority and fingerprint, and no reads.
// The reads of a token from another cluster cause a conflict.

// stepResult is the result of a step, with the token for the next.
type stepResult[T any] struct {
	value T
	token []byte
	// isUnknown is true if the step had no result, and a commit request of the transaction may take effect.
	isUnknown bool
}

func (c *Client) decodeToken(token []byte) (*session.ReadSet, error) {
	reads, err := session.DecodeReadSet(slices.Clone(token), c.clusterID, c.pool.GetKeyspace().GetShardCount())
	if err == nil {
		reads.MarkImported()
	}
	return reads, err
}

// runStep runs step on loop. operations are those of a commit, and nil for any other step. If the call is canceled or
// cannot start, the token of the result starts another attempt.
func runStep[T any](ctx context.Context, c *Client, loop *driver.Loop, token []byte, operations []kv.Operation, step func(*session.Session, CallOptions, *session.ReadSet, func(T, error))) (stepResult[T], error) {
	reads, err := c.decodeToken(token)
	if err != nil {
		return stepResult[T]{token: token}, err
	}
	result, err := driver.CallWithOptions(ctx, loop, c.getOptions(ctx), func(s *session.Session, options CallOptions, done func(stepResult[T], error)) {
		step(s, options, reads, func(value T, err error) { done(stepResult[T]{value: value, token: reads.Encode(c.clusterID)}, err) })
	})
	if result.token == nil {
		// The loop may still use reads. The token has been decoded once, so this cannot fail.
		retry, _ := c.decodeToken(token)
		isCanceledCommit := operations != nil && errors.Is(err, context.Canceled)
		result.isUnknown = retry.AbandonStep(c.options.WasUnknown || isCanceledCommit, operations)
		result.token = retry.Encode(c.clusterID)
	}
	return result, err
}

var errRetryToken = fmt.Errorf("%w: token is a retry token without reads; pass it to Fetch, and use the token that Fetch returns", kv.ErrInvalid)

// runFinalStep is runStep for a step that validates the reads. It refuses a retry token, with which
// results of the previous attempt's stale rows would pass validation.
func runFinalStep(ctx context.Context, c *Client, transactionID string, token []byte, operations []kv.Operation, step func(*session.Session, CallOptions, *session.ReadSet, func(kv.Outcome, error))) (kv.Outcome, []byte, error) {
	options := c.options
	options.WasUnknown = options.WasUnknown || c.wasUnknown(transactionID)
	result, err := runStep(ctx, c.WithOptions(options), c.getTransactionLoop(transactionID), token, operations, func(s *session.Session, options CallOptions, reads *session.ReadSet, done func(kv.Outcome, error)) {
		if reads.IsRetry() && !reads.HasReads() {
			done(kv.Outcome{}, errRetryToken)
			return
		}
		step(s, options, reads, done)
	})
	if result.isUnknown {
		result.value.Status = kv.StatusUnknown
	}
	return c.recordOutcome(transactionID, revealExpiry(result.value, err, options.WasUnknown)), result.token, err
}

// NewToken returns a token for the first step of a transaction, with the effect of Txn.SetFingerprint.
func (c *Client) NewToken(fingerprint string) []byte {
	var reads session.ReadSet
	reads.SetFingerprint(fingerprint)
	return reads.Encode(c.clusterID)
}

// Fetch reads keys in the transaction of token. The rows are provisional until CommitFetched or
// Validate succeeds, and have a zero Version. After a *RefusedError, discard all rows of the attempt.
// An attempt that reads nothing passes its retry token without keys.
func (c *Client) Fetch(ctx context.Context, token []byte, keys ...string) (rows []kv.Row, nextToken []byte, err error) {
	if len(keys) == 0 && len(token) > 0 {
		reads, err := c.decodeToken(token)
		if err != nil {
			return nil, token, err
		}
		reads.BeginAttemptWithoutReads()
		return nil, reads.Encode(c.clusterID), nil
	}
	if err := kv.ValidateKeys(keys); err != nil {
		return nil, token, err
	}
	keys = slices.Clone(keys)
	result, err := runStep(ctx, c, c.getKeyLoop(keys[0]), token, nil, func(s *session.Session, options CallOptions, reads *session.ReadSet, done func([]kv.Row, error)) {
		s.Fetch(options, reads, keys, func(rows []kv.Row, err error) {
			// A canceled call would otherwise hold a hot row until its lease expires.
			if driver.IsCanceled(ctx) {
				s.Release(reads)
			}
			done(rows, err)
		})
	})
	return result.value, result.token, err
}

// CommitFetched commits operations if everything that token has fetched is still current. If the
// outcome is not final, fetch again with retryToken, and commit with the same transactionID. If ctx
// is canceled, the caller must not modify operations afterwards.
func (c *Client) CommitFetched(ctx context.Context, token []byte, transactionID string, operations ...kv.Operation) (outcome kv.Outcome, retryToken []byte, err error) {
	if err := kv.ValidateTransactionID(transactionID); err != nil {
		return kv.Outcome{}, token, err
	}
	if err := transact.ValidateOperations(operations); err != nil {
		return kv.Outcome{}, token, err
	}
	if operations == nil {
		operations = []kv.Operation{} // For runStep, nil means a step other than a commit.
	}
	return runFinalStep(ctx, c, transactionID, token, operations, func(s *session.Session, options CallOptions, reads *session.ReadSet, done func(kv.Outcome, error)) {
		s.CommitReadSet(options, reads, transactionID, operations, done)
	})
}

// Validate ends a transaction that decides not to commit, and releases its locks. With
// kv.StatusNotFound the decision is valid: the fetched rows were a consistent snapshot, and
// transactionID has no outcome. A final status is the outcome of an earlier request with
// transactionID. After any other status, fetch again with retryToken.
func (c *Client) Validate(ctx context.Context, token []byte, transactionID string) (outcome kv.Outcome, retryToken []byte, err error) {
	if err := kv.ValidateTransactionID(transactionID); err != nil {
		return kv.Outcome{}, token, err
	}
	return runFinalStep(ctx, c, transactionID, token, nil, func(s *session.Session, options CallOptions, reads *session.ReadSet, done func(kv.Outcome, error)) {
		s.ValidateReadSet(options, reads, transactionID, done)
	})
}

// Release abandons the transaction of token, so that waiters need not wait for its advisory locks
// to expire. It does not wait for an answer.
func (c *Client) Release(token []byte) error {
	reads, err := c.decodeToken(token)
	if err != nil {
		return err
	}
	return c.pool.GetLoop(0).PostTask(func(s *session.Session) { s.Release(reads) })
}
