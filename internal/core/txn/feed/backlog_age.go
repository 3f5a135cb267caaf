package feed

import (
	"sort"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
)

const (
	minMarkInterval = time.Second
	// At maxMarkCount, each mark is extended to cover 1/markAgeDivisor of its age. Ten years then need about 600.
	maxMarkCount, markAgeDivisor = 1024, 32
	// maxBacklogDateAge is the time for which a backlogDate substitutes for one that is being read. It exceeds a scrape interval.
	maxBacklogDateAge = time.Minute
)

// timeMark says that a replica applied the entries after those of the previous mark, up to highestTimestamp, from startTime on.
type timeMark struct {
	highestTimestamp uint64
	startTime        time.Duration
}

// RecordTime notes that the entries which have no mark yet were applied at now. The marks are not replicated, so a replica
// dates the entries that it has recovered to its start.
func (s *Store) RecordTime(now time.Duration) {
	if len(s.segments) == 0 {
		s.marks = s.marks[:0]
		return
	}
	highest, last := s.segments[len(s.segments)-1].highestTimestamp, len(s.marks)-1
	switch {
	case last >= 0 && (highest <= s.marks[last].highestTimestamp || now-s.marks[last].startTime < minMarkInterval):
		s.marks[last].highestTimestamp = max(s.marks[last].highestTimestamp, highest)
		return
	case len(s.marks) == maxMarkCount:
		merged := s.marks[:1]
		for _, mark := range s.marks[1:] {
			if previous := &merged[len(merged)-1]; mark.startTime-previous.startTime < (now-mark.startTime)/markAgeDivisor {
				previous.highestTimestamp = mark.highestTimestamp
			} else {
				merged = append(merged, mark)
			}
		}
		s.marks = merged
	}
	s.marks = append(s.marks, timeMark{highest, now})
}

// getBacklogAge returns the age of the oldest entry that feed has not acknowledged, or 0 if there is none.
func (s *Store) getBacklogAge(feed *format.Feed, now time.Duration) time.Duration {
	index := sort.Search(len(s.marks), func(index int) bool { return s.marks[index].highestTimestamp > feed.Acknowledged.Timestamp })
	if index == len(s.marks) || feed.IsExpired {
		return 0
	}
	return now - s.marks[index].startTime
}

// backlogDate has the CommitTime of the first entry above acknowledged, or 0.
type backlogDate struct {
	acknowledged uint64
	commitTime   int64
	// useTime is the last time at which commitTime was current.
	useTime   time.Duration
	isReading bool
}

// getInheritedBacklogAge dates an entry of an earlier term by its CommitTime, because the replica may have applied it
// after a restart or an absence. If the entry is in a row, only a later call has its age. date may be nil.
func (f *Log) getInheritedBacklogAge(feed *format.Feed, date *backlogDate, now time.Duration) time.Duration {
	acknowledged := feed.Acknowledged.Timestamp
	if feed.IsExpired || acknowledged >= f.inheritedTimestamp {
		return 0
	}
	if date == nil || !date.isReading && date.acknowledged != acknowledged {
		if date == nil || now-date.useTime > maxBacklogDateAge {
			date = &backlogDate{}
		}
		date.acknowledged, date.isReading = acknowledged, true
		sequence, _ := f.store.findPosition(acknowledged)
		f.readBacklogDate(date, sequence)
	}
	if date.useTime, f.backlogDates[feed.Name] = now, date; date.commitTime == 0 {
		return 0
	}
	return f.GetWallClock().Sub(time.UnixMilli(date.commitTime))
}

// readBacklogDate ends with the first page that has an unacknowledged entry, even if none of them is a commit.
func (f *Log) readBacklogDate(date *backlogDate, sequence uint64) {
	f.store.readChunks(sequence, getPageBytes(&f.Options), f.rows, func(chunks [][]byte, hasMore bool) {
		commitTime, hasEntry := findCommitTime(chunks, date.acknowledged)
		if hasEntry || !hasMore || len(chunks) == 0 {
			date.commitTime, date.isReading = commitTime, false
		} else {
			f.readBacklogDate(date, max(sequence+uint64(len(chunks)), f.store.firstSequence))
		}
	})
}

// findCommitTime returns the first CommitTime among the entries above timestamp, or 0, and whether chunks have such an entry.
func findCommitTime(chunks [][]byte, timestamp uint64) (commitTime int64, hasEntry bool) {
	for _, chunk := range chunks {
		r := codec.NewReader(chunk)
		for r.ReadUint(); r.HasMore(); {
			if entry := format.ReadFeedEntry(&r); entry.Timestamp > timestamp {
				if hasEntry = true; entry.CommitTime != 0 {
					return entry.CommitTime, true
				}
			}
		}
	}
	return 0, hasEntry
}
