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

// recoverFrames rebuilds the index, and moves the segments with live frames from spare to live.
func (l *Log) recoverFrames() error {
	frames, err := l.findLiveFrames()
	if err != nil || len(frames) == 0 {
		return err
	}
	last := &frames[len(frames)-1]
	l.index, l.state, l.pending.number = entryIndex{baseIndex: last.baseIndex}, last.state, last.number
	for index := range frames {
		found := &frames[index]
		if expected := last.firstLive + uint64(index); found.number != expected {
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
	return nil
}

// findLiveFrames returns the intact frames from the newest one's firstLive on, in order. It reads
// the segments from the newest to the oldest, and skips those that have only older frames.
func (l *Log) findLiveFrames() ([]scannedFrame, error) {
	candidates := l.segments.spare
	for _, candidate := range candidates {
		if err := l.readFirstFrameNumber(candidate); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(candidates, func(a, b *segment) int { return cmp.Compare(b.firstFrame, a.firstFrame) })
	var frames []scannedFrame
	var newest frameHeader
	for _, candidate := range candidates {
		found, err := l.scanSegment(candidate)
		if err != nil {
			return nil, err
		}
		for index := range found {
			if found[index].number > newest.number {
				newest = found[index].frameHeader
			}
		}
		frames = append(frames, found...)
		if candidate.firstFrame <= newest.firstLive && len(found) > 0 && found[0].number == candidate.firstFrame {
			break
		}
	}
	frames = slices.DeleteFunc(frames, func(found scannedFrame) bool { return found.number < newest.firstLive })
	slices.SortFunc(frames, func(a, b scannedFrame) int { return cmp.Compare(a.number, b.number) })
	return frames, nil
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
	var frames []scannedFrame
	for offset := 0; offset < len(data); {
		decoded, isValid := decodeFrame(data[offset:], l.header.logID)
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
