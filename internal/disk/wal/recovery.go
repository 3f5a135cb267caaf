package wal

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
)

// scannedFrame is an intact frame on disk. Its entries have no data, so that recovery needs little memory.
type scannedFrame struct {
	frameHeader
	segment   *segment
	offset    int64
	entries   []scannedEntry
	baseIndex uint64
	state     []byte
}

type scannedEntry struct {
	index    uint64
	location entryLocation
}

// logSuffix is the part of the log that Open reads.
type logSuffix struct {
	// frames are the intact ones from firstNumber on, in order.
	frames      []scannedFrame
	firstNumber uint64
	// skipped has the older segments, from the newest to the oldest, if some of them have live frames.
	skipped []*segment
}

// recoverFrames rebuilds the index, and moves the segments with live frames from spare to live.
func (l *Log) recoverFrames(checkpointIndex, checkpointTerm uint64) error {
	suffix, err := l.readSuffix(checkpointIndex, checkpointTerm)
	if err != nil || len(suffix.frames) == 0 {
		return err
	}
	last := &suffix.frames[len(suffix.frames)-1]
	l.index, l.state, l.pending.number = entryIndex{baseIndex: last.baseIndex}, last.state, last.number
	if suffix.firstNumber > last.firstLive {
		// An entry replaces all above itself, so the frames have the whole log from their lowest one on.
		l.index.baseIndex = max(last.baseIndex, findLowestIndex(suffix.frames)-1)
	}
	for index := range suffix.frames {
		found := &suffix.frames[index]
		if expected := suffix.firstNumber + uint64(index); found.number != expected {
			return fmt.Errorf("%w: frame %d is damaged or missing, but frame %d at offset %d of %s is intact",
				ErrCorrupt, expected, found.number, found.offset, found.segment.path)
		}
		if err := l.segments.restoreFrame(found); err != nil {
			return err
		}
		if err := l.index.restoreEntries(found); err != nil {
			return err
		}
	}
	// These are recycled once a frame that excludes them is durable.
	for _, skipped := range suffix.skipped {
		l.segments.spare = slices.DeleteFunc(l.segments.spare, func(spare *segment) bool { return spare == skipped })
		l.segments.live = slices.Insert(l.segments.live, 0, skipped)
	}
	return nil
}

// readSuffix reads the segments from the newest to the oldest. It ends at the newest frame's firstLive, or one
// segment before the entry at checkpointIndex, which keeps the entries that a slightly slower replica needs.
func (l *Log) readSuffix(checkpointIndex, checkpointTerm uint64) (suffix logSuffix, _ error) {
	candidates := l.segments.spare
	for _, candidate := range candidates {
		if err := l.readFirstFrameNumber(candidate); err != nil {
			return suffix, err
		}
	}
	slices.SortFunc(candidates, func(a, b *segment) int { return cmp.Compare(b.firstFrame, a.firstFrame) })
	var newestNumber uint64
	hasCheckpointEntry, hasConflict := false, false
	for position, candidate := range candidates {
		found, err := l.scanSegment(candidate)
		if err != nil {
			return suffix, err
		}
		for index := range found {
			if found[index].number > newestNumber {
				newestNumber, suffix.firstNumber = found[index].number, found[index].firstLive
			}
		}
		suffix.frames = append(suffix.frames, found...)
		if len(found) == 0 || found[0].number != candidate.firstFrame {
			continue
		}
		if candidate.firstFrame <= suffix.firstNumber {
			break
		}
		if hasCheckpointEntry {
			suffix.firstNumber, suffix.skipped = candidate.firstFrame, slices.Clone(candidates[position+1:])
			break
		}
		live := deleteFramesBefore(found, candidate.firstFrame)
		hasConflict = hasConflict || findHighestTerm(live, checkpointIndex) > checkpointTerm
		hasCheckpointEntry = !hasConflict && findLowestIndex(live) <= checkpointIndex
	}
	suffix.frames = deleteFramesBefore(suffix.frames, suffix.firstNumber)
	slices.SortFunc(suffix.frames, func(a, b scannedFrame) int { return cmp.Compare(a.number, b.number) })
	return suffix, nil
}

// deleteFramesBefore removes truncated frames, and those of a recycled segment's earlier use.
func deleteFramesBefore(frames []scannedFrame, number uint64) []scannedFrame {
	return slices.DeleteFunc(frames, func(found scannedFrame) bool { return found.number < number })
}

// findLowestIndex returns math.MaxUint64 if frames have no entry.
func findLowestIndex(frames []scannedFrame) uint64 {
	lowest := uint64(math.MaxUint64)
	for index := range frames {
		for _, entry := range frames[index].entries {
			lowest = min(lowest, entry.index)
		}
	}
	return lowest
}

// findHighestTerm returns the highest term of the entries at and below maxIndex, or 0.
func findHighestTerm(frames []scannedFrame, maxIndex uint64) (highest uint64) {
	for index := range frames {
		for _, entry := range frames[index].entries {
			if entry.index <= maxIndex {
				highest = max(highest, entry.location.term)
			}
		}
	}
	return highest
}

// readFirstFrameNumber sets candidate.firstFrame. A segment without an intact first header may hold
// any frames, so it sorts as the newest and is always scanned.
func (l *Log) readFirstFrameNumber(candidate *segment) error {
	l.prefetcher.loadRange(fileRange{candidate.path, 0, frameHeaderSize}, nil)
	data, err := l.reader.readRange(candidate.path, 0, frameHeaderSize)
	candidate.firstFrame = math.MaxUint64
	if header, isValid := decodeFrameHeader(data, l.header.logID); isValid {
		candidate.firstFrame = header.number
	}
	return err
}

// scanSegment returns every intact frame of a segment, including those after a damaged one.
func (l *Log) scanSegment(scanned *segment) ([]scannedFrame, error) {
	l.prefetcher.loadRange(fileRange{scanned.path, 0, scanned.size}, l.prefetcher.paceRecovery)
	data, err := l.reader.readRange(scanned.path, 0, scanned.size)
	if err != nil {
		return nil, err
	}
	return scanFrames(scanned, data, l.header.logID)
}

// scanFrames is scanSegment for data, the content of scanned.
func scanFrames(scanned *segment, data []byte, logID uint64) ([]scannedFrame, error) {
	var frames []scannedFrame
	for offset := 0; offset < len(data); {
		decoded, isValid := decodeFrame(data[offset:], logID)
		if !isValid {
			offset += blockSize
			continue
		}
		found := scannedFrame{frameHeader: decoded.frameHeader, segment: scanned, offset: int64(offset)}
		if err := found.decodePayload(&decoded); err != nil {
			return nil, fmt.Errorf("%w: frame %d at offset %d of %s: %w", ErrCorrupt, decoded.number, offset, scanned.path, err)
		}
		frames = append(frames, found)
		offset += decoded.getSize()
	}
	return frames, nil
}

func (f *scannedFrame) decodePayload(decoded *frame) error {
	for offset := 0; offset < len(decoded.entries); {
		entry, size, err := decodeEntry(decoded.entries[offset:])
		if err != nil {
			return err
		}
		f.entries = append(f.entries, scannedEntry{entry.index, locateEntry(entry, f.number, offset)})
		offset += size
	}
	baseIndex, state, err := decodeTrailer(decoded.trailer)
	f.baseIndex, f.state = baseIndex, bytes.Clone(state)
	return err
}

// restoreFrame records the next live frame in its segment.
func (s *segmentSet) restoreFrame(found *scannedFrame) error {
	owner := found.segment
	if index := slices.Index(s.spare, owner); index >= 0 {
		s.spare, s.live = slices.Delete(s.spare, index, index+1), append(s.live, owner)
		owner.firstFrame, owner.boundaries = found.number, []int64{found.offset}
	}
	if owner != s.live[len(s.live)-1] || owner.getEndOffset() != found.offset {
		return fmt.Errorf("%w: frame %d at offset %d of %s does not follow its predecessor",
			ErrCorrupt, found.number, found.offset, owner.path)
	}
	owner.boundaries = append(owner.boundaries, found.offset+int64(found.getSize()))
	return nil
}

// restoreEntries replays the entries of a frame on an index that already has the final base. An
// entry at or below the base was truncated later, but it still replaced all entries above itself.
// The first live frame may start with entries that it later replaces, and those are skipped.
func (x *entryIndex) restoreEntries(found *scannedFrame) error {
	for _, entry := range found.entries {
		switch {
		case entry.index <= x.baseIndex:
			x.locations = x.locations[:0]
		case entry.index <= x.getLastIndex()+1:
			x.addEntry(entry.index, entry.location)
		case len(x.locations) > 0:
			return fmt.Errorf("%w: frame %d has entry %d, expected at most %d", ErrCorrupt, found.number, entry.index, x.getLastIndex()+1)
		}
	}
	return nil
}
