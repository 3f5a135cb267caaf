package txn

import (
	"cmp"
	"fmt"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// clientRequest is the request that is being handled. Its strings share the memory of payload.
type clientRequest struct {
	wire.Request
	replyTo replyAddress
	payload []byte
	// isPaced is true for a fetch that the readPacer has admitted.
	isPaced bool
}

// decodePayload overwrites the request with a copy of payload.
func (q *clientRequest) decodePayload(from wire.Address, payload []byte) error {
	if cap(q.payload) > max(maxPooledBytes, 2*len(payload)) {
		// A transaction takes these buffers, and admission counts only the length of its payload.
		*q = clientRequest{}
	}
	q.payload = append(q.payload[:0], payload...)
	err := q.Decode(q.payload)
	q.replyTo, q.isPaced = replyAddress{client: from, method: q.Method, requestID: q.ID}, false
	return err
}

// takePayload transfers the memory that the strings of the request share, in exchange for an unused
// buffer, which may be nil.
func (q *clientRequest) takePayload(unused []byte) []byte {
	payload := q.payload
	q.payload = unused
	return payload
}

// validateRequest checks everything that later steps assume. The SDK checks the same limits, but
// the server does not rely on that.
func (e *environment) validateRequest(request *wire.Request) error {
	switch request.Method {
	case wire.MethodCommit:
		if err := kv.ValidateTransactionID(request.TransactionID); err != nil {
			return err
		}
		if err := kv.ValidateOperations(request.Operations); err != nil {
			return err
		}
		return cmp.Or(validateHold(request.TransactionID, request.Operations), validateReads(request.Reads, kv.ValidateKey))
	case wire.MethodResolve, wire.MethodGetOutcome:
		return e.validateOwnTransactionID(request.TransactionID)
	case wire.MethodFetch, wire.MethodBounds, wire.MethodBarrierReadArm, wire.MethodCutRead:
		for _, key := range request.Keys {
			if err := e.validateOwnKey(key); err != nil {
				return err
			}
		}
	case wire.MethodValidate:
		return validateReads(request.Reads, e.validateOwnKey)
	case wire.MethodScan, wire.MethodCutScan:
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

func (e *environment) validateOwnKey(key string) error {
	if err := kv.ValidateKey(key); err != nil {
		return err
	}
	return e.validateOwnership(key)
}

func (e *environment) validateOwnTransactionID(transactionID string) error {
	if err := kv.ValidateTransactionID(transactionID); err != nil {
		return err
	}
	return e.validateOwnership(keyspace.OutcomePrefix + transactionID)
}

func (e *environment) validateOwnership(key string) error {
	if owner := e.shards.GetShard(key); owner != e.shard {
		return fmt.Errorf("key %q belongs to shard %d of %d, not to shard %d", key, owner, e.shards.ShardCount, e.shard)
	}
	return nil
}

// validateBranchOwnership checks that the coordinator maps keys to shards as this shard does.
func (e *environment) validateBranchOwnership(locks *lock.Request) error {
	var err error
	if locks.OutcomeKey != "" {
		err = e.validateOwnership(locks.OutcomeKey)
	}
	for index := 0; err == nil && index < len(locks.Steps); index++ {
		err = e.validateOwnership(locks.Steps[index].Key)
	}
	if err != nil {
		return err
	}
	return validateReads(locks.Reads, e.validateOwnership)
}
