// Package retention expires old transaction IDs, and deletes their outcomes.
package retention

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// IDExpiry decides which UUIDv7 can get no outcome any more, so that their outcome rows can be deleted.
//
// Clocks can be wrong, so they set only the cutoff, which may fall again. The permanent minimum rises only past
// an ID whose expiry has an effect: an answer, or the deletion of a row. See journal/retention.md.
type IDExpiry struct {
	log *batchlog.Log
	// minIDTime includes the open batch. All times are Unix milliseconds.
	minIDTime, cutoff uint64
	// requestCutoff is the cutoff for IDs without an outcome. It follows no forward jump of the wall clocks: a request with an ID
	// from the future would raise minIDTime above the IDs that clients create after the correction.
	requestCutoff uint64
}

// getEndTime returns the time below which an ID expires.
func (x *IDExpiry) getEndTime() uint64 { return max(x.minIDTime, x.cutoff) }

// ExpireID reports whether transactionID, which has no outcome, must not get one. The open batch makes that permanent.
func (x *IDExpiry) ExpireID(transactionID string) (isExpired bool) {
	return x.expireIDBefore(transactionID, max(x.minIDTime, x.requestCutoff))
}

// expireIDBefore reports whether transactionID is a UUIDv7 from before endTime, and then raises minIDTime past it.
func (x *IDExpiry) expireIDBefore(transactionID string, endTime uint64) (isExpired bool) {
	if endTime == 0 {
		return false
	}
	idTime, isUUIDv7 := format.GetIDTime(transactionID)
	if isExpired = isUUIDv7 && idTime < endTime; isExpired && idTime >= x.minIDTime {
		x.minIDTime = idTime + 1
		if mutation.IsActive("cutoff-becomes-permanent") {
			x.minIDTime = x.cutoff
		}
		loggedTime := x.minIDTime
		if mutation.IsActive("expiry-is-not-logged") {
			loggedTime = 0
		}
		x.log.AddStateRecord(protocol.AppendTimeRecord(nil, protocol.RecordMinIDTime, loggedTime))
	}
	return isExpired
}

// GetMinIDTime returns the time below which every ID has expired for good. It includes the open batch.
func (x *IDExpiry) GetMinIDTime() uint64 { return x.minIDTime }

// RaiseMinIDTime logs minIDTime, which is that of another shard, if it is higher.
func (x *IDExpiry) RaiseMinIDTime(minIDTime uint64) {
	if minIDTime > x.minIDTime {
		x.minIDTime = minIDTime
		x.log.AddStateRecord(protocol.AppendTimeRecord(nil, protocol.RecordMinIDTime, minIDTime))
	}
}

// ExpireOutcomeKey is ExpireID for the key of an outcome row, which may be empty.
func (x *IDExpiry) ExpireOutcomeKey(key string) (isExpired bool) {
	return key != "" && x.ExpireID(key[len(keyspace.OutcomePrefix):])
}

// NewExpiredIDResponse returns the answer to a request whose ID has expired.
func NewExpiredIDResponse() *wire.Response {
	return &wire.Response{Code: wire.CodeIDExpired, Leader: wire.NoLeader}
}

// NewIDExpiry returns the expiry of a leader that begins its term with state.
func NewIDExpiry(log *batchlog.Log, state *batchlog.State) *IDExpiry {
	return &IDExpiry{log: log, minIDTime: state.GetMinIDTime()}
}
