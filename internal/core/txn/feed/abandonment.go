package feed

import (
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
)

// The feed of a single backup only spares it the repetition of its stored parts after an interruption. So a leader may delete
// it at any time, and does once its command has probably been killed, or another feed needs its slot.

// abandonmentTimeout limits the total time for which such a feed exists under one leader without the cut of any backup.
const abandonmentTimeout = time.Hour

// abandonmentTimers measures that time.
type abandonmentTimers struct {
	// deadlines has an element for the RecordingStart and name of each feed of a single backup.
	deadlines    map[feedIdentity]time.Duration
	lastTime     time.Duration
	hasBackupCut bool
}

type feedIdentity struct {
	name           string
	recordingStart uint64
}

func (f *Log) isDisposable(feed format.Feed) bool {
	return feed.HasOutcomes && strings.HasPrefix(feed.Name, format.SingleBackupFeedPrefix) && f.log.GetFormatVersion().Supports(format.FeatureDisposableFeeds)
}

func (f *Log) removeFeed(name string) {
	f.feeds = slices.DeleteFunc(f.feeds, func(feed format.Feed) bool { return feed.Name == name })
	f.logFeeds()
}

// evictDisposableFeed deletes the feed of a single backup for definition, and reports whether there was one. All shards select the same name.
func (f *Log) evictDisposableFeed(definition format.Feed) (isEvicted bool) {
	var names []string
	for _, feed := range f.feeds {
		if f.isDisposable(feed) {
			names = append(names, feed.Name)
		}
	}
	if len(names) == 0 || f.isDisposable(definition) {
		return false
	}
	f.removeFeed(slices.Min(names))
	return true
}

// DeleteAbandonedFeeds must be called after each change of the result of hasBackupCut.
func (f *Log) DeleteAbandonedFeeds(hasBackupCut func() bool) {
	timers := &f.abandonment
	if !slices.ContainsFunc(f.feeds, f.isDisposable) {
		timers.deadlines = nil
		return
	}
	if timers.deadlines == nil {
		timers.deadlines = map[feedIdentity]time.Duration{}
	}
	for identity := range timers.deadlines {
		if timers.hasBackupCut && !mutation.IsActive("running-backup-loses-its-feed") {
			timers.deadlines[identity] += f.Now - timers.lastTime
		}
		if feed := f.findFeed(identity.name); feed == nil || feed.RecordingStart != identity.recordingStart {
			delete(timers.deadlines, identity)
		}
	}
	timers.lastTime, timers.hasBackupCut = f.Now, hasBackupCut()
	for _, feed := range slices.Backward(f.feeds) {
		identity := feedIdentity{feed.Name, feed.RecordingStart}
		switch deadline, isKnown := timers.deadlines[identity]; {
		case !f.isDisposable(feed):
		case !isKnown:
			timers.deadlines[identity] = f.Now + abandonmentTimeout
		case f.Now >= deadline:
			delete(timers.deadlines, identity)
			f.removeFeed(identity.name)
		}
	}
}

func (t *abandonmentTimers) getNextDeadline() time.Duration {
	next := env.Never
	for _, deadline := range t.deadlines {
		next = min(next, deadline)
	}
	return next
}
