package txn

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/hold"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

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
		return cmp.Or(hold.ValidateOperations(request.TransactionID, request.Operations), env.ValidateReads(request.Reads, kv.ValidateKey))
	case wire.MethodResolve, wire.MethodGetOutcome:
		return e.validateOwnTransactionID(request.TransactionID)
	case wire.MethodFetch, wire.MethodBounds, wire.MethodBarrierReadArm, wire.MethodCutRead:
		if holdID, isHoldRead := getReadHoldID(request); isHoldRead {
			return e.validateOwnTransactionID(holdID)
		}
		for _, key := range request.Keys {
			if err := e.validateOwnKey(key); err != nil {
				return err
			}
		}
	case wire.MethodValidate:
		return env.ValidateReads(request.Reads, e.validateOwnKey)
	case wire.MethodScan, wire.MethodCutScan:
		if request.Limit < 1 || request.Limit > kv.MaxScanRowCount {
			return fmt.Errorf("limit is %d, expected 1 to %d", request.Limit, kv.MaxScanRowCount)
		}
	default:
	}
	return nil
}

// getReadHoldID returns false unless request is an exact read of only the active row of a hold.
func getReadHoldID(request *wire.Request) (holdID string, isHoldRead bool) {
	if request.Method != wire.MethodFetch || !request.IsConfirmed || len(request.Keys) != 1 {
		return "", false
	}
	return strings.CutPrefix(request.Keys[0], keyspace.ActiveHoldPrefix)
}

func (e *Engine) validateOwnKey(key string) error {
	if err := kv.ValidateKey(key); err != nil {
		return err
	}
	return e.env.ValidateOwnership(key)
}

func (e *Engine) validateOwnTransactionID(transactionID string) error {
	if err := kv.ValidateTransactionID(transactionID); err != nil {
		return err
	}
	return e.env.ValidateOwnership(keyspace.OutcomePrefix + transactionID)
}
