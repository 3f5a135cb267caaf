package txn

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// caller identifies the request that a response answers.
type caller struct {
	client    wire.Address
	method    wire.Method
	requestID uint64
}

func (e *Engine) encodeResponse(c caller, response *wire.Response) []byte {
	response.Method, response.ID = c.method, c.requestID
	e.scratch = response.Append(e.scratch[:0])
	return e.scratch
}

// sendResponse answers at once. The answer must not depend on the leader's state being current.
func (e *Engine) sendResponse(c caller, response *wire.Response) {
	e.sender.Send(c.client, e.encodeResponse(c, response))
}

// respondAfterBatch answers once the open batch is applied.
func (l *leader) respondAfterBatch(c caller, response *wire.Response) {
	l.sendAfterBatch(c.client, l.encodeResponse(c, response), 0)
}

func (e *Engine) sendNotLeader(c caller) {
	e.sendResponse(c, &wire.Response{Code: wire.CodeNotLeader, Leader: e.leaderReplica, Term: e.term})
}

func (e *Engine) sendRefusal(c caller, reason kv.RefusalReason, attemptCount int) {
	e.counters.Refused++
	outcome := kv.Outcome{Status: kv.StatusRefused, Refusal: reason, AttemptCount: attemptCount}
	e.sendResponse(c, &wire.Response{Code: wire.CodeRefused, Outcome: outcome})
}

func (e *Engine) sendInvalid(c caller, err error) {
	e.sendResponse(c, &wire.Response{Code: wire.CodeInvalid, Leader: wire.NoLeader, Message: err.Error()})
}

func (e *Engine) handleRequest(from wire.Address, payload []byte) {
	if cap(e.payload) > max(maxPooledBytes, 2*len(payload)) {
		// A transaction takes these buffers, and admission counts only the length of its payload.
		e.payload, e.request = nil, wire.Request{}
	}
	e.payload = append(e.payload[:0], payload...)
	request := &e.request
	err := request.Decode(e.payload)
	c := caller{client: from, method: request.Method, requestID: request.ID}
	if err == nil {
		err = e.validateRequest(request)
	}
	switch {
	case err != nil:
		e.sendInvalid(c, err)
	case e.leader != nil:
		e.leader.handleRequest(c, request)
	case request.Method != wire.MethodRelease:
		e.sendNotLeader(c)
	}
}

func (l *leader) handleRequest(c caller, request *wire.Request) {
	l.advanceClock(min(request.MinTimestamp, maxHintTimestamp))
	if l.log.open.exceedsAnswerLimit() && request.Method != wire.MethodProbe && request.Method != wire.MethodRelease {
		l.sendRefusal(c, kv.RefusalOverloaded, 0)
		return
	}
	switch request.Method {
	case wire.MethodProbe:
		l.sendResponse(c, &wire.Response{Leader: l.leaderReplica, Term: l.term})
	case wire.MethodCommit, wire.MethodResolve:
		l.submitTransaction(c, request)
	case wire.MethodFetch:
		l.handleFetch(c, request)
	case wire.MethodValidate:
		l.handleValidate(c, request)
	case wire.MethodRelease:
		l.cancelOwnerFetches(request.Owner)
	case wire.MethodBounds:
		l.handleBounds(c, request)
	case wire.MethodGetOutcome:
		l.handleGetOutcome(c, request)
	case wire.MethodScan:
		l.handleScan(c, request)
	case wire.MethodBackupArm:
		l.handleBackupArm(c, request)
	case wire.MethodBackupCut, wire.MethodBackupScan, wire.MethodBackupEnd:
		l.handleBackupStep(c, request)
	case wire.MethodRestore:
		l.handleRestore(c, request)
	}
}

// takePayload gives the caller the memory that the strings of the current request share, in
// exchange for an unused buffer, which may be nil.
func (e *Engine) takePayload(unused []byte) []byte {
	payload := e.payload
	e.payload = unused
	return payload
}

// validateRequest checks everything that later steps assume. The SDK checks the same limits, but
// the server does not rely on that.
func (e *Engine) validateRequest(request *wire.Request) error {
	switch request.Method {
	case wire.MethodCommit:
		if err := kv.ValidateTransactionID(request.TransactionID); err != nil {
			return err
		}
		if err := kv.ValidateOperations(request.Operations); err != nil {
			return err
		}
		return validateReads(request.Reads, kv.ValidateKey)
	case wire.MethodResolve, wire.MethodGetOutcome:
		return e.validateOwnTransactionID(request.TransactionID)
	case wire.MethodFetch, wire.MethodBounds:
		for _, key := range request.Keys {
			if err := e.validateOwnKey(key); err != nil {
				return err
			}
		}
	case wire.MethodValidate:
		return validateReads(request.Reads, e.validateOwnKey)
	case wire.MethodScan, wire.MethodBackupScan:
		if request.Limit < 1 || request.Limit > kv.MaxScanRowCount {
			return fmt.Errorf("limit is %d, expected 1 to %d", request.Limit, kv.MaxScanRowCount)
		}
	default:
	}
	return nil
}

func validateReads(reads []lock.ReadStamp, validateKey func(string) error) error {
	for index := range reads {
		if err := validateKey(reads[index].Key); err != nil {
			return fmt.Errorf("reads[%d]: %w", index, err)
		}
	}
	return nil
}

func (e *Engine) validateOwnKey(key string) error {
	if err := kv.ValidateKey(key); err != nil {
		return err
	}
	return e.validateOwnership(key)
}

func (e *Engine) validateOwnTransactionID(transactionID string) error {
	if err := kv.ValidateTransactionID(transactionID); err != nil {
		return err
	}
	return e.validateOwnership(keyspace.OutcomePrefix + transactionID)
}

func (e *Engine) validateOwnership(key string) error {
	if owner := e.shards.GetShard(key); owner != e.shard {
		return fmt.Errorf("key %q belongs to shard %d of %d, not to shard %d", key, owner, e.shards.ShardCount, e.shard)
	}
	return nil
}
