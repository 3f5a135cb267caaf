package client

import (
	"context"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/net/driver"
	"github.com/puckett-rail/puckett/kv"
)

// Txn is one attempt of Transact. It is valid only during the call of the function, and is not
// safe for concurrent use.
type Txn struct {
	ctx     context.Context
	loop    *driver.Loop
	attempt *session.Attempt
	// operations have not been passed to attempt yet.
	operations []kv.Operation
	// fingerprint is empty unless SetFingerprint was called.
	fingerprint string
}

// transactEvent is either a new attempt or the result of the call.
type transactEvent struct {
	attempt *session.Attempt
	outcome kv.Outcome
	err     error
}

// Transact runs function and commits its writes if everything that it read is still current. After
// a conflict it runs function again, so function must have no side effects, and must tolerate
// inconsistent reads in an attempt that will not commit.
//
// If function returns an error, nothing is written. Transact returns that error, with kv.StatusNotFound, once the
// reads that caused it have validated. If an earlier request with transactionID could still commit, it first aborts
// the ID, and the status is kv.StatusAborted.
//
// If transactionID already has an outcome, Transact returns that if this call has recorded it, or one with the same
// fingerprint, or without fingerprints one with the same operations. Otherwise the error is a *MismatchError.
func (c *Client) Transact(ctx context.Context, transactionID string, function func(*Txn) error) (kv.Outcome, error) {
	// All attempts belong to this loop, even after a migration has given the ID to another.
	loop, events := c.getTransactionLoop(transactionID), make(chan transactEvent, 1)
	c.startTransaction(loop, c.getOptions(ctx), transactionID, TransactCall{
		Run:  func(attempt *Attempt) { events <- transactEvent{attempt: attempt} },
		Done: func(outcome kv.Outcome, err error) { events <- transactEvent{outcome: outcome, err: err} },
	})
	for {
		event, err := driver.Receive(ctx, events)
		if err != nil {
			return c.markCanceled(transactionID, kv.Outcome{}, err)
		}
		if event.attempt == nil {
			return event.outcome, event.err
		}
		txn := &Txn{ctx: ctx, loop: loop, attempt: event.attempt}
		if err := txn.finishAttempt(function(txn)); err != nil {
			return c.recordOutcome(transactionID, kv.Outcome{Status: kv.StatusUnknown}), err
		}
	}
}

// finishAttempt ends the attempt, unless it returns an error. It abandons the attempt of a canceled
// call, which must not commit.
func (t *Txn) finishAttempt(functionErr error) error {
	if driver.IsCanceled(t.ctx) {
		// If the client is closed too, the advisory locks expire by themselves.
		_ = t.loop.PostTask(func(*session.Session) { t.attempt.Abandon() })
		return t.ctx.Err()
	}
	transferState := t.takeState()
	return t.loop.PostTask(func(*session.Session) {
		transferState()
		t.attempt.Finish(functionErr)
	})
}

// takeState returns a function that passes the buffered state to the attempt. It must run on t.loop.
func (t *Txn) takeState() func() {
	operations, fingerprint := t.operations, t.fingerprint
	t.operations = nil
	return func() {
		t.attempt.SetFingerprint(fingerprint)
		t.attempt.Write(operations...)
	}
}

// SetFingerprint describes the request that the transaction serves, such as its parameters. Call it first in the
// function. The outcome of an earlier call with the ID and the same fingerprint is then returned as a duplicate,
// whatever the function does this time. Without a fingerprint, the operations must equal the recorded ones.
func (t *Txn) SetFingerprint(fingerprint string) { t.fingerprint = fingerprint }

// Get reads one key. See GetMany.
func (t *Txn) Get(key string) (kv.Row, error) {
	rows, err := t.GetMany(key)
	if err != nil {
		return kv.Row{}, err
	}
	return rows[0], nil
}

// GetMany reads keys in parallel, and returns their rows in the same order. The rows include the
// transaction's earlier writes, have a zero Version, and must not be modified. A row that the transaction has
// replaced is not read from the store, so its put does not become an update. The function should return any error.
func (t *Txn) GetMany(keys ...string) ([]kv.Row, error) {
	return t.fetchRows((*session.Attempt).Fetch, keys)
}

// GetCommittedRows is GetMany for rows with their Version, and without the transaction's own writes. On a hot key it
// needs more attempts, because it accepts no row whose writer is undecided.
func (t *Txn) GetCommittedRows(keys ...string) ([]kv.Row, error) {
	return t.fetchRows(session.FetchCommitted, keys)
}

func (t *Txn) fetchRows(fetch func(*session.Attempt, []string, session.RowsCallback), keys []string) ([]kv.Row, error) {
	keys, transferState := slices.Clone(keys), t.takeState()
	return driver.Call(t.ctx, t.loop, func(_ *session.Session, done func([]kv.Row, error)) {
		transferState()
		fetch(t.attempt, keys, done)
	})
}

// Write appends operations, which apply in order at commit. It copies their values. A guard that
// fails rejects the transaction.
func (t *Txn) Write(operations ...kv.Operation) {
	for _, operation := range operations {
		operation.Value = slices.Clone(operation.Value)
		t.operations = append(t.operations, operation)
	}
}

// Put writes kv.Put.
func (t *Txn) Put(key string, value []byte) { t.Write(kv.Put(key, value)) }

// Add writes kv.Add.
func (t *Txn) Add(key string, delta int64) { t.Write(kv.Add(key, delta)) }

// Delete writes kv.Delete.
func (t *Txn) Delete(key string) { t.Write(kv.Delete(key)) }
