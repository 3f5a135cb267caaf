package retention

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/peer"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// The cutoff is updated and a sweep begins retentionStepCount times in Options.OutcomeRetention, but at least
	// at these intervals.
	retentionStepCount                  = 16
	maxCutoffInterval, maxSweepInterval = 10 * time.Second, 10 * time.Minute
	// maxRaiseSpeed limits the rise of the cutoff to a multiple of the monotonic time, so that wall clocks
	// that jump ahead together cannot expire recent IDs at once.
	maxRaiseSpeed = 4
	// loggedCutoffResolution, in milliseconds, keeps a short retention from filling an idle shard's log.
	loggedCutoffResolution = 1000
	// A sweep deletes at most sweepPageRowCount rows in each sweepPagePause.
	sweepPageRowCount, sweepPagePause = 500, 20 * time.Millisecond
)

// sweptPrefixes are followed by a transaction ID. The row with prefix expires with that ID, but is kept while the
// row with guardPrefix exists. So the state of a hold can be looked up while it is active, and as long as its outcome.
var sweptPrefixes = [...]struct{ prefix, guardPrefix string }{
	{keyspace.OutcomePrefix, keyspace.ActiveHoldPrefix},
	{keyspace.EndedHoldPrefix, keyspace.OutcomePrefix},
}

// Sweeper sets the cutoff of the IDExpiry from the replicas' wall clocks, and deletes the rows of expired IDs.
type Sweeper struct {
	*env.Environment
	rows  rowstore.Rows
	log   *batchlog.Log
	ids   *IDExpiry
	peers *peer.Table

	// highestCutoff includes those of earlier leaders, and is as of lastRaiseTime.
	highestCutoff uint64
	lastRaiseTime time.Duration
	nextPingTime  time.Duration
	// wallClocks has the samples from which the cutoff was computed.
	wallClocks [keyspace.ReplicaCount]uint64
	// nextPageTime is never while the store reads a page.
	nextPageTime time.Duration
	// The next page starts at nextKey, within sweptPrefixes[prefixIndex].
	prefixIndex int
	nextKey     string
}

// NewSweeper returns the sweeper of a leader that begins its term with state.
func NewSweeper(e *env.Environment, log *batchlog.Log, ids *IDExpiry, peers *peer.Table, rows rowstore.Rows, state *batchlog.State) *Sweeper {
	peers.ClearWallClocks()
	s := &Sweeper{Environment: e, ids: ids, rows: rows, log: log, peers: peers, highestCutoff: state.GetHighestCutoff(), lastRaiseTime: e.Now}
	s.nextPageTime = s.Now + s.getInterval(maxCutoffInterval)
	return s
}

func (s *Sweeper) getInterval(maxInterval time.Duration) time.Duration {
	return min(s.Options.OutcomeRetention/retentionStepCount, maxInterval)
}

// GetHighestCutoff returns the highest cutoff of this shard's leaders.
func (s *Sweeper) GetHighestCutoff() uint64 { return s.highestCutoff }

// RaiseHighestCutoff logs cutoff, which is that of another shard, if it is higher.
func (s *Sweeper) RaiseHighestCutoff(cutoff uint64) {
	if cutoff > s.highestCutoff {
		s.highestCutoff = cutoff
		s.log.AddStateRecord(protocol.AppendTimeRecord(nil, protocol.RecordHighestCutoff, cutoff))
	}
}

// GetNextDeadline returns the time at which AdvanceRetention is due.
func (s *Sweeper) GetNextDeadline() time.Duration {
	if s.Options.OutcomeRetention == 0 {
		return env.Never
	}
	return min(s.nextPingTime, s.nextPageTime)
}

// AdvanceRetention updates the cutoff, and begins the next page of a sweep.
func (s *Sweeper) AdvanceRetention() {
	if s.Options.OutcomeRetention == 0 {
		return
	}
	if s.Now >= s.nextPingTime {
		s.nextPingTime = s.Now + s.getInterval(maxCutoffInterval)
		s.peers.PingFollowers()
	}
	if s.wallClocks != s.peers.GetWallClocks() {
		s.wallClocks = s.peers.GetWallClocks()
		s.updateCutoff()
	}
	if s.Now >= s.nextPageTime {
		s.beginPage()
	}
}

// updateCutoff uses the median clock, which one wrong clock cannot raise. A silent follower counts as behind.
func (s *Sweeper) updateCutoff() {
	clocks := s.wallClocks
	clocks[s.Self.GetReplica()] = s.GetUnixMilliseconds()
	slices.Sort(clocks[:])
	medianClock := clocks[keyspace.ReplicaCount/2]
	if mutation.IsActive("retention-follows-the-highest-clock") {
		medianClock = clocks[keyspace.ReplicaCount-1]
	}
	cutoff := s.subtractRetention(medianClock)
	if s.highestCutoff > 0 && !mutation.IsActive("clock-jump-expires-recent-ids") {
		cutoff = min(cutoff, s.highestCutoff+uint64((maxRaiseSpeed*(s.Now-s.lastRaiseTime)).Milliseconds()))
	}
	if cutoff/loggedCutoffResolution > s.highestCutoff/loggedCutoffResolution {
		s.log.AddStateRecord(protocol.AppendTimeRecord(s.Scratch[:0], protocol.RecordHighestCutoff, cutoff))
	}
	s.ids.cutoff, s.highestCutoff, s.lastRaiseTime = cutoff, max(s.highestCutoff, cutoff), s.Now
	s.ids.requestCutoff = min(cutoff, s.subtractRetention(s.peers.GetSteadyClock()))
	if mutation.IsActive("request-follows-a-clock-jump") {
		s.ids.requestCutoff = cutoff
	}
}

func (s *Sweeper) subtractRetention(unixMilliseconds uint64) uint64 {
	return unixMilliseconds - min(unixMilliseconds, uint64(s.Options.OutcomeRetention.Milliseconds()))
}

// beginPage may complete after a step-down. The deletions then go to a batch that is never proposed.
func (s *Sweeper) beginPage() {
	prefix, guardPrefix := sweptPrefixes[s.prefixIndex].prefix, sweptPrefixes[s.prefixIndex].guardPrefix
	selection := rowstore.Range{
		StartKey: max(prefix+format.FormatIDTime(0), s.nextKey), EndKey: prefix + format.FormatIDTime(s.ids.getEndTime()),
		RowLimit: sweepPageRowCount, ByteLimit: env.MaxPageBytes, Slots: s.VisibleSlots,
	}
	if mutation.IsActive("sweep-deletes-imported-rows") {
		selection.Slots = nil
	}
	ownedSlots := s.OwnedSlots
	s.nextPageTime = env.Never
	s.rows.BeginScan(selection, func(page rowstore.Page) {
		// In this order, one record raises the minimum ID time for the whole page.
		for _, row := range slices.Backward(page.Rows) {
			if transactionID := row.Key[len(prefix):]; mutation.IsActive("sweep-deletes-permanent-outcome") || s.ids.expireIDBefore(transactionID, s.ids.getEndTime()) {
				s.deleteUnlessGuarded(row.Key, guardPrefix, transactionID, ownedSlots)
			}
		}
		s.log.SealIfFull()
		if s.nextKey, s.nextPageTime = page.NextKey, s.Now+sweepPagePause; s.nextKey != "" {
			return
		}
		if s.prefixIndex = (s.prefixIndex + 1) % len(sweptPrefixes); s.prefixIndex == 0 {
			s.nextPageTime = s.Now + s.getInterval(maxSweepInterval)
		}
	})
}

// deleteUnlessGuarded deletes the row of key unless transactionID has an applied row with guardPrefix, or a hold that expired after
// the cutoff. The deletion bypasses the lock table: the row never changes, and a request may treat it as present for longer.
// It is left to the next sweep if the row's slot is frozen, or if the shard's slots are no longer ownedSlots, those at the start of the page.
func (s *Sweeper) deleteUnlessGuarded(key, guardPrefix, transactionID string, ownedSlots *keyspace.SlotSet) {
	s.readRow(guardPrefix+transactionID, func(_ []byte, isGuarded bool) {
		if !isGuarded || mutation.IsActive("sweep-deletes-outcome-of-active-hold") {
			// One write replaces the active row with the end row, so this order of reads finds one of them.
			endKey := keyspace.EndedHoldPrefix + transactionID
			s.readRow(endKey, func(value []byte, found bool) {
				isOwnRow := ownedSlots == s.OwnedSlots && s.IsOwnKey(key) || mutation.IsActive("sweep-deletes-imported-rows")
				if isOwnRow && (!found || !s.isRecentExpiry(endKey, value)) {
					s.log.AddStateRecord(codec.AppendBytes(append(s.Scratch[:0], byte(protocol.RecordDeleteRow)), key))
				}
			})
		}
	})
}

// isRecentExpiry reports whether a hold's end row has an expiry after the cutoff. No client was told of that end or of its failed reversals.
func (s *Sweeper) isRecentExpiry(endKey string, value []byte) bool {
	row := protocol.MustDecodeStoredValue(endKey, value)
	status, err := format.DecodeHoldRow(endKey, &row)
	return err == nil && status.State == kv.HoldExpired && status.ExpiryTime.UnixMilli() >= int64(s.ids.cutoff)
}

// readRow calls onDone with the applied value of key, at once if that is cached.
func (s *Sweeper) readRow(key string, onDone func(value []byte, found bool)) {
	if value, presence := s.rows.GetCached(key); presence == rowstore.NotCached {
		s.rows.BeginGet(key, onDone)
	} else {
		onDone(value, presence == rowstore.Present)
	}
}
