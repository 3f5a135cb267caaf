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

// validateRequest checks everything that later steps assume, except ownership, which can change while a request waits.
// The SDK checks the same limits, but
// the server does not rely on that.
func validateRequest(request *wire.Request) error {
	switch body := request.Body.(type) {
	case *wire.CommitRequest:
		if err := kv.ValidateTransactionID(body.TransactionID); err != nil {
			return err
		}
		if err := kv.ValidateOperations(body.Operations); err != nil {
			return err
		}
		return cmp.Or(hold.ValidateOperations(body.TransactionID, body.Operations), env.ValidateReads(body.Reads, kv.ValidateKey))
	case *wire.ResolveRequest:
		return kv.ValidateTransactionID(body.TransactionID)
	case *wire.GetOutcomeRequest:
		return kv.ValidateTransactionID(body.TransactionID)
	case *wire.FetchRequest:
		if holdID, isHoldRead := getReadHoldID(body); isHoldRead {
			return kv.ValidateTransactionID(holdID)
		}
		return validateKeys(body.Keys)
	case *wire.BoundsRequest:
		return validateKeys(body.Keys)
	case *wire.BarrierReadArmRequest:
		return validateKeys(body.Keys)
	case *wire.CutReadRequest:
		return validateKeys(body.Keys)
	case *wire.ValidateRequest:
		return env.ValidateReads(body.Reads, kv.ValidateKey)
	case *wire.ScanRequest:
		return validatePage(body)
	case *wire.WatchRequest:
		return wire.ValidateWatchPrefix(body.Prefix)
	case *wire.CutScanRequest:
		return validatePage(&body.Page)
	}
	return nil
}

func validatePage(page *wire.ScanRequest) error {
	if page.Limit < 1 || page.Limit > kv.MaxScanRowCount {
		return fmt.Errorf("limit is %d, expected 1 to %d", page.Limit, kv.MaxScanRowCount)
	}
	return nil
}

// getReadHoldID returns false unless fetch is an exact read of only the active row of a hold.
func getReadHoldID(fetch *wire.FetchRequest) (holdID string, isHoldRead bool) {
	if !fetch.IsConfirmed || len(fetch.Keys) != 1 {
		return "", false
	}
	return strings.CutPrefix(fetch.Keys[0], keyspace.ActiveHoldPrefix)
}

func validateKeys(keys []string) error {
	for _, key := range keys {
		if err := kv.ValidateKey(key); err != nil {
			return err
		}
	}
	return nil
}
