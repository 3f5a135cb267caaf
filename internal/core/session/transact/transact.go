package transact

import (
	"cmp"
	"errors"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/session/commit"
	"github.com/puckett-rail/puckett/internal/core/session/exchange"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// Call holds the callbacks of an interactive transaction.
type Call struct {
	// Run starts an attempt, and runs again after each conflict. It must lead to one Attempt.Finish.
	Run func(*Attempt)
	// Observe, if not nil, receives each attempt just before its commit request is sent. It may
	// retain the record.
	Observe func(*AttemptRecord)
	// ObserveAbort, if not nil, runs just before the request that aborts the ID is sent.
	ObserveAbort func()
	// Done receives the outcome. If Finish had an error and its reads validated, Done receives that error and
	// kv.StatusNotFound, with the Timestamp at which the attempt's reads held. If an earlier request could still
	// have committed, the ID is aborted first, and the status is kv.StatusAborted.
	Done commit.OutcomeCallback
}

// AttemptRecord is what one attempt read and asked to commit.
type AttemptRecord struct {
	// Reads are the distinct fetched rows, without the effect of the attempt's own operations.
	Reads      []kv.Entry
	Operations []kv.Operation
	// RequestHash is the kv.Outcome.RequestHash if this attempt is the one recorded.
	RequestHash uint64
}

type transaction struct {
	Call
	runner        *Runner
	scope         exchange.Scope
	transactionID string
	reads         ReadSet
	attemptCount  int
	// identity is that of the last attempt that has finished.
	identity requestIdentity
	// lacksIdentity is true if that attempt has no fingerprint, and a failed fetch has left its operations unknown.
	lacksIdentity bool
	// previousReads are those of the last attempt that fetched anything.
	previousReads []kv.Entry
}

// Attempt is one execution of an interactive transaction. It allows one Fetch at a time.
type Attempt struct {
	transaction *transaction
	record      AttemptRecord
	// readIndexes maps a key to its index in record.Reads.
	readIndexes map[string]int
	// prefetchedRows has the rows that were fetched, but that the function has not requested.
	prefetchedRows map[string]prefetchedRow
	// holdStates says, for each released hold that has been read, whether it was active.
	holdStates map[string]bool
	// fetchErr is the error of a failed Fetch, which takes precedence over the argument of Finish.
	fetchErr    error
	isAbandoned bool
}

// Transact runs an interactive transaction, and reruns it after each conflict with the priority of
// its first attempt.
func (r *Runner) Transact(options exchange.Options, transactionID string, call Call) {
	t := &transaction{Call: call, runner: r, scope: r.router.NewScope(options), transactionID: transactionID}
	t.reads = ReadSet{owner: r.router.NewOwner(), wasUnknown: options.WasUnknown, traceparent: exchange.GetTraceparent(&options)}
	t.startAttempt()
}

func (t *transaction) startAttempt() {
	t.Run(&Attempt{transaction: t, readIndexes: map[string]int{}})
}

func (t *transaction) handleAttemptResult(c attemptResult) {
	t.attemptCount += max(c.outcome.AttemptCount, 1)
	if c.isConflict && t.runner.router.GetTime() < t.scope.Deadline {
		t.startAttempt()
		return
	}
	t.runner.checkRefusal(t.scope, &t.reads, t.transactionID, t.identity, c, func(c attemptResult) {
		if _, isMismatch := errors.AsType[*exchange.MismatchError](c.err); isMismatch && t.lacksIdentity {
			// The ID has an outcome, which a retry that can read may find to be its own.
			c = attemptResult{outcome: kv.Outcome{Status: kv.StatusUnknown}}
		}
		c.outcome.AttemptCount = t.attemptCount
		t.runner.router.RecordCall(t.reads.lastShard, &t.scope, c.outcome.Status)
		t.Done(c.outcome, c.err)
	})
}

// confirmError ends the attempt with functionErr, if its reads are valid and no request can commit the ID.
func (t *transaction) confirmError(functionErr error) {
	t.runner.validateAttempt(t.scope, &t.reads, t.transactionID, func(c attemptResult) {
		switch {
		case c.outcome.Status == kv.StatusNotFound:
			c.err = functionErr
		case c.needsResolution && exchange.GetRefusal(functionErr) == kv.RefusalNone:
			// After a refusal that the function has passed on, its caller retries with the same ID instead.
			t.abortID(functionErr)
			return
		}
		t.handleAttemptResult(c)
	})
}

// abortID keeps a delayed commit request from taking effect after the caller has reported functionErr.
func (t *transaction) abortID(functionErr error) {
	if t.ObserveAbort != nil {
		t.ObserveAbort()
	}
	router := t.runner.router
	spec := exchange.Spec{Scope: t.scope, Shard: router.GetKeyspace().GetTransactionShard(t.transactionID), IsContinuation: true}
	spec.Handler = exchange.HandlerFunc(func(_ int, response *wire.Response, _ bool) {
		c := getLookupResult(response, &t.reads, 0)
		if c.outcome.Status == kv.StatusAborted {
			c.err = functionErr
		}
		t.handleAttemptResult(c)
	})
	router.StartExchange(spec, &wire.Request{Owner: router.NewOwner(), Body: &wire.ResolveRequest{TransactionID: t.transactionID}})
}

// Fetch reads keys in parallel. The rows include the effect of earlier Write calls, and have a
// zero Version. A repeated key is not read again, and neither is one that Write has replaced. After an error, call Finish.
func (a *Attempt) Fetch(keys []string, done RowsCallback) {
	storedKeys, err := a.selectStoredKeys(keys)
	a.fetchErr = cmp.Or(a.fetchErr, err)
	a.fetchStoredKeys(keys, storedKeys, done)
}

// fetchStoredKeys adds storedKeys, a subset of keys, to the read set.
func (a *Attempt) fetchStoredKeys(keys, storedKeys []string, done RowsCallback) {
	t := a.transaction
	if a.fetchErr == nil && len(keys) > 0 {
		a.fetchErr = kv.ValidateKeys(keys)
	}
	for _, key := range storedKeys {
		a.usePrefetchedRow(key)
	}
	newKeys := slices.DeleteFunc(slices.Clone(storedKeys), a.hasRead)
	if a.fetchErr != nil || len(newKeys) == 0 {
		a.finishFetch(keys, done)
		return
	}
	requestedCount, earlierStamps, earlierClock := len(newKeys), t.reads.stamps, t.reads.highestClock
	newKeys = a.appendPrefetchKeys(newKeys)
	t.runner.fetchRows(t.scope, &t.reads, newKeys, wire.LockExclusive, func(rows []kv.Row, err error) {
		if a.isAbandoned {
			t.runner.Release(&t.reads)
		} else if err != nil && len(newKeys) > requestedCount && !exchange.IsConflict(err) && t.runner.router.GetTime() < t.scope.Deadline {
			// The cause may be the size or the shard of a prefetched key.
			t.previousReads = nil
			a.fetchStoredKeys(keys, storedKeys, done)
			return
		}
		if errors.Is(err, kv.ErrInvalid) {
			// Finish validates the earlier reads, from which the function may have derived keys.
			t.reads.stamps, t.reads.highestClock = earlierStamps, earlierClock
		}
		if a.fetchErr = err; err == nil {
			for index, key := range newKeys[:requestedCount] {
				a.addRead(key, rows[index])
			}
			a.storePrefetchedRows(newKeys[requestedCount:], rows[requestedCount:])
		}
		a.finishFetch(keys, done)
	})
}

func (a *Attempt) addRead(key string, row kv.Row) {
	if !a.hasRead(key) {
		a.readIndexes[key] = len(a.record.Reads)
		a.record.Reads = append(a.record.Reads, kv.Entry{Key: key, Row: row})
		a.transaction.previousReads = a.record.Reads
	}
}

func (a *Attempt) hasRead(key string) bool {
	_, found := a.readIndexes[key]
	return found
}

// getRows applies the attempt's operations to the fetched rows of keys. reversals has those of its releases, by hold ID.
func (a *Attempt) getRows(keys []string, reversals map[string][]kv.Operation) ([]kv.Row, error) {
	if a.fetchErr != nil {
		return nil, a.fetchErr
	}
	entries, entryIndexes := a.record.Reads, a.readIndexes
	if len(a.record.Operations) > 0 {
		entries, entryIndexes = a.copyEntries(keys)
	}
	for index := range a.record.Operations {
		operations := a.record.Operations[index : index+1]
		if operations[0].Kind == kv.OperationReleaseHold {
			operations = reversals[operations[0].Key]
		}
		for _, operation := range operations {
			if err := validateReadAfterChoice(&operation, keys); err != nil {
				a.fetchErr = err
				return nil, err
			}
			if readIndex, found := entryIndexes[operation.Key]; found && !operation.Kind.IsHoldKind() {
				// As in the commit, the put of a row that has been read does not replace it.
				operation.IsUpdate = operation.Kind == kv.OperationPutCounter || operation.Kind == kv.OperationPut
				// A failed guard leaves the row unchanged here, and rejects the commit.
				entries[readIndex].Row.Apply(&operation, kv.UndecidedTimestamp)
			}
		}
	}
	rows := make([]kv.Row, len(keys))
	for index, key := range keys {
		rows[index] = entries[entryIndexes[key]].Row
	}
	return clearVersions(rows), nil
}

// SetFingerprint describes the request that the transaction serves. Only the first fingerprint of a transaction counts.
func (a *Attempt) SetFingerprint(fingerprint string) { a.transaction.reads.SetFingerprint(fingerprint) }

// Write appends operations to the commit request. Their keys and values must not change afterwards.
func (a *Attempt) Write(operations ...kv.Operation) {
	a.record.Operations = append(a.record.Operations, operations...)
}

// Finish commits the attempt if err is nil. Otherwise err is reported only once the reads that led
// to it have validated, and the transaction ID is known to have no outcome. So are invalid keys and operations.
func (a *Attempt) Finish(err error) {
	t := a.transaction
	hasInvalidFetch := errors.Is(a.fetchErr, kv.ErrInvalid)
	if hasInvalidFetch {
		err = a.fetchErr
	} else if err == nil {
		err = ValidateOperations(a.record.Operations)
	}
	for index := 0; err == nil && index < len(a.record.Operations); index++ {
		err = format.ValidateHoldID(t.transactionID, a.record.Operations, index)
	}
	a.releasePrefetchedShards()
	hasFailedFetch := a.fetchErr != nil && !hasInvalidFetch
	t.identity, t.lacksIdentity = requestIdentity{fingerprint: t.reads.fingerprint}, hasFailedFetch && t.reads.fingerprint == 0
	switch {
	case hasFailedFetch:
		t.runner.Release(&t.reads)
		t.handleAttemptResult(newFailedResult(a.fetchErr, &t.reads))
	case err != nil:
		t.confirmError(err)
	default:
		t.identity = t.runner.identifyRequest(&t.reads, a.record.Operations)
		if t.Observe != nil {
			a.record.RequestHash = t.identity.requestHash
			t.Observe(&a.record)
		}
		t.runner.commitAttempt(t.scope, &t.reads, t.transactionID, a.record.Operations, t.identity, t.handleAttemptResult)
	}
}

// FetchCommitted is Fetch for a caller that needs versions. The rows lack the effect of Write. If a row has no version yet, the
// error is a conflict. The methods of Attempt are part of the public SDK, so it is not one.
func FetchCommitted(a *Attempt, keys []string, done RowsCallback) {
	t := a.transaction
	a.fetchStoredKeys(keys, keys, func(rows []kv.Row, err error) {
		if err == nil && t.reads.hasHandoff() && !mutation.IsActive("deletion-accepts-handed-off-row") {
			// The row was handed off before its writer committed. A few conflicts later, the fetch waits instead.
			t.runner.Release(&t.reads)
			t.reads.restartAttempt()
			a.fetchErr = &exchange.RefusedError{Reason: kv.RefusalConflict}
			rows, err = nil, a.fetchErr
		}
		for index := range rows {
			rows[index] = a.record.Reads[a.readIndexes[keys[index]]].Row
		}
		done(rows, err)
	})
}

// Abandon releases the attempt's locks, those of an unfinished Fetch included, and ends the
// transaction without calling Done.
func (a *Attempt) Abandon() {
	a.isAbandoned = true
	a.transaction.runner.Release(&a.transaction.reads)
}
