package txn

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Both records have a time in Unix milliseconds, which only rises.
const (
	recordMinIDTime recordKind = 28 + iota
	recordHighestCutoff
)

func appendTimeRecord(buffer []byte, kind recordKind, unixMilliseconds uint64) []byte {
	return codec.AppendUint(append(buffer, byte(kind)), unixMilliseconds)
}

// idExpiry decides which UUIDv7 can get no outcome any more, so that their outcome rows can be deleted.
//
// Clocks can be wrong, so they set only the cutoff, which may fall again. The permanent minimum rises only past
// an ID whose expiry has an effect: an answer, or the deletion of a row. See journal/retention.md.
type idExpiry struct {
	log *batchLog
	// minIDTime includes the open batch. Both times are Unix milliseconds.
	minIDTime, cutoff uint64
}

// getEndTime returns the time below which an ID expires.
func (x *idExpiry) getEndTime() uint64 { return max(x.minIDTime, x.cutoff) }

// expireID reports whether transactionID must not get an outcome. The open batch makes that permanent.
func (x *idExpiry) expireID(transactionID string) (isExpired bool) {
	if x.getEndTime() == 0 {
		return false
	}
	idTime, isUUIDv7 := format.GetIDTime(transactionID)
	if isExpired = isUUIDv7 && idTime < x.getEndTime(); isExpired && idTime >= x.minIDTime {
		x.minIDTime = idTime + 1
		x.log.addStateRecord(appendTimeRecord(nil, recordMinIDTime, x.minIDTime))
	}
	return isExpired
}

// expireOutcomeKey is expireID for the key of an outcome row, which may be empty.
func (x *idExpiry) expireOutcomeKey(key string) (isExpired bool) {
	return key != "" && x.expireID(key[len(keyspace.OutcomePrefix):])
}

func newExpiredIDResponse() *wire.Response {
	return &wire.Response{Code: wire.CodeIDExpired, Leader: wire.NoLeader}
}
