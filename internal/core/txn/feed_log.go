package txn

import (
	"cmp"
	"math"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
)

const (
	// feedPageBytes is the size at which a segment, and the answer to a read, ends.
	feedPageBytes = 256 << 10
	// An acknowledgement ends the last segment while there are fewer than maxShortSegmentCount, so that
	// the entries of a slow shard are deleted without a wait for feedPageBytes.
	maxShortSegmentCount = 64
	// maxTrimBlockCount bounds the time for which one batch's deletions hold the event loop.
	maxTrimBlockCount = 1024
)

// feedLog records this leader's decisions for the shard's change feeds. Each entry is in the batch of
// its decision, so it is durable exactly if that is. See journal/change-feed.md.
//
// Entries are not in timestamp order, because an attempt with an intent commits below the clock. So each
// batch has a resolved timestamp, above which every later decision is, under this leader or a later one.
type feedLog struct {
	log         *batchLog
	coordinator *coordinator
	// store is the applied state.
	store *feedStore

	// feeds are as they will be once all batches are applied.
	feeds []format.Feed
	// isRecording is true if a feed is not expired, and hasOutcomes if such a feed has HasOutcomes.
	isRecording, hasOutcomes bool

	// entries belong to the open batch, and none is above highestTimestamp.
	entries          []byte
	highestTimestamp uint64
	// intents are the attempts that have logged an intent while isRecording, in order of their own votes.
	intents []attemptID
	// appliedResolved is the resolved timestamp of the last applied batch.
	appliedResolved uint64
	// segmentBytes is the size of the last segment, or 0 if the next block starts one.
	segmentBytes int
	// trimBatch has the last trim record.
	trimBatch uint64
	// deletionCount is the number of deletion requests in this term.
	deletionCount uint64
	// isErasing is true while eraseEntries has a page in the store's queue.
	isErasing bool
	// readingCount is the number of pages in the store's queue.
	readingCount int
	scratch      []byte
}

func (o *Options) getFeedPageBytes() int { return cmp.Or(o.FeedPageBytes, feedPageBytes) }

// updateFlags must follow each change of feeds.
func (f *feedLog) updateFlags() {
	f.isRecording = slices.ContainsFunc(f.feeds, func(feed format.Feed) bool { return !feed.IsExpired })
	f.hasOutcomes = slices.ContainsFunc(f.feeds, func(feed format.Feed) bool { return !feed.IsExpired && feed.HasOutcomes })
}

func (f *feedLog) logFeeds() {
	f.updateFlags()
	f.scratch = appendFeedsRecord(f.scratch[:0], f.feeds)
	f.log.addStateRecord(f.scratch)
}

// recordDecision adds the entry of a transaction of this leader. isRecording must be true.
func (f *feedLog) recordDecision(t *transaction, result *decisionResult) {
	if f.scratch = f.scratch[:0]; result.isCommitted {
		f.scratch = format.AppendOperations(f.scratch, t.operations)
	}
	f.addEntry(t.getTransactionID(), f.scratch, result)
}

func (f *feedLog) addEntry(transactionID string, operations []byte, result *decisionResult) {
	entry := format.FeedEntry{Timestamp: result.timestamp, IsCommitted: result.isCommitted, TransactionID: transactionID, Operations: operations}
	if f.hasOutcomes {
		entry.Outcome = result.outcome
	}
	for index := range f.feeds {
		if feed := &f.feeds[index]; !feed.IsExpired && feed.SelectsEntry(&entry) {
			f.entries, f.highestTimestamp = format.AppendFeedEntry(f.entries, &entry), max(f.highestTimestamp, entry.Timestamp)
			f.log.open.rowBytes += entry.CountBytes()
			return
		}
	}
}

// appendIntentOperations extends the intent record of t, so that a later leader can add its entry.
func (f *feedLog) appendIntentOperations(record []byte, t *transaction) []byte {
	if !f.isRecording {
		return record
	}
	f.intents = append(f.intents, t.id)
	return format.AppendOperations(codec.AppendUint(record, intentOperationsMarker), t.operations)
}

// getResolvedTimestamp returns the highest timestamp at or below which this shard will decide nothing more.
// It ignores the intents from before isRecording, which commit at or below every Feed.RecordingStart.
func (f *feedLog) getResolvedTimestamp() uint64 {
	resolved := f.coordinator.barriers.getResolvedTimestamp()
	for _, attempt := range f.coordinator.recoveries.recoveries {
		resolved = min(resolved, attempt.outcome.Timestamp)
	}
	for ; len(f.intents) > 0; f.intents = f.intents[1:] {
		if t := f.coordinator.findTransaction(f.intents[0]); t != nil && t.intent != nil {
			return min(resolved, t.intent.ownVote)
		}
	}
	return resolved
}

// sealBlock ends the open batch b with its entries.
func (f *feedLog) sealBlock(b *batch) {
	if !f.isRecording {
		f.entries, f.intents = nil, nil
		return
	}
	if b.resolvedTimestamp = f.getResolvedTimestamp(); len(f.entries) == 0 {
		return
	}
	f.scratch = append(codec.AppendUint(f.scratch[:0], b.resolvedTimestamp), f.entries...)
	b.data = codec.AppendUint(codec.AppendFlags(append(b.data, byte(recordFeedBlock)), f.segmentBytes == 0), f.highestTimestamp)
	b.data = codec.AppendBytes(b.data, f.scratch)
	if f.segmentBytes += len(f.scratch); f.segmentBytes >= f.log.options.getFeedPageBytes() {
		f.segmentBytes = 0
	}
	f.entries = f.entries[:0]
}

// enforceRetention expires the feeds that exceed their limit, and deletes blocks that no feed needs.
func (f *feedLog) enforceRetention() {
	if len(f.store.segments) == 0 {
		return
	}
	for index := range f.feeds {
		if feed := &f.feeds[index]; f.store.countUnacknowledgedBytes(feed) > feed.MaxBytes {
			feed.IsExpired = true
			f.logFeeds()
		}
	}
	if end, _ := f.store.findPosition(getLowestAcknowledged(f.feeds)); end > f.store.firstSequence && f.log.isApplied(f.trimBatch) {
		f.scratch = codec.AppendUint(append(f.scratch[:0], byte(recordFeedTrim)), min(end, f.store.firstSequence+maxTrimBlockCount))
		f.log.addStateRecord(f.scratch)
		f.trimBatch = f.log.open.sequence
	}
}

// getLowestAcknowledged returns a timestamp up to which none of feeds needs an entry.
func getLowestAcknowledged(feeds []format.Feed) uint64 {
	acknowledged := uint64(math.MaxUint64)
	for index := range feeds {
		if feed := &feeds[index]; !feed.IsExpired {
			acknowledged = min(acknowledged, feed.Acknowledged.Timestamp)
		}
	}
	return acknowledged
}

// FeedStatus describes a feed on one shard.
type FeedStatus struct {
	Name                string `json:"name"`
	IsExpired           bool   `json:"is_expired"`
	UnacknowledgedBytes int64  `json:"unacknowledged_bytes"`
	MaxBytes            int64  `json:"max_bytes"`
	IsBackup            bool   `json:"is_backup"`
	IsStarted           bool   `json:"is_started"`
	// AcknowledgeTime is that of format.Feed.
	AcknowledgeTime int64 `json:"acknowledge_time"`
}

func (s *feedStore) listStatuses() (statuses []FeedStatus) {
	for index := range s.feeds {
		feed := &s.feeds[index]
		statuses = append(statuses, FeedStatus{
			Name: feed.Name, IsExpired: feed.IsExpired, UnacknowledgedBytes: s.countUnacknowledgedBytes(feed), MaxBytes: feed.MaxBytes,
			IsBackup: feed.HasOutcomes, IsStarted: feed.Start != 0, AcknowledgeTime: feed.AcknowledgeTime,
		})
	}
	return statuses
}

func (s *feedStore) countUnacknowledgedBytes(feed *format.Feed) int64 {
	if feed.IsExpired {
		return 0
	}
	return s.countBytesAfter(feed.Acknowledged.Timestamp)
}
