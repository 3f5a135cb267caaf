package retention

import (
	"math"
	"strings"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// FailureHoldIDExpired says that a hold has no rows, but that a sweep may have deleted them. It occurs in votes and
// prepare records, and never in an outcome.
const FailureHoldIDExpired kv.FailureReason = math.MaxUint8

// MarkExpiredHoldID changes the reason of failure to FailureHoldIDExpired if it reports the absent active row of an expired ID.
// The end row is then absent too, because its guard precedes that of the active row.
func (x *IDExpiry) MarkExpiredHoldID(failure *kv.Failure) {
	if failure.Reason != kv.FailureRowAbsent && failure.Reason != kv.FailureHoldNotFound {
		return
	}
	if holdID, isActiveRow := strings.CutPrefix(failure.Key, keyspace.ActiveHoldPrefix); isActiveRow {
		if idTime, isUUIDv7 := format.GetIDTime(holdID); isUUIDv7 && idTime < x.minIDTime && !mutation.IsActive("deleted-hold-is-not-found") {
			failure.Reason = FailureHoldIDExpired
		}
	}
}

// NewExpiredHoldIDResponse returns the answer to a request that failed with FailureHoldIDExpired on holdID.
func NewExpiredHoldIDResponse(holdID string) *wire.Response {
	response := NewExpiredIDResponse()
	response.HoldID = strings.Clone(holdID)
	return response
}
