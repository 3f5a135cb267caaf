package txn

import (
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/wire"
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

// outcomeSweeper sets the cutoff of the idExpiry from the replicas' wall clocks, and deletes the rows of expired IDs.
type outcomeSweeper struct {
	*environment
	rows  rowstore.Rows
	log   *batchLog
	peers *peerTable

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

func newOutcomeSweeper(log *batchLog, peers *peerTable, rows rowstore.Rows, state *replicatedState) outcomeSweeper {
	log.ids = idExpiry{log: log, minIDTime: state.minIDTime}
	clear(peers.wallClocks[:])
	s := outcomeSweeper{environment: log.environment, rows: rows, log: log, peers: peers, highestCutoff: state.highestCutoff, lastRaiseTime: log.now}
	s.nextPageTime = s.now + s.getInterval(maxCutoffInterval)
	return s
}

func (s *outcomeSweeper) getInterval(maxInterval time.Duration) time.Duration {
	return min(s.options.OutcomeRetention/retentionStepCount, maxInterval)
}

func (s *outcomeSweeper) getNextDeadline() time.Duration {
	if s.options.OutcomeRetention == 0 {
		return never
	}
	return min(s.nextPingTime, s.nextPageTime)
}

func (s *outcomeSweeper) advanceRetention() {
	if s.options.OutcomeRetention == 0 {
		return
	}
	if s.now >= s.nextPingTime {
		s.nextPingTime = s.now + s.getInterval(maxCutoffInterval)
		for offset := 1; offset < keyspace.ReplicaCount; offset++ {
			s.peers.sendPing(wire.GetNodeAddress(s.shard, (s.self.GetReplica()+offset)%keyspace.ReplicaCount))
		}
	}
	if s.wallClocks != s.peers.wallClocks {
		s.wallClocks = s.peers.wallClocks
		s.updateCutoff()
	}
	if s.now >= s.nextPageTime {
		s.beginPage()
	}
}

// updateCutoff uses the median clock, which one wrong clock cannot raise. A silent follower counts as behind.
func (s *outcomeSweeper) updateCutoff() {
	clocks := s.wallClocks
	clocks[s.self.GetReplica()] = s.getUnixMilliseconds()
	slices.Sort(clocks[:])
	medianClock := clocks[keyspace.ReplicaCount/2]
	cutoff := medianClock - min(medianClock, uint64(s.options.OutcomeRetention.Milliseconds()))
	if s.highestCutoff > 0 {
		cutoff = min(cutoff, s.highestCutoff+uint64((maxRaiseSpeed*(s.now-s.lastRaiseTime)).Milliseconds()))
	}
	if cutoff/loggedCutoffResolution > s.highestCutoff/loggedCutoffResolution {
		s.log.addStateRecord(appendTimeRecord(s.scratch[:0], recordHighestCutoff, cutoff))
	}
	s.log.ids.cutoff, s.highestCutoff, s.lastRaiseTime = cutoff, max(s.highestCutoff, cutoff), s.now
}

func (e *environment) getUnixMilliseconds() uint64 {
	return uint64(max(e.getWallClock().UnixMilli(), 0))
}

// beginPage may complete after a step-down. The deletions then go to a batch that is never proposed.
func (s *outcomeSweeper) beginPage() {
	prefix, guardPrefix := sweptPrefixes[s.prefixIndex].prefix, sweptPrefixes[s.prefixIndex].guardPrefix
	selection := rowstore.Range{
		StartKey: max(prefix+format.FormatIDTime(0), s.nextKey), EndKey: prefix + format.FormatIDTime(s.log.ids.getEndTime()),
		RowLimit: sweepPageRowCount, ByteLimit: maxPageBytes,
	}
	s.nextPageTime = never
	s.rows.BeginScan(selection, func(page rowstore.Page) {
		// In this order, one record raises the minimum ID time for the whole page.
		for _, row := range slices.Backward(page.Rows) {
			if transactionID := row.Key[len(prefix):]; s.log.ids.expireID(transactionID) {
				s.deleteUnlessGuarded(row.Key, guardPrefix+transactionID)
			}
		}
		s.log.sealIfFull()
		if s.nextKey, s.nextPageTime = page.NextKey, s.now+sweepPagePause; s.nextKey != "" {
			return
		}
		if s.prefixIndex = (s.prefixIndex + 1) % len(sweptPrefixes); s.prefixIndex == 0 {
			s.nextPageTime = s.now + s.getInterval(maxSweepInterval)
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
