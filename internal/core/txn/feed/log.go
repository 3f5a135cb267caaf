// Package feed records a shard's decisions for change feeds, and serves them to consumers.
package feed

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/barrier"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/commit"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

const (
	// feedPageBytes is the size at which a segment, and the answer to a read, ends.
	feedPageBytes = 256 << 10
	// An acknowledgement ends the last segment while there are fewer than maxShortSegmentCount, so that
	// the entries of a slow shard are deleted without a wait for feedPageBytes.
	maxShortSegmentCount = 64
	// maxTrimChunkCount bounds the time for which one batch's deletions block the event loop.
	maxTrimChunkCount = 1024
)

// Log records this leader's decisions for the shard's change feeds. Each entry is in the batch of
// its decision, so it is durable exactly if that is. See journal/change-feed.md.
//
// Entries are not in timestamp order, because an attempt with an intent commits below the clock. So each
// batch has a resolved timestamp, above which every later decision is, under this leader or a later one.
type Log struct {
	*env.Environment
	rows     rowstore.Scanner
	log      *batchlog.Log
	manager  *commit.Manager
	barriers *barrier.Table
	// state and store are the applied state.
	state *batchlog.State
	store *Store

	// feeds are as they will be once all batches are applied.
	feeds []format.Feed
	// isRecording is true if a feed is not expired, and hasOutcomes if such a feed has HasOutcomes.
	isRecording, hasOutcomes bool
	// hasUnloggedFeeds is true if feeds have changed since the last batch was sealed.
	hasUnloggedFeeds bool

	// entries belong to the open batch, and none is above highestTimestamp.
	entries          []byte
	highestTimestamp uint64
	// intents are the attempts that have logged an intent while isRecording, in order of their own votes.
	intents []protocol.AttemptID
	// sealedResolved has the resolved timestamp of each sealed batch, or 0 if the shard recorded no feed.
	sealedResolved []uint64
	// appliedResolved is the resolved timestamp of the last applied batch.
	appliedResolved uint64
	// segmentBytes is the size of the last segment, or 0 if the next chunk starts one.
	segmentBytes int
	// trimBatch has the last trim record.
	trimBatch uint64
	// deletionCount is the number of deletion requests in this term.
	deletionCount uint64
	// notices has an element for each feed whose expiry is applied.
	notices     []expiryNotice
	abandonment abandonmentTimers
	// isErasing is true while EraseEntries has a page in the store's queue.
	isErasing bool
	// readingCount is the number of pages in the store's queue.
	readingCount int
	// inheritedTimestamp is the highest of the entries from earlier terms. backlogDates maps the name of a feed that has not
	// acknowledged those to the date of its oldest.
	inheritedTimestamp uint64
	backlogDates       map[string]*backlogDate
	scratch            []byte
}

// NewLog returns the log of a leader that begins its term with store, and makes it the trailer of log.
func NewLog(e *env.Environment, rows rowstore.Scanner, log *batchlog.Log, manager *commit.Manager, barriers *barrier.Table, state *batchlog.State, store *Store) *Log {
	f := &Log{Environment: e, rows: rows, log: log, manager: manager, barriers: barriers, state: state, store: store, feeds: slices.Clone(store.feeds)}
	if len(store.segments) > 0 {
		f.inheritedTimestamp = store.segments[len(store.segments)-1].highestTimestamp
	}
	f.updateFlags()
	log.SetTrailer(f)
	return f
}

func getPageBytes(options *env.Options) int { return cmp.Or(options.FeedPageBytes, feedPageBytes) }

// updateFlags must follow each change of feeds.
func (f *Log) updateFlags() {
	f.isRecording = slices.ContainsFunc(f.feeds, func(feed format.Feed) bool { return !feed.IsExpired })
	f.hasOutcomes = slices.ContainsFunc(f.feeds, func(feed format.Feed) bool { return !feed.IsExpired && feed.HasOutcomes })
}

// logFeeds makes the open batch end with the definitions of all feeds, once for any number of changes.
func (f *Log) logFeeds() {
	f.updateFlags()
	f.hasUnloggedFeeds = true
	f.log.ScheduleBatch(batchlog.LazyFlushDelay)
}

// IsRecording reports whether the shard has a feed that is not expired.
func (f *Log) IsRecording() bool { return f.isRecording }

// AddIntent implements commit.DecisionRecorder.
func (f *Log) AddIntent(id protocol.AttemptID) { f.intents = append(f.intents, id) }

// AddEntry adds a decision to the open batch, if a feed selects it.
func (f *Log) AddEntry(transactionID string, operations []byte, result protocol.DecisionResult) {
	entry := format.FeedEntry{Timestamp: result.Timestamp, IsCommitted: result.IsCommitted, TransactionID: transactionID, Operations: operations}
	if f.hasOutcomes {
		entry.Outcome = result.Outcome
	}
	if result.IsCommitted && len(result.Outcome) == 0 { // An expiry has no outcome.
		entry.CommitTime = f.GetWallClock().UnixMilli()
	} else if result.IsCommitted {
		entry.CommitTime, entry.Selections = format.SplitCommit(result.Outcome)
	}
	for index := range f.feeds {
		if feed := &f.feeds[index]; !feed.IsExpired && feed.SelectsEntry(&entry) {
			f.entries, f.highestTimestamp = format.AppendFeedEntry(f.entries, &entry), max(f.highestTimestamp, entry.Timestamp)
			f.log.AddPendingBytes(entry.CountBytes())
			return
		}
	}
}

// getResolvedTimestamp returns the highest timestamp at or below which this shard will decide nothing more.
// It ignores the intents from before isRecording, which commit at or below every Feed.RecordingStart.
func (f *Log) getResolvedTimestamp() uint64 {
	resolved := f.barriers.GetResolvedTimestamp()
	if !mutation.IsActive("feed-resolves-past-recovery") {
		resolved = min(resolved, f.manager.GetLowestRecoveryVote())
	}
	for ; len(f.intents) > 0; f.intents = f.intents[1:] {
		if ownVote, hasIntent := f.manager.GetIntentVote(f.intents[0]); hasIntent {
			if mutation.IsActive("feed-resolves-past-intent") {
				return resolved
			}
			return min(resolved, ownVote)
		}
	}
	return resolved
}

// AppendTrailer ends a batch with the changed feeds, and with its entries.
func (f *Log) AppendTrailer(batch []byte) []byte {
	if f.hasUnloggedFeeds {
		batch, f.hasUnloggedFeeds = appendFeedsRecord(batch, f.feeds), false
	}
	if !f.isRecording {
		f.entries, f.intents, f.sealedResolved = nil, nil, append(f.sealedResolved, 0)
		return batch
	}
	resolved := f.getResolvedTimestamp()
	if f.sealedResolved = append(f.sealedResolved, resolved); len(f.entries) == 0 {
		return batch
	}
	f.scratch = append(codec.AppendUint(f.scratch[:0], resolved), f.entries...)
	batch = codec.AppendUint(codec.AppendFlags(append(batch, byte(protocol.RecordFeedChunk)), f.segmentBytes == 0), f.highestTimestamp)
	if f.segmentBytes += len(f.scratch); f.segmentBytes >= getPageBytes(&f.Options) {
		f.segmentBytes = 0
	}
	f.entries = f.entries[:0]
	return codec.AppendBytes(batch, f.scratch)
}

// FinishBatch follows the application of the oldest sealed batch.
func (f *Log) FinishBatch() {
	f.appliedResolved = f.sealedResolved[0]
	f.sealedResolved = slices.Delete(f.sealedResolved, 0, 1)
}

// EnforceRetention expires the feeds that exceed their limit, and deletes chunks that no feed needs.
func (f *Log) EnforceRetention() {
	if len(f.store.segments) == 0 {
		return
	}
	for index := range f.feeds {
		if feed := &f.feeds[index]; f.store.isOverLimit(feed) {
			feed.IsExpired = true
			f.logFeeds()
		}
	}
	if end, _ := f.store.findPosition(getLowestAcknowledged(f.feeds)); end > f.store.firstSequence && f.log.IsApplied(f.trimBatch) {
		f.scratch = codec.AppendUint(append(f.scratch[:0], byte(protocol.RecordFeedTrim)), min(end, f.store.firstSequence+maxTrimChunkCount))
		f.log.AddStateRecord(f.scratch)
		f.trimBatch = f.log.GetOpenSequence()
	}
}

// getLowestAcknowledged returns a timestamp up to which none of feeds needs an entry.
func getLowestAcknowledged(feeds []format.Feed) uint64 {
	acknowledged := uint64(math.MaxUint64)
	for index := range feeds {
		if feed := &feeds[index]; !feed.IsExpired {
			acknowledged = min(acknowledged, feed.Acknowledged.Timestamp)
			if mutation.IsActive("feed-trims-to-fastest-consumer") {
				acknowledged = feed.Acknowledged.Timestamp
			}
		}
	}
	return acknowledged
}

// Status describes a feed on one shard.
type Status struct {
	Name                string `json:"name"`
	IsExpired           bool   `json:"is_expired"`
	UnacknowledgedBytes int64  `json:"unacknowledged_bytes"`
	MaxBytes            int64  `json:"max_bytes"`
	IsBackup            bool   `json:"is_backup"`
	IsStarted           bool   `json:"is_started"`
	// AcknowledgeTime is that of format.Feed.
	AcknowledgeTime int64 `json:"acknowledge_time"`
	// IsUnacknowledged is true until a consumer acknowledges a checkpoint after the start.
	IsUnacknowledged bool `json:"is_unacknowledged"`
	// BacklogAge is that of the oldest transaction in UnacknowledgedBytes.
	BacklogAge time.Duration `json:"backlog_age"`
}

// ListStatuses describes every feed.
func (f *Log) ListStatuses(now time.Duration) (statuses []Status) {
	s := f.store
	s.RecordTime(now)
	previousDates := f.backlogDates
	f.backlogDates = map[string]*backlogDate{}
	for index := range s.feeds {
		feed := &s.feeds[index]
		statuses = append(statuses, Status{
			Name: feed.Name, IsExpired: feed.IsExpired, UnacknowledgedBytes: s.countUnacknowledgedBytes(feed), MaxBytes: feed.MaxBytes,
			IsBackup:  feed.HasOutcomes && !strings.HasPrefix(feed.Name, format.SingleBackupFeedPrefix),
			IsStarted: feed.Start != 0, AcknowledgeTime: feed.AcknowledgeTime,
			BacklogAge:       max(s.getBacklogAge(feed, now), f.getInheritedBacklogAge(feed, previousDates[feed.Name], now)),
			IsUnacknowledged: feed.Acknowledged.Timestamp <= feed.Start && feed.Acknowledged.TransactionID == "",
		})
	}
	return statuses
}

func (s *Store) countUnacknowledgedBytes(feed *format.Feed) int64 {
	if feed.IsExpired {
		return 0
	}
	_, maxBytes := s.measureBytesAfter(feed.Acknowledged.Timestamp)
	return maxBytes
}
