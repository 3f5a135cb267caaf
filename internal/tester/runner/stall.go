package runner

import (
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const bitsPerWord = 64

// millisecondSet has one bit for each millisecond of a run.
type millisecondSet []uint64

// addRange adds the milliseconds from that of first to that of last, inclusive.
func (s *millisecondSet) addRange(first, last time.Duration) {
	firstBit, lastBit := uint64(first.Milliseconds()), uint64(last.Milliseconds())
	s.ensureWords(int(lastBit/bitsPerWord) + 1)
	mask := ^uint64(0) << (firstBit % bitsPerWord)
	for word := firstBit / bitsPerWord; word < lastBit/bitsPerWord; word++ {
		(*s)[word] |= mask
		mask = ^uint64(0)
	}
	(*s)[lastBit/bitsPerWord] |= mask & (^uint64(0) >> (bitsPerWord - 1 - lastBit%bitsPerWord))
}

func (s *millisecondSet) ensureWords(wordCount int) {
	if missingCount := wordCount - len(*s); missingCount > 0 {
		*s = append(*s, make([]uint64, missingCount)...)
	}
}

func (s *millisecondSet) mergeSet(other millisecondSet) {
	s.ensureWords(len(other))
	for index, word := range other {
		(*s)[index] |= word
	}
}

func (s millisecondSet) hasMillisecond(millisecond int) bool {
	word := millisecond / bitsPerWord
	return word < len(s) && s[word]>>(millisecond%bitsPerWord)&1 != 0
}

// shardActivity is what clients saw of one shard. Reads are left out.
type shardActivity struct {
	// waiting covers the latency of each reachable transaction that involves the shard. A refused
	// one waits for the whole client timeout, so that prompt refusals do not hide a stall.
	waiting millisecondSet
	// progress has the times at which a transaction that involves the shard was committed or rejected.
	progress millisecondSet
}

// stall is a period in which a reachable shard had transactions waiting and decided none.
type stall struct {
	shard           keyspace.ShardID
	start, duration time.Duration
}

// findLongestStall searches up to end, the time of the run's last answer.
func findLongestStall(shards []shardActivity, end time.Duration, isReachable func(shards []keyspace.ShardID, start, end time.Duration) bool) stall {
	var longest stall
	for index, activity := range shards {
		current := stall{shard: keyspace.ShardID(index)}
		shardList := []keyspace.ShardID{current.shard}
		for millisecond := range int(end.Milliseconds()) {
			now := time.Duration(millisecond) * time.Millisecond
			if !activity.waiting.hasMillisecond(millisecond) || activity.progress.hasMillisecond(millisecond) || !isReachable(shardList, now, now) {
				current.start, current.duration = now+time.Millisecond, 0
			} else if current.duration += time.Millisecond; current.duration > longest.duration {
				longest = current
			}
		}
	}
	return longest
}
