// Package wal is the Raft log on disk: a sequence of entries, and one small opaque state.
//
// Changes collect in memory and become durable together, as one frame, in one write. At most one
// write is in flight, and no method but Open, ReadEntry and Close waits for the disk. Segments are
// written once ahead of use and then recycled, so a sync changes no file system metadata.
//
// After a crash the log is as of some frame, and no earlier than the last one that Poll reported.
// Damage to any live frame but the last is ErrCorrupt. A damaged last frame cannot be told from a
// torn write, and is dropped; the replica detects that loss by its restart marker or its peers.
//
// One goroutine calls all methods of a Log.
package wal

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	// ErrCorrupt is wrapped by every error that reports damaged or missing files.
	ErrCorrupt = errors.New("log is corrupt")
	// ErrIncompatible is wrapped by errors that report another identity or format version.
	ErrIncompatible = errors.New("log is incompatible")
)

// maxIdleBufferBytes is the largest write buffer that is kept for reuse.
const maxIdleBufferBytes = 1 << 20

// Position identifies an entry.
type Position struct{ Index, Term uint64 }

// Entry is one entry of the log.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// Options are the tuning switches. The zero value selects the defaults.
type Options struct {
	// DisableAIO performs every write on a goroutine, as on systems without Linux AIO. See
	// journal/log.md for its cost.
	DisableAIO bool `yaml:"disable_aio"`
	// SegmentBytes is the size of a full-grown segment. The default is 8 MiB.
	SegmentBytes int `yaml:"segment_bytes"`
}

// Config describes a Log.
type Config struct {
	// FS is the file system. Nil selects vfs.Default.
	FS vfs.FS
	// Directory holds the files of the log and nothing else. Open creates an empty log if there is none.
	Directory string
	// Identity names the cluster and the replica. Open refuses a log with another identity.
	Identity string
	Options  Options
	// Wake, if set, is called from any goroutine when Poll has a result. It must not block.
	Wake func()
	// WatchDescriptor, if set, enables AIO. It must arrange for onReady to be called on the log's
	// goroutine after each write to the eventfd descriptor. Poll then has a result.
	WatchDescriptor func(descriptor int, onReady func()) error
	// CanBypassFS, if set, is asked before each write whether AIO, which FS cannot observe, may be used.
	CanBypassFS func() bool
}

// Statistics has counters since Open, and the gauges SegmentCount and DiskBytes.
type Statistics struct {
	Syncs uint64 `json:"syncs"`
	// SyncTime is the sum of the times from submitting a write to handling its completion.
	SyncTime     time.Duration `json:"sync_time"`
	BytesWritten uint64        `json:"bytes_written"`
	// ExtendingSyncs counts the slow syncs, which grew a file because no spare segment was ready.
	ExtendingSyncs uint64 `json:"extending_syncs"`
	SegmentCount   int    `json:"segment_count"`
	DiskBytes      int64  `json:"disk_bytes"`
}

// Log is an open log.
type Log struct {
	logID uint64
	index entryIndex
	state []byte

	// pending is the frame that collects changes, and inFlight the one being written, if any.
	// Invariant: syncedFrame < pending.number <= syncedFrame+2.
	pending, inFlight frameBuffer
	idleBuffer        []byte
	hasChanges        bool
	requestedFrame    uint64
	syncedFrame       uint64
	submitTime        time.Time

	segments   *segmentSet
	writer     *writer
	reader     frameReader
	statistics Statistics
}

// frameBuffer is a frame in memory. Its data starts with the bytes for the header.
type frameBuffer struct {
	number, firstLive uint64
	data              []byte
}

// GetBase returns the position before the first entry.
func (l *Log) GetBase() Position { return l.index.base }

// GetLastIndex returns the index of the last entry, or that of the base if there is none.
func (l *Log) GetLastIndex() uint64 { return l.index.getLastIndex() }

// GetState returns what SetState last stored. The caller must not modify it.
func (l *Log) GetState() []byte { return l.state }

// GetStatistics returns the counters.
func (l *Log) GetStatistics() Statistics {
	statistics := l.statistics
	statistics.SegmentCount, statistics.DiskBytes = l.segments.getUsage()
	return statistics
}

// Append copies entry to the log. It replaces the entries from entry.Index on, which must be above
// the base and at most one above the last index.
func (l *Log) Append(entry Entry) {
	if entry.Index <= l.index.base.Index || entry.Index > l.GetLastIndex()+1 {
		panic(fmt.Sprintf("wal: append index %d, expected above %d and at most %d",
			entry.Index, l.index.base.Index, l.GetLastIndex()+1))
	}
	l.index.add(entry.Index, locateEntry(entry, l.pending.number, len(l.pending.data)-frameHeaderSize))
	l.pending.data = appendEntry(growAligned(l.pending.data, maxEntryOverhead+len(entry.Data)), entry)
	l.hasChanges = true
}

// SetState copies state to the log. Every frame repeats it, so it should be small.
func (l *Log) SetState(state []byte) {
	l.state = append(l.state[:0], state...)
	l.hasChanges = true
}

// Compact discards the entries up to and including index, which must not exceed the last index.
// Their segments become reusable after the next sync.
func (l *Log) Compact(index uint64) {
	if index > l.index.base.Index {
		l.index.compact(Position{Index: index, Term: l.index.getLocation(index).term})
		l.hasChanges = true
	}
}

// Reset discards all entries, and makes the log continue after base.
func (l *Log) Reset(base Position) {
	l.index = entryIndex{base: base}
	l.pending.data = l.pending.data[:frameHeaderSize]
	l.hasChanges = true
}

// RequestSync returns the number of a frame that covers all changes so far. Submit writes it.
func (l *Log) RequestSync() uint64 {
	if !l.hasChanges {
		return l.pending.number - 1
	}
	l.requestedFrame = l.pending.number
	return l.requestedFrame
}

// IsSyncing reports whether a requested frame has not been reported durable yet.
func (l *Log) IsSyncing() bool { return l.requestedFrame > l.syncedFrame }

// Submit starts to write the pending frame if a sync was requested and no write is in flight. Call
// it after RequestSync and after Poll.
func (l *Log) Submit() {
	if l.inFlight.data != nil || l.requestedFrame < l.pending.number {
		return
	}
	l.sealPendingFrame()
	l.inFlight = l.pending
	l.startFrame(l.inFlight.number + 1)

	request := l.segments.allocate(l.inFlight.number, l.inFlight.data)
	if request.isExtending {
		l.statistics.ExtendingSyncs++
	}
	l.submitTime = time.Now()
	l.writer.submit(request)
}

// Poll returns the number of the last durable frame. After an error the log can only be closed.
func (l *Log) Poll() (syncedFrame uint64, err error) {
	if l.inFlight.data == nil {
		return l.syncedFrame, nil
	}
	isDone, err := l.writer.poll()
	if err != nil {
		return l.syncedFrame, fmt.Errorf("write log frame %d: %w", l.inFlight.number, err)
	}
	if isDone {
		l.completeWrite()
	}
	return l.syncedFrame, nil
}

func (l *Log) completeWrite() {
	l.statistics.Syncs++
	l.statistics.SyncTime += time.Since(l.submitTime)
	l.statistics.BytesWritten += uint64(len(l.inFlight.data))
	l.syncedFrame = l.inFlight.number
	l.segments.release(l.inFlight.firstLive)
	if cap(l.inFlight.data) <= maxIdleBufferBytes {
		l.idleBuffer = l.inFlight.data
	}
	l.inFlight = frameBuffer{}
}

func (l *Log) startFrame(number uint64) {
	data := growAligned(l.idleBuffer[:0], frameHeaderSize)[:frameHeaderSize]
	l.pending, l.idleBuffer, l.hasChanges = frameBuffer{number: number, data: data}, nil, false
}

// sealPendingFrame adds the trailer, the padding and the header.
func (l *Log) sealPendingFrame() {
	pending := &l.pending
	pending.firstLive = pending.number
	if len(l.index.locations) > 0 {
		pending.firstLive = l.index.locations[0].frameNumber
	}
	entriesEnd := len(pending.data)
	data := appendTrailer(growAligned(pending.data, maxEntryOverhead+len(l.state)), l.index.base, l.state)
	header := frameHeader{
		logID:           l.logID,
		number:          pending.number,
		firstLive:       pending.firstLive,
		entriesLength:   uint32(entriesEnd - frameHeaderSize),
		trailerLength:   uint32(len(data) - entriesEnd),
		payloadChecksum: xxhash.Sum64(data[frameHeaderSize:]),
	}
	header.encode(data)
	pending.data = data[:header.getSize()]
	clear(pending.data[len(data):])
}

// DescribeEntry returns the term and the data size of an entry above the base, without disk access.
func (l *Log) DescribeEntry(index uint64) (term uint64, dataSize int) {
	location := l.index.getLocation(index)
	return location.term, int(location.dataSize)
}

// ReadEntry returns a copy of an entry above the base, synced or not. It may wait for the disk.
func (l *Log) ReadEntry(index uint64) (Entry, error) {
	location := l.index.getLocation(index)
	entries, err := l.readFrameEntries(location.frameNumber)
	if err != nil {
		return Entry{}, fmt.Errorf("read log entry %d: %w", index, err)
	}
	entry, _, err := decodeEntry(entries[location.offset:])
	if err != nil || entry.Index != index {
		panic(fmt.Sprintf("wal: frame %d has entry %d at offset %d, expected entry %d: %v",
			location.frameNumber, entry.Index, location.offset, index, err))
	}
	entry.Data = bytes.Clone(entry.Data)
	return entry, nil
}

func (l *Log) readFrameEntries(frameNumber uint64) ([]byte, error) {
	switch frameNumber {
	case l.pending.number:
		return l.pending.data[frameHeaderSize:], nil
	case l.inFlight.number:
		return l.inFlight.data[frameHeaderSize:], nil
	}
	return l.reader.readEntries(l.segments.findSegment(frameNumber), frameNumber)
}

// Close waits for the write in flight, and closes the files. Changes that were not submitted are lost.
func (l *Log) Close() error {
	return errors.Join(l.writer.close(), l.reader.close(), l.segments.close())
}
