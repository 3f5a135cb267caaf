package txn

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Outcome retention. A shard has a replicated minimum ID time, which only rises. A UUIDv7 below it has expired:
// no request can give it an outcome any more, and so its outcome row can be deleted. Both steps use the
// applied minimum, which every later leader has too. See journal/retention.md.

// recordMinIDTime has the minimum ID time in Unix milliseconds. It needs format.Version2.
const recordMinIDTime recordKind = 28

const (
	// The minimum rises and a sweep begins retentionStepCount times in Options.OutcomeRetention, but at least
	// at these intervals.
	retentionStepCount                 = 16
	maxRaiseInterval, maxSweepInterval = 10 * time.Second, 10 * time.Minute
	// maxRaiseSpeed limits the rise of the minimum to a multiple of the monotonic time, so that a wall clock
	// that jumps ahead cannot expire recent IDs at once.
	maxRaiseSpeed = 4
	// A sweep deletes at most sweepPageRowCount rows in each sweepPagePause.
	sweepPageRowCount, sweepPagePause = 500, 20 * time.Millisecond
)

// sweptPrefixes are followed by a transaction ID. The row with prefix expires with that ID, but is kept while the
// row with guardPrefix exists. So the state of a hold can be looked up while it is active, and as long as its outcome.
var sweptPrefixes = [...]struct{ prefix, guardPrefix string }{
	{keyspace.OutcomePrefix, keyspace.ActiveHoldPrefix},
	{keyspace.EndedHoldPrefix, keyspace.OutcomePrefix},
}

func appendMinIDTime(buffer []byte, idTime uint64) []byte {
	return codec.AppendUint(append(buffer, byte(recordMinIDTime)), idTime)
}

// isExpiredID reports whether transactionID must not get an outcome.
func (e *environment) isExpiredID(transactionID string) bool {
	if *e.minIDTime == 0 {
		return false
	}
	idTime, isUUIDv7 := format.GetIDTime(transactionID)
	return isUUIDv7 && idTime < *e.minIDTime
}

// isExpiredOutcomeKey is isExpiredID for the key of an outcome row, which may be empty.
func (e *environment) isExpiredOutcomeKey(key string) bool {
	return key != "" && e.isExpiredID(key[len(keyspace.OutcomePrefix):])
}

func newExpiredIDResponse() *wire.Response {
	return &wire.Response{Code: wire.CodeIDExpired, Leader: wire.NoLeader}
}

// outcomeSweeper raises the minimum ID time, and deletes the rows below it.
type outcomeSweeper struct {
	*environment
	rows rowstore.Rows
	log  *batchLog

	// lastRaiseTime is 0 before the first call of advanceRetention.
	lastRaiseTime time.Duration
	// nextPageTime is never while the store reads a page.
	nextPageTime time.Duration
	// The next page starts at nextKey, within sweptPrefixes[prefixIndex].
	prefixIndex int
	nextKey     string
}

func (s *outcomeSweeper) getRaiseTime() time.Duration {
	return s.lastRaiseTime + min(s.options.OutcomeRetention/retentionStepCount, maxRaiseInterval)
}

func (s *outcomeSweeper) getNextDeadline() time.Duration {
	if s.options.OutcomeRetention == 0 {
		return never
	}
	return min(s.getRaiseTime(), s.nextPageTime)
}

func (s *outcomeSweeper) advanceRetention() {
	if s.options.OutcomeRetention == 0 {
		return
	}
	if s.lastRaiseTime == 0 {
		s.lastRaiseTime = s.now
	}
	if s.now >= s.getRaiseTime() {
		s.raiseMinimum()
	}
	if s.now >= s.nextPageTime {
		s.beginPage()
	}
}

func (s *outcomeSweeper) raiseMinimum() {
	idTime := uint64(max(s.getWallClock().Add(-s.options.OutcomeRetention).UnixMilli(), 0))
	if *s.minIDTime > 0 {
		idTime = min(idTime, *s.minIDTime+uint64((maxRaiseSpeed*(s.now-s.lastRaiseTime)).Milliseconds()))
	}
	if s.lastRaiseTime = s.now; idTime > *s.minIDTime && s.log.formatVersion >= format.Version2 {
		s.log.addStateRecord(appendMinIDTime(s.scratch[:0], idTime))
	}
}

// beginPage may complete after a step-down. The deletions then go to a batch that is never proposed.
func (s *outcomeSweeper) beginPage() {
	prefix, guardPrefix := sweptPrefixes[s.prefixIndex].prefix, sweptPrefixes[s.prefixIndex].guardPrefix
	selection := rowstore.Range{
		StartKey: max(prefix+format.FormatIDTime(0), s.nextKey), EndKey: prefix + format.FormatIDTime(*s.minIDTime),
		RowLimit: sweepPageRowCount, ByteLimit: maxPageBytes,
	}
	s.nextPageTime = never
	s.rows.BeginScan(selection, func(page rowstore.Page) {
		for _, row := range page.Rows {
			if transactionID := row.Key[len(prefix):]; s.isExpiredID(transactionID) {
				s.deleteUnlessGuarded(row.Key, guardPrefix+transactionID)
			}
		}
		s.log.sealIfFull()
		if s.nextKey, s.nextPageTime = page.NextKey, s.now+sweepPagePause; s.nextKey != "" {
			return
		}
		if s.prefixIndex = (s.prefixIndex + 1) % len(sweptPrefixes); s.prefixIndex == 0 {
			s.nextPageTime = s.now + min(s.options.OutcomeRetention/retentionStepCount, maxSweepInterval)
		}
	})
}

// deleteUnlessGuarded deletes the row of key unless guardKey has an applied row. The deletion
// bypasses the lock table: the row never changes, and a request may treat it as present for longer.
func (s *outcomeSweeper) deleteUnlessGuarded(key, guardKey string) {
	deleteRow := func(_ []byte, isGuarded bool) {
		if !isGuarded {
			s.log.addStateRecord(codec.AppendBytes(append(s.scratch[:0], byte(recordDeleteRow)), key))
		}
	}
	if _, presence := s.rows.GetCached(guardKey); presence == rowstore.NotCached {
		s.rows.BeginGet(guardKey, deleteRow)
	} else {
		deleteRow(nil, presence == rowstore.Present)
	}
}
