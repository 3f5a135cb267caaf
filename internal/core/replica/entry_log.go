package replica

import (
	"fmt"
	"sort"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverheadBytes is charged for each entry, so that byte limits also bound the entry count.
const entryOverheadBytes = 128

type entrySlot struct {
	term uint64
	// endOffset is the cumulative size of the entries up to and including this one.
	endOffset int
	// appendTime never decreases with the index. For a recovered entry it is the time of the recovery.
	appendTime time.Duration
	// entry is nil once it is evicted from memory.
	entry *raftpb.Entry
}

// entryLog indexes the entries of a Log, and keeps the recent ones in memory.
// Invariant: baseIndex <= evictedIndex <= getLastIndex(), and evicted entries are synced.
type entryLog struct {
	file Log
	// slots[0] represents the entry at baseIndex, whose data is no longer available.
	slots        []entrySlot
	baseIndex    uint64
	evictedIndex uint64
	// hasGap is true while file has entries that do not continue the checkpoint, because the store is older than the log. They have
	// no slots, and discardEntries must precede the next append. Until then, a start with the current store recovers them.
	hasGap bool
	// afterGap indexes those entries for sendLogTail, or is nil.
	afterGap *entryLog
}

func (l *entryLog) getSlot(index uint64) *entrySlot { return &l.slots[index-l.baseIndex] }

func (l *entryLog) getLastIndex() uint64 { return l.baseIndex + uint64(len(l.slots)) - 1 }

func (l *entryLog) getPosition(index uint64) position {
	return position{term: l.getSlot(index).term, index: index}
}

func (l *entryLog) getLastPosition() position { return l.getPosition(l.getLastIndex()) }

// countBytesAfter returns the size of the entries above index.
func (l *entryLog) countBytesAfter(index uint64) int {
	last := l.getLastIndex()
	return l.getSlot(last).endOffset - l.getSlot(min(max(index, l.baseIndex), last)).endOffset
}

// findIndexWithin returns the lowest index above which the entries take at most byteCount.
func (l *entryLog) findIndexWithin(byteCount int) uint64 {
	offset := l.slots[len(l.slots)-1].endOffset - byteCount
	return l.baseIndex + uint64(sort.Search(len(l.slots), func(i int) bool { return l.slots[i].endOffset >= offset }))
}

// findIndexAfter returns the lowest index at which the entries above index take byteCount, or the last.
func (l *entryLog) findIndexAfter(index uint64, byteCount int) uint64 {
	return l.findIndexWithin(max(l.countBytesAfter(index)-byteCount, 0))
}

// findIndexAppendedBy returns the highest index whose appendTime is at most maxTime, or baseIndex.
func (l *entryLog) findIndexAppendedBy(maxTime time.Duration) uint64 {
	return l.baseIndex + uint64(sort.Search(len(l.slots)-1, func(i int) bool { return l.slots[i+1].appendTime > maxTime }))
}

// appendEntries replaces the entries from the index of entries[0].
func (l *entryLog) appendEntries(now time.Duration, entries []*raftpb.Entry) {
	previousIndex := entries[0].GetIndex() - 1
	keptCount := previousIndex - l.baseIndex + 1
	clear(l.slots[keptCount:])
	l.slots = l.slots[:keptCount]
	l.evictedIndex = min(l.evictedIndex, previousIndex)
	offset := l.getSlot(previousIndex).endOffset
	for _, entry := range entries {
		offset += len(entry.GetData()) + entryOverheadBytes
		l.slots = append(l.slots, entrySlot{term: entry.GetTerm(), endOffset: offset, appendTime: now, entry: entry})
		l.file.Append(entry.GetIndex(), entry.GetTerm(), entry.GetData())
	}
}

func (l *entryLog) discardEntries(base position) {
	l.slots, l.baseIndex, l.evictedIndex = []entrySlot{{term: base.term}}, base.index, base.index
	l.hasGap, l.afterGap = false, nil
	l.file.Reset()
}

// evictEntries releases the memory of the entries at and below index, which must be synced.
func (l *entryLog) evictEntries(index uint64) {
	for l.evictedIndex < index {
		l.evictedIndex++
		l.getSlot(l.evictedIndex).entry = nil
	}
}

// truncatePrefix discards the entries at and below index, which must be synced.
func (l *entryLog) truncatePrefix(index uint64) {
	if index <= l.baseIndex {
		return
	}
	l.evictEntries(index)
	l.slots, l.baseIndex = l.slots[index-l.baseIndex:], index
	// The entry at index stays in the file, because recovery needs its term.
	l.file.Truncate(index - 1)
}

func (l *entryLog) getEntry(index uint64) *raftpb.Entry {
	slot := l.getSlot(index)
	if slot.entry != nil {
		return slot.entry
	}
	return &raftpb.Entry{Term: new(slot.term), Index: new(index), Data: l.file.Read(index)}
}

// Entries implements raft.Storage.
func (l *entryLog) Entries(first, end, maxBytes uint64) ([]*raftpb.Entry, error) {
	if first <= l.baseIndex {
		return nil, raft.ErrCompacted
	}
	if end > l.getLastIndex()+1 {
		panic(fmt.Sprintf("read entries: end %d is beyond the last index %d", end, l.getLastIndex()))
	}
	entries := []*raftpb.Entry{l.getEntry(first)}
	startOffset := l.getSlot(first - 1).endOffset
	for index := first + 1; index < end && uint64(l.getSlot(index).endOffset-startOffset) <= maxBytes; index++ {
		entries = append(entries, l.getEntry(index))
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *entryLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.baseIndex:
		return 0, raft.ErrCompacted
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.getSlot(index).term, nil
}

// FirstIndex implements raft.Storage.
func (l *entryLog) FirstIndex() (uint64, error) { return l.baseIndex + 1, nil }

// LastIndex implements raft.Storage.
func (l *entryLog) LastIndex() (uint64, error) { return l.getLastIndex(), nil }
