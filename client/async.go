package client

import (
	"errors"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/session/transact"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/kv"
)

// The asynchronous methods never block, and call done exactly once. It runs on one of the client's
// goroutines, or on the caller's if the call cannot start. It must return quickly, and may start
// other asynchronous calls but no blocking ones.

type (
	// TransactCall holds the callbacks of TransactAsync: Run for each attempt, the optional Observe
	// before each commit request, and Done.
	TransactCall = session.TransactCall
	// Attempt is one execution of TransactAsync. Call Fetch and Write as needed and then Finish, all
	// from Run or from a callback of Fetch.
	Attempt = session.Attempt
	// AttemptRecord holds the Reads, Operations and RequestHash of one attempt.
	AttemptRecord = session.AttemptRecord
)

// CommitAsync is Commit with a callback. It copies its arguments and does not allocate.
func (c *Client) CommitAsync(options CallOptions, transactionID string, operations []kv.Operation, done func(kv.Outcome, error)) {
	// The session tracks a commit that reaches it, and only if that fails.
	options.WasUnknown = options.WasUnknown || c.wasUnknown(transactionID)
	err := kv.ValidateTransactionID(transactionID)
	if err == nil {
		err = transact.ValidateOperations(operations)
	}
	if err == nil {
		shard := c.pool.GetKeyspace().GetTransactionShard(transactionID)
		if retryDelay := c.checkShardOverload(options, shard, operations); retryDelay > 0 {
			done(c.recordOutcome(transactionID, kv.Outcome{Status: kv.StatusRefused, Refusal: kv.RefusalOverloaded, RetryAfter: retryDelay, AttemptCount: 1}), nil)
			return
		}
		options = c.applyDefaults(options)
		loop := c.pool.GetLoop(shard)
		loop.CountCommit(shard)
		if err = loop.Commit(options, transactionID, operations, done); errors.Is(err, session.ErrOverloaded) {
			loop.CountRefusal(shard, options.Timeout)
		}
	}
	if err != nil {
		outcome, err := session.GetFailedOutcome(err, options.WasUnknown)
		done(c.recordOutcome(transactionID, outcome), err)
	}
}

// CheckOverload returns the RetryAfter with which a commit of transactionID would now be refused as
// overloaded, or 0. It sends nothing, so a caller can shed load before it builds the transaction. The
// cluster's metrics count a result above 0 as a refused transaction. The end of a hold is exempt, so do not ask for one.
func (c *Client) CheckOverload(options CallOptions, transactionID string) time.Duration {
	options.WasUnknown = options.WasUnknown || c.wasUnknown(transactionID)
	return c.checkShardOverload(options, c.pool.GetKeyspace().GetTransactionShard(transactionID), nil)
}

func (c *Client) checkShardOverload(options CallOptions, shard keyspace.ShardID, operations []kv.Operation) time.Duration {
	if options.WasUnknown || kv.EndsHold(operations) {
		return 0
	}
	loop, timeout := c.pool.GetLoop(shard), c.applyDefaults(options).Timeout
	retryDelay := loop.CheckOverload(shard, timeout)
	if retryDelay > 0 {
		loop.CountRefusal(shard, timeout)
	}
	return retryDelay
}

// GetBoundsAsync is GetBounds with a callback. It copies keys and does not allocate. The bounds are
// valid only during the callback.
func (c *Client) GetBoundsAsync(options CallOptions, keys []string, done func([]kv.Bounds, error)) {
	err := kv.ValidateKeys(keys)
	if err == nil {
		err = c.getKeyLoop(keys[0]).GetBounds(c.applyDefaults(options), keys, done)
	}
	if err != nil {
		done(nil, err)
	}
}

// ReadAsync is Read with a callback. It copies the slice keys, but not the memory of its strings.
func (c *Client) ReadAsync(options CallOptions, keys []string, done func(ReadResult, error)) {
	keys = slices.Clone(keys)
	err := kv.ValidateKeys(keys)
	if err == nil {
		err = c.getKeyLoop(keys[0]).PostCall(c.applyDefaults(options), func(s *session.Session, options CallOptions) { s.Read(options, keys, done) })
	}
	if err != nil {
		done(ReadResult{}, err)
	}
}

// GetOutcomeAsync is GetOutcome with a callback.
func (c *Client) GetOutcomeAsync(options CallOptions, transactionID string, done func(kv.Outcome, error)) {
	options.WasUnknown = false // A failed lookup is always an error.
	c.postTransactionCall(c.getTransactionLoop(transactionID), options, transactionID, done, func(s *session.Session, options CallOptions) { s.GetOutcome(options, transactionID, done) })
}

// ResolveOutcomeAsync is ResolveOutcome with a callback.
func (c *Client) ResolveOutcomeAsync(options CallOptions, transactionID string, done func(kv.Outcome, error)) {
	// Its status is never refused, and WasUnknown would only make it wait for an unreachable shard.
	_, done = c.trackCall(options, transactionID, done)
	c.postTransactionCall(c.getTransactionLoop(transactionID), options, transactionID, done, func(s *session.Session, options CallOptions) { s.ResolveOutcome(options, transactionID, done) })
}

// TransactAsync is Transact with callbacks. It retains the keys and values given to each Attempt.
func (c *Client) TransactAsync(options CallOptions, transactionID string, call TransactCall) {
	c.startTransaction(c.getTransactionLoop(transactionID), options, transactionID, call)
}

func (c *Client) startTransaction(loop *driver.Loop, options CallOptions, transactionID string, call TransactCall) {
	options, call.Done = c.trackCall(options, transactionID, call.Done)
	c.postTransactionCall(loop, options, transactionID, call.Done, func(s *session.Session, options CallOptions) { s.Transact(options, transactionID, call) })
}

func (c *Client) postTransactionCall(loop *driver.Loop, options CallOptions, transactionID string, done func(kv.Outcome, error), start func(*session.Session, CallOptions)) {
	err := kv.ValidateTransactionID(transactionID)
	if err == nil {
		err = loop.PostCall(c.applyDefaults(options), start)
	}
	switch {
	case err == nil:
	case options.WasUnknown:
		done(session.GetFailedOutcome(err, true))
	default:
		done(kv.Outcome{}, err)
	}
}
