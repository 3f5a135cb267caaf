package feed

import (
	"sort"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
)

const (
	minMarkInterval = time.Second
	// At maxMarkCount, each mark is extended to cover 1/markAgeDivisor of its age. Ten years then need about 600.
	maxMarkCount, markAgeDivisor = 1024, 32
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
