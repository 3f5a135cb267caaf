// Package wal is the Raft log on disk: a sequence of entries, and one small opaque state.
//
// Changes collect in memory and become durable together, as one frame, in one write. At most one
// write is in flight, and no method but Open, ReadData and Close waits for the disk. Segments are
// written once ahead of use and then recycled, so a sync changes no file system metadata.
//
// After a crash the log is as of some frame, and no earlier than the last one that Poll reported.
// Damage to any frame that Open keeps, except the last, is ErrCorrupt. A damaged last frame is indistinguishable from a
// torn write, and is dropped; the replica detects that loss by its restart marker or its peers.
//
// One goroutine calls all methods of a Log.
package wal

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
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

// Options are the tuning switches. The zero value selects the defaults.
type Options struct {
	// DisableAIO performs every write on a goroutine, as on systems without Linux AIO. It is off because that costs
	// more CPU time for each sync. Turn it on only where AIO is forbidden or faulty. See journal/log.md.
	DisableAIO bool `yaml:"disable_aio"`
	// SegmentBytes is the maximum size of a new segment. The default is 8 MiB.
	SegmentBytes int `yaml:"segment_bytes"`
	// MaxSegmentAge, unless it is 0, is the age from which a segment takes no more frames, and is removed
	// instead of recycled. Only writes notice the age.
	MaxSegmentAge time.Duration `derived:"erasure_time"`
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
	// CheckpointIndex is the index up to which the entries are durable elsewhere. Open may truncate those below
	// it without reading them, so that its time does not depend on how many were retained for other replicas.
	CheckpointIndex uint64
	// CheckpointTerm is the term at CheckpointIndex. If an entry up to that index has a higher one, the
	// checkpoint does not contain it, and Open truncates nothing.
	CheckpointTerm uint64
	// Wake, if set, is called from any goroutine when Poll has a result or a Prefetch ends. It must not block.
	Wake func()
	// PaceRecovery, if set, is called before Open reads byteCount bytes. It may block.
	PaceRecovery func(byteCount int)
	// WatchDescriptor, if set, enables AIO. It must arrange for onReady to be called on the log's
	// goroutine after each write to the eventfd descriptor. Poll then has a result.
	WatchDescriptor func(descriptor int, onReady func()) error
	// ObserveAIO, if set, is called for each descriptor that the log opens for AIO, from any goroutine.
	// path is then open through FS too.
	ObserveAIO func(path string, descriptor uintptr) (AIOObserver, error)
}

func (c *Config) isAIOEnabled() bool { return !c.Options.DisableAIO && c.WatchDescriptor != nil }

// AIOObserver lets a fault injector see the AIO writes of one descriptor, which bypass Config.FS.
// Its methods must not block.
type AIOObserver interface {
	// BeginWrite precedes a write. If it returns false, the write uses Config.FS instead.
	BeginWrite(data []byte, offset int64) (isAllowed bool)
	// EndWrite follows a successful write. If it returns false, Poll never reports the write.
	EndWrite() (isReported bool)
}

// Statistics has counters since Open, and the gauges SegmentCount and DiskBytes.
type Statistics struct {
	Syncs uint64 `json:"syncs"`
	// SyncTime is the sum of the times from submitting a write to handling its completion.
	SyncTime     time.Duration `json:"sync_time"`
	BytesWritten uint64        `json:"bytes_written"`
	// ExtendingSyncs counts the slow syncs, which grew a file because no spare segment was ready.
	ExtendingSyncs uint64 `json:"extending_syncs"`
	// ReadTime is the time that ReadData spent on synced entries.
	ReadTime     time.Duration `json:"read_time"`
	SegmentCount int           `json:"segment_count"`
	DiskBytes    int64         `json:"disk_bytes"`
}

// Log is an open log.
type Log struct {
	header logHeader
	index  entryIndex
	state  []byte

	// pending is the frame that collects changes, and inFlight the one being written, if any.
	pending, inFlight frameBuffer
	idleBuffer        []byte
	submitTime        time.Time
	syncedFrameNumber atomic.Uint64

	segments   *segmentSet
	writer     *writer
	reader     frameReader
	prefetcher prefetcher
	statistics Statistics
}

// frameBuffer is a frame in memory. Its data starts with the bytes for the header.
type frameBuffer struct {
	number, firstLive uint64
	data              []byte
	hasChanges        bool
	// sequence is the argument of the last Sync that the frame satisfies, or 0.
	sequence uint64
}

// IsInitialized reports whether Initialize created the log, and not Open.
func (l *Log) IsInitialized() bool { return l.header.isInitialized }

// GetIndexRange returns the indexes of the entries: from first to, but excluding, end.
func (l *Log) GetIndexRange() (first, end uint64) {
	return l.index.baseIndex + 1, l.index.getLastIndex() + 1
}

// GetState returns what SaveState last stored. The caller must not modify it.
func (l *Log) GetState() []byte { return l.state }

// GetSyncedFrame returns the last frame that Open recovered or Poll reported. Any goroutine may call it, even after Close.
func (l *Log) GetSyncedFrame() FrameID {
	return FrameID{LogID: l.header.logID, Number: l.syncedFrameNumber.Load()}
}

// GetStatistics returns the counters.
func (l *Log) GetStatistics() Statistics {
	statistics := l.statistics
	statistics.SegmentCount, statistics.DiskBytes = l.segments.getUsage()
	return statistics
}

// Append copies an entry to the log, and discards the entries from index on. Unless the log is
// empty, index must be in the range of GetIndexRange, or its end.
func (l *Log) Append(index, term uint64, data []byte) {
	if len(l.index.locations) == 0 {
		l.index.baseIndex = index - 1
	}
	if first, end := l.GetIndexRange(); index < max(first, 1) || index > end {
		panic(fmt.Sprintf("wal: append index %d, expected %d to %d", index, first, end))
	}
	entry := logEntry{index, term, data}
	l.index.addEntry(index, locateEntry(entry, l.pending.number, len(l.pending.data)-frameHeaderSize))
	l.pending.data = appendEntry(growAligned(l.pending.data, maxEntryOverhead+len(data)), entry)
	l.pending.hasChanges = true
}

// SaveState copies state to the log. Every frame repeats it, so it should be small.
func (l *Log) SaveState(state []byte) {
	l.state = append(l.state[:0], state...)
	l.pending.hasChanges = true
}

// Truncate discards the entries at and below index. Their segments become reusable after the next sync.
func (l *Log) Truncate(index uint64) {
	switch {
	case index >= l.index.getLastIndex():
		l.Reset()
	case index > l.index.baseIndex:
		l.index.truncatePrefix(index)
		l.pending.hasChanges = true
	}
}

// Reset discards all entries.
func (l *Log) Reset() {
	l.index = entryIndex{}
	l.pending.data, l.pending.hasChanges = l.pending.data[:frameHeaderSize], true
}

// Sync requests that all changes so far become durable. Submit starts the write, and Poll then
// returns sequence, which must not be 0, or that of a later call.
func (l *Log) Sync(sequence uint64) { l.pending.sequence = sequence }

// Submit starts to write the pending frame if a sync was requested and no write is in flight. Call
// it after Sync and after Poll.
func (l *Log) Submit() {
	if l.inFlight.data == nil && l.pending.sequence != 0 {
		l.submitTime = time.Now()
		l.writer.submitWrite(l.takePendingFrame())
	}
}

func (l *Log) takePendingFrame() writeRequest {
	l.sealPendingFrame()
	l.inFlight = l.pending
	l.startNextFrame()
	request := l.segments.allocateFrame(l.inFlight.number, l.inFlight.data)
	if request.isExtending {
		l.statistics.ExtendingSyncs++
	}
	return request
}

// Poll returns, once, the sequence of a sync that has completed, and otherwise 0. After an error
// the log can only be closed.
func (l *Log) Poll() (sequence uint64, err error) {
	if l.inFlight.data == nil {
		return 0, nil
	}
	isDone, err := l.writer.pollResult()
	if err != nil {
		return 0, fmt.Errorf("write log frame %d: %w", l.inFlight.number, err)
	}
	if !isDone {
		return 0, nil
	}
	written := l.inFlight
	l.inFlight = frameBuffer{}
	l.syncedFrameNumber.Store(written.number)
	l.statistics.Syncs++
	l.statistics.SyncTime += time.Since(l.submitTime)
	l.statistics.BytesWritten += uint64(len(written.data))
	l.segments.recycleSegments(written.firstLive)
	if cap(written.data) <= maxIdleBufferBytes {
		l.idleBuffer = written.data
	}
	return written.sequence, nil
}

func (l *Log) startNextFrame() {
	data := growAligned(l.idleBuffer[:0], frameHeaderSize)[:frameHeaderSize]
	l.pending, l.idleBuffer = frameBuffer{number: l.pending.number + 1, data: data}, nil
}

// sealPendingFrame adds the trailer, the padding and the header.
func (l *Log) sealPendingFrame() {
	pending := &l.pending
	pending.firstLive = pending.number
	if len(l.index.locations) > 0 {
		pending.firstLive = l.index.locations[0].frameNumber
	}
	entriesEnd := len(pending.data)
	data := appendTrailer(growAligned(pending.data, maxEntryOverhead+len(l.state)), l.index.baseIndex, l.state)
	header := frameHeader{
		logID:           l.header.logID,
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

// DescribeEntry returns the term and the data size of an entry, without disk access.
func (l *Log) DescribeEntry(index uint64) (term uint64, dataSize int) {
	location := l.index.getLocation(index)
	return location.term, int(location.dataSize)
}

// ReadData returns a copy of the data of an entry, synced or not. It may wait for the disk.
func (l *Log) ReadData(index uint64) ([]byte, error) {
	location := l.index.getLocation(index)
	entries, err := l.readFrameEntries(location.frameNumber)
	if err != nil {
		return nil, fmt.Errorf("read log entry %d: %w", index, err)
	}
	entry, _, err := decodeEntry(entries[location.offset:])
	if err != nil || entry.index != index {
		panic(fmt.Sprintf("wal: frame %d has entry %d at offset %d, expected entry %d: %v",
			location.frameNumber, entry.index, location.offset, index, err))
	}
	return bytes.Clone(entry.data), nil
}

func (l *Log) readFrameEntries(frameNumber uint64) ([]byte, error) {
	switch frameNumber {
	case l.pending.number:
		return l.pending.data[frameHeaderSize:], nil
	case l.inFlight.number:
		return l.inFlight.data[frameHeaderSize:], nil
	}
	defer func(startTime time.Time) { l.statistics.ReadTime += time.Since(startTime) }(time.Now())
	return l.reader.readEntries(l.segments.findSegment(frameNumber), frameNumber)
}

// Close waits for the write in flight and closes the files. If none was in flight, it first writes
// the pending changes, so that the next Open need not read truncated entries.
func (l *Log) Close() error {
	l.prefetcher.task.Wait()
	err := l.writer.close()
	if l.inFlight.data == nil && l.pending.hasChanges {
		err = errors.Join(err, writeDurably(l.takePendingFrame()))
	}
	return errors.Join(err, l.reader.close(), l.segments.close())
}
