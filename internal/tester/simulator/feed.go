package simulator

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

const feedRetryDelay = 50 * time.Millisecond

// Feed is a change feed whose consumers record what they receive. FinishScenario reads it to its end.
type Feed struct {
	// Consumers has one element for each partition, once the creation is complete.
	Consumers []*Consumer
	IsExpired bool

	scenario    *Scenario
	definition  kv.Feed
	hasOutcomes bool
	recorded    history.Feed
	// entries are those of a feed with outcomes, from which the restore points are replayed.
	entries       []format.FeedEntry
	restorePoints []history.Backup
	// runningCount is the number of consumers that take random steps.
	runningCount int
}

// Consumer reads one partition, and stores its cursor atomically with what it has processed.
type Consumer struct {
	// BatchBytes is the argument of session.FeedReader.TakeEntries.
	BatchBytes int
	// StopsInsideTimestamp ends a step after a batch that has only a part of a timestamp.
	StopsInsideTimestamp bool
	// Checkpoint is that of the last processed batch.
	Checkpoint format.FeedCheckpoint
	// Err is the result of the last step.
	Err error

	feed     *Feed
	client   *Client
	position session.FeedPosition
	cursor   string
	reader   *session.FeedReader
	// isRepeating is true while a reader from the acknowledged cursor is below Checkpoint.
	isRepeating                  bool
	hasUnansweredAcknowledgement bool
}

// CreateFeed repeats the creation of a feed until it succeeds, and then calls onCreated, which may be nil.
// With hasOutcomes it has one partition, and must be complete before the first transaction.
func (s *Scenario) CreateFeed(definition kv.Feed, hasOutcomes bool, onCreated func(*Feed)) *Feed {
	feed := s.addFeed(definition, hasOutcomes)
	feed.startCreation(onCreated)
	return feed
}

func (s *Scenario) addFeed(definition kv.Feed, hasOutcomes bool) *Feed {
	feed := &Feed{scenario: s, definition: definition, hasOutcomes: hasOutcomes}
	s.feeds = append(s.feeds, feed)
	return feed
}

func (f *Feed) startCreation(onCreated func(*Feed)) {
	s, client := f.scenario, f.scenario.AddClient(0)
	var create func()
	create = func() {
		client.session.CreateFeed(session.Options{Timeout: time.Second}, f.definition, f.hasOutcomes, func(err error) {
			if f.checkError(err); err != nil && !f.IsExpired {
				s.ScheduleAction(feedRetryDelay, create)
				return
			}
			f.recorded = history.Feed{Name: f.definition.Name, Prefixes: f.definition.Prefixes, Created: s.takeHistoryTime(), FirstTimestamp: math.MaxUint64}
			for partition := range max(f.definition.PartitionCount, 1) {
				position := session.FeedPosition{Name: f.definition.Name, Partition: partition + 1, HasOutcomes: f.hasOutcomes}
				f.Consumers = append(f.Consumers, &Consumer{BatchBytes: math.MaxInt, feed: f, client: s.AddClient(0), position: position})
			}
			if onCreated != nil {
				onCreated(f)
			}
		})
		client.Wake()
	}
	create()
}

// checkError accepts a refusal, and the expiry of a feed with a size limit.
func (f *Feed) checkError(err error) {
	if _, isRefused := errors.AsType[*session.RefusedError](err); err == nil || isRefused {
		return
	}
	if f.IsExpired = errors.Is(err, kv.ErrFeedExpired) && f.definition.MaxBytes != 0; !f.IsExpired {
		f.scenario.Fail(fmt.Errorf("liveness: feed %s: %w", f.definition.Name, err))
	}
}

// Restart makes the next step open a new reader, at the stored cursor or else at the acknowledged one.
func (c *Consumer) Restart(usesStoredCursor bool) {
	if c.reader, c.position.Cursor, c.isRepeating = nil, "", !usesStoredCursor; usesStoredCursor {
		c.position.Cursor = c.cursor
	}
}

// HasReachedPresent reports whether the consumer has processed every commit from before its reader was opened.
func (c *Consumer) HasReachedPresent() bool { return c.reader != nil && c.reader.HasReachedPresent() }

func (c *Consumer) endStep(err error, done func()) {
	c.feed.checkError(err)
	c.Err = err
	done()
}

// Poll opens a reader if the consumer has none, and otherwise fetches once and processes the batches.
func (c *Consumer) Poll(done func()) {
	defer c.client.Wake()
	options := session.Options{Timeout: time.Second}
	if c.reader != nil {
		c.reader.Fetch(options, func(err error) {
			c.processBatches()
			c.endStep(err, done)
		})
		return
	}
	c.client.session.OpenFeed(options, c.position, func(reader *session.FeedReader, err error) {
		if c.reader = reader; err == nil && c.cursor == "" {
			c.cursor, c.Checkpoint, c.feed.recorded.FirstTimestamp = reader.GetCursor(), reader.GetCheckpoint(), reader.GetTimestamp()
		}
		c.endStep(err, done)
	})
}

func (c *Consumer) processBatches() {
	for entries, hasAdvanced := c.reader.TakeEntries(c.BatchBytes); hasAdvanced; entries, hasAdvanced = c.reader.TakeEntries(c.BatchBytes) {
		if c.isRepeating {
			entries = slices.DeleteFunc(entries, func(entry format.FeedEntry) bool { return c.Checkpoint.CoversEntry(&entry) })
		}
		batch, err := c.reader.DecodeBatch(entries)
		c.feed.checkError(err)
		for _, transaction := range batch.Transactions {
			c.feed.scenario.registerCommit(transaction.TransactionID, kv.Outcome{
				Status: kv.StatusCommitted, Timestamp: transaction.Timestamp, CommitTime: transaction.CommitTime, Selections: transaction.Selections,
			})
		}
		c.feed.scenario.recorder.RecordFeedBatch(c.position.Name, c.Checkpoint.Timestamp, &batch)
		if c.feed.hasOutcomes {
			c.feed.entries = append(c.feed.entries, entries...)
		}
		if c.isRepeating = c.isRepeating && c.reader.GetCheckpoint().IsBefore(c.Checkpoint); !c.isRepeating {
			c.cursor, c.Checkpoint = batch.Cursor, c.reader.GetCheckpoint()
		}
		if c.StopsInsideTimestamp && c.reader.GetCheckpoint().TransactionID != "" {
			return
		}
	}
}

// Acknowledge acknowledges the stored cursor, if there is one and the reader has reached it.
func (c *Consumer) Acknowledge(done func()) {
	if c.cursor == "" || c.isRepeating {
		done()
		return
	}
	c.client.session.AcknowledgeFeed(session.Options{Timeout: time.Second}, c.cursor, c.feed.hasOutcomes, func(err error) {
		c.hasUnansweredAcknowledgement = err != nil
		c.endStep(err, done)
	})
	c.client.Wake()
}

// AwaitStep runs until step has called its argument.
func (s *Scenario) AwaitStep(step func(done func())) {
	isDone := false
	step(func() { isDone = true })
	s.RunUntil(wire.MaxTimeout, func() bool { return isDone })
}

// TakeRestorePoint starts session.Session.TakeRestorePoint. FinishScenario replays feed up to it, and checks the result as a backup.
func (c *Client) TakeRestorePoint(feed *Feed) *Call {
	call, options := c.beginRead("restore point", func(call *Call) {
		feed.restorePoints = append(feed.restorePoints, history.Backup{Timestamp: call.Outcome.Timestamp, Invoked: call.interval.Invoked})
	})
	c.session.TakeRestorePoint(options, 0, func(timestamp uint64) { call.AdvancedTimestamp = timestamp }, func(timestamp uint64, err error) {
		call.Outcome.Timestamp = timestamp
		c.endCall(call, err)
	})
	return call
}

// Drain reads every partition up to the present. It requires a cluster without faults, and idle consumers.
func (f *Feed) Drain() {
	s := f.scenario
	drained := s.takeHistoryTime()
	for _, c := range f.Consumers {
		// With one block on a page, a long feed takes longer than recoveryTimeout, so that limits each checkpoint.
		checkpoint, progressTime := c.Checkpoint, s.GetTime()
		for c.Restart(true); !f.IsExpired && s.Err() == nil && !c.HasReachedPresent(); s.AwaitStep(c.Poll) {
			if checkpoint.IsBefore(c.Checkpoint) {
				checkpoint, progressTime = c.Checkpoint, s.GetTime()
			} else if s.GetTime()-progressTime >= recoveryTimeout {
				s.Fail(fmt.Errorf("liveness: without faults, feed %s had no checkpoint for %v, with the last error %q", f.definition.Name, recoveryTimeout, fmt.Sprint(c.Err)))
			}
		}
	}
	if !f.IsExpired {
		f.recorded.Drained = drained
	}
}

// finishFeeds records each feed, and acknowledges it. checkIdleness then requires that its records are deleted.
func (s *Scenario) finishFeeds() {
	for _, f := range s.feeds {
		if !s.RunUntil(recoveryTimeout, func() bool { return f.Consumers != nil && f.runningCount == 0 }) {
			s.Fail(fmt.Errorf("liveness: the creation or a step of feed %s did not end", f.definition.Name))
		}
		f.Drain()
		f.recorded.LastTimestamp = math.MaxUint64
		for _, c := range f.Consumers {
			s.AwaitStep(c.Acknowledge)
			f.recorded.LastTimestamp = min(f.recorded.LastTimestamp, c.Checkpoint.Timestamp)
		}
		if f.IsExpired {
			f.awaitWholePartitionsExpire()
			s.deleteFeed(f.definition.Name)
		}
		s.history.AddFeed(f.recorded)
		for _, point := range f.restorePoints {
			if err := f.recordRestorePoint(point); err != nil {
				s.Fail(fmt.Errorf("replay feed %s up to timestamp %d: %w", f.definition.Name, point.Timestamp, err))
			}
		}
	}
}

// awaitWholePartitionsExpire requires that no shard keeps recording for a partition that can no longer be read.
func (f *Feed) awaitWholePartitionsExpire() {
	s, partitionCount := f.scenario, max(f.definition.PartitionCount, 1)
	isExpiredOn := func(shard int) bool {
		leader := s.FindLeader(keyspace.ShardID(shard))
		return leader != nil && slices.ContainsFunc(GetEngineStatus(leader).Feeds, func(status txn.FeedStatus) bool {
			return status.Name == f.definition.Name && status.IsExpired
		})
	}
	if !s.RunUntil(recoveryTimeout, func() bool {
		for shard := partitionCount; shard < s.GetGroupCount(); shard++ {
			if isExpiredOn(shard) != isExpiredOn(shard-partitionCount) {
				return false
			}
		}
		return true
	}) {
		s.Fail(fmt.Errorf("liveness: feed %s has expired on only some shards of a partition", f.definition.Name))
	}
}

func (s *Scenario) deleteFeed(name string) {
	client := s.AddClient(0)
	s.AwaitStep(func(done func()) {
		client.session.DeleteFeed(session.Options{}, name, 0, func(err error) {
			if done(); err != nil {
				s.Fail(fmt.Errorf("liveness: delete feed %s: %w", name, err))
			}
		})
		client.Wake()
	})
}

func (f *Feed) recordRestorePoint(point history.Backup) (err error) {
	rows := map[string][]byte{}
	applyChange := func(key string, change []byte) {
		if err == nil {
			rows[key], err = format.ApplyChange(nil, key, rows[key], change)
		}
	}
	for index := 0; index < len(f.entries) && f.entries[index].Timestamp <= point.Timestamp; index++ {
		if _, decodeErr := f.entries[index].VisitChanges(nil, applyChange); decodeErr != nil {
			return decodeErr
		}
	}
	f.scenario.history.AddBackup(point)
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if err == nil && len(rows[key]) > 0 {
			err = f.scenario.recorder.RecordStoredBackupRow(point.Timestamp, wire.StoredRow{Key: key, Value: rows[key]})
		}
	}
	return err
}
