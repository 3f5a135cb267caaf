package wal

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/disk/uncached"
)

const (
	segmentNameFormat   = "%08d.log"
	defaultSegmentBytes = 8 << 20
	// A new segment has 1/segmentGrowthRange of the size of all others, and at least that share of the full size. So the
	// partly used and the spare segments add little to the blocks that the log cycles through. See journal/long-peak.md.
	segmentGrowthRange = 8
	// With Options.MaxSegmentAge, a new segment has at most maxSegmentGrowthFactor times the frames of the last completed one.
	maxSegmentGrowthFactor = 4
	// The spare segments have at most maxSpareSizeFactor times the full size of one. That covers one checkpoint
	// interval under full load, whose segments become free at once.
	maxSpareSizeFactor = 16
	// A new segment is filled with zeros, so that its syncs convert no extents. The chunks are written
	// in proportion to the use of the current segment, and are complete when that is fillDeadlinePercent used.
	fillChunkBytes      = 128 << 10
	fillDeadlinePercent = 85
	// A fill doubles the writes, so chunks are skipped while the log takes less than minRateWindow
	// for rateWindowBytes. See journal/log.md.
	rateWindowBytes = 1 << 20
	minRateWindow   = time.Second
)

// segment is one file. Its name has no meaning: the numbers of its frames give its order, so that
// recycling needs no rename.
type segment struct {
	path string
	// file is nil while the segment is closed. Only the current segment and the next spare one need
	// to be open, so the number of descriptors does not grow with the log.
	file vfs.File
	// aioFile is a second descriptor, whose writes are durable on completion. It is nil without AIO
	// or O_DIRECT. aioObserver is nil unless Config.ObserveAIO is set too.
	aioFile     *os.File
	aioObserver AIOObserver
	// size is the length of the written part of the file.
	size int64
	// isUnused is true until the first frame of a new file, which sets firstWriteTime. That is zero for a recovered file.
	isUnused       bool
	firstWriteTime time.Time
	// boundaries[i] is the offset of frame firstFrame+i. The last one is the offset of the next frame.
	firstFrame uint64
	boundaries []int64
}

// openSegment opens or creates the file of a closed segment. After an error the segment is closed.
func (s *segmentSet) openSegment(target *segment) error {
	file, err := s.fs.OpenReadWrite(target.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	target.file = file
	info, err := file.Stat()
	if err == nil && uncached.SetDirect(file, true) && s.isAIOEnabled {
		target.aioFile, err = openForAIO(target.path)
		if err == nil && s.observeAIO != nil {
			target.aioObserver, err = s.observeAIO(target.path, target.aioFile.Fd())
		}
	}
	if err != nil {
		return errors.Join(err, target.close())
	}
	target.size = info.Size()
	return nil
}

// close does nothing if the segment is closed.
func (s *segment) close() (err error) {
	if s.aioFile != nil {
		err = s.aioFile.Close()
	}
	if s.file != nil {
		err = errors.Join(err, s.file.Close())
	}
	s.file, s.aioFile, s.aioObserver = nil, nil, nil
	return err
}

func (s *segment) resetFrames(firstFrame uint64) {
	s.firstFrame, s.boundaries = firstFrame, append(s.boundaries[:0], 0)
}

func (s *segment) getFrameOffset(frameNumber uint64) int64 {
	return s.boundaries[frameNumber-s.firstFrame]
}

func (s *segment) getEndOffset() int64 { return s.boundaries[len(s.boundaries)-1] }

// segmentSet assigns frames to segments. A background task, of which at most one runs, creates,
// opens and removes files.
type segmentSet struct {
	fs           vfs.FS
	directory    string
	segmentBytes int64
	maxAge       time.Duration
	nextFileID   int
	isAIOEnabled bool
	observeAIO   func(path string, descriptor uintptr) (AIOObserver, error)

	// live is in frame order and never empty. spare has the segments with no live frame.
	live, spare []*segment
	// previousUsedBytes is the size of the frames of the last segment that was completed since Open.
	previousUsedBytes int64

	// unremovedPaths has the files whose removal failed. Only tasks use it.
	unremovedPaths []string

	isTaskRunning bool
	taskResults   chan *segment
	closed        chan struct{}
	// fillPermits has an element for each chunk that is due, which is false if the task skips it.
	// unpermittedCount is the rest of its chunkCount.
	fillPermits                  chan bool
	chunkCount, unpermittedCount int64
	// windowBytes have been allocated since windowStart. isFast is the result of the previous window.
	windowBytes int64
	windowStart time.Time
	isFast      bool
}

// allocateFrame returns the write of the next frame. If the frame does not fit and no spare segment is
// ready, the write extends the current file, which is slower but needs no waiting.
func (s *segmentSet) allocateFrame(frameNumber uint64, data []byte) writeRequest {
	s.collectTask()
	current, size := s.live[len(s.live)-1], int64(len(data))
	isExhausted := current.getEndOffset()+size > current.size || s.isTooOld(current)
	if isExhausted && current.getEndOffset() > 0 && len(s.spare) > 0 && s.spare[0].file != nil && !s.isTooOld(s.spare[0]) {
		_ = current.close() // All its frames are durable, so an error loses nothing.
		s.previousUsedBytes = current.getEndOffset()
		current, s.spare = s.spare[0], s.spare[1:]
		current.resetFrames(frameNumber)
		s.live = append(s.live, current)
		if current.isUnused {
			current.isUnused, current.firstWriteTime = false, time.Now()
		}
	}
	offset := current.getEndOffset()
	request := writeRequest{segment: current, data: data, offset: offset, isExtending: offset+size > current.size}
	current.boundaries = append(current.boundaries, offset+size)
	current.size = max(current.size, offset+size)
	if !s.isTaskRunning {
		s.startTask()
	}
	if s.windowBytes += size; s.windowBytes >= rateWindowBytes {
		s.isFast, s.windowBytes, s.windowStart = time.Since(s.windowStart) < minRateWindow, 0, time.Now()
	}
	s.permitFill(current)
	return request
}

func (s *segmentSet) isTooOld(candidate *segment) bool {
	return s.maxAge > 0 && !candidate.isUnused && time.Since(candidate.firstWriteTime) >= s.maxAge
}

// recycleSegments recycles the segments before firstLive. The frame that recorded firstLive must be durable.
// They are reused before all but the next spare one, so that those of a past backlog stay out of the cycle.
func (s *segmentSet) recycleSegments(firstLive uint64) {
	count := 0
	for count+1 < len(s.live) && s.live[count+1].firstFrame <= firstLive {
		count++
	}
	s.spare, s.live = slices.Insert(s.spare, min(len(s.spare), 1), s.live[:count]...), s.live[count:]
}

// findSegment returns the segment of a live frame.
func (s *segmentSet) findSegment(frameNumber uint64) *segment {
	return s.live[sort.Search(len(s.live), func(i int) bool { return s.live[i].firstFrame > frameNumber })-1]
}

func (s *segmentSet) getUsage() (segmentCount int, diskBytes int64) {
	return len(s.live) + len(s.spare), sumSizes(s.live) + sumSizes(s.spare)
}

func sumSizes(segments []*segment) (byteCount int64) {
	for _, segment := range segments {
		byteCount += segment.size
	}
	return byteCount
}

// startTask prepares or opens the next spare segment, or removes an old, undersized or surplus one. A failed
// task is harmless: the log extends its current file, and reports the errors of those writes.
func (s *segmentSet) startTask() {
	minimumBytes := s.segmentBytes / segmentGrowthRange
	switch {
	case s.maxAge > 0 && slices.ContainsFunc(s.spare, s.isTooOld):
		s.removeOldSegments()
	case len(s.spare) == 0:
		targetBytes := sumSizes(s.live) / segmentGrowthRange
		if s.maxAge > 0 {
			// A segment that ends by its age can be almost empty, so the size of the files does not measure the writes.
			targetBytes = min(targetBytes, maxSegmentGrowthFactor*s.previousUsedBytes)
		}
		path, size := s.allocatePath(), int64(alignUp(int(min(max(targetBytes, minimumBytes), s.segmentBytes))))
		s.chunkCount = (size + fillChunkBytes - 1) / fillChunkBytes
		s.unpermittedCount, s.fillPermits = s.chunkCount, make(chan bool, s.chunkCount)
		s.runTask(func() *segment { return s.prepareSegment(path, size) })
	case s.spare[0].size < minimumBytes:
		s.startRemoval(0)
	case s.spare[0].file == nil:
		next := s.spare[0]
		s.spare = s.spare[1:]
		s.runTask(func() *segment {
			_ = s.openSegment(next) // The next task repeats a failed attempt.
			return next
		})
	case len(s.spare) > 1 && sumSizes(s.spare) > maxSpareSizeFactor*s.segmentBytes:
		s.startRemoval(len(s.spare) - 1)
	}
}

func (s *segmentSet) startRemoval(spareIndex int) {
	unused := s.spare[spareIndex]
	s.spare = slices.Delete(s.spare, spareIndex, spareIndex+1)
	s.runTask(func() *segment { s.removeSegment(unused); return nil })
}

func (s *segmentSet) removeOldSegments() {
	var oldSegments []*segment
	s.spare = slices.DeleteFunc(s.spare, func(candidate *segment) bool {
		isOld := s.isTooOld(candidate)
		if isOld {
			oldSegments = append(oldSegments, candidate)
		}
		return isOld
	})
	s.runTask(func() *segment {
		s.unremovedPaths = slices.DeleteFunc(s.unremovedPaths, s.removeFile)
		for _, unused := range oldSegments {
			s.removeSegment(unused)
		}
		return nil
	})
}

func (s *segmentSet) permitFill(current *segment) {
	requiredCount := s.chunkCount * current.getEndOffset() * 100 / (current.size * fillDeadlinePercent)
	if s.isTooOld(current) {
		requiredCount = s.chunkCount
	}
	for ; s.unpermittedCount > max(s.chunkCount-requiredCount, 0); s.unpermittedCount-- {
		s.fillPermits <- !s.isFast
	}
}

func (s *segmentSet) runTask(task func() *segment) {
	s.isTaskRunning = true
	go func() { s.taskResults <- task() }()
}

func (s *segmentSet) collectTask() {
	if len(s.taskResults) > 0 {
		s.waitForTask()
	}
}

func (s *segmentSet) waitForTask() {
	if prepared := <-s.taskResults; prepared != nil {
		s.spare = slices.Insert(s.spare, 0, prepared)
	}
	s.isTaskRunning = false
}

func (s *segmentSet) allocatePath() string {
	s.nextFileID++
	return s.fs.PathJoin(s.directory, fmt.Sprintf(segmentNameFormat, s.nextFileID))
}

// prepareSegment returns a new durable file of size zero bytes, or nil if it fails.
func (s *segmentSet) prepareSegment(path string, size int64) *segment {
	prepared := &segment{path: path, isUnused: true}
	if s.openSegment(prepared) != nil || s.fillSegment(prepared, size) != nil || prepared.file.Sync() != nil || syncDirectory(s.fs, s.directory) != nil {
		s.removeSegment(prepared)
		return nil
	}
	return prepared
}

var errClosed = errors.New("log is closed")

func (s *segmentSet) fillSegment(prepared *segment, size int64) error {
	chunk := allocateAligned(fillChunkBytes)[:fillChunkBytes]
	// If the file system cannot reserve the space, the writes allocate it.
	_ = prepared.file.Preallocate(0, size)
	if _, err := prepared.file.WriteAt(chunk[:blockSize], size-blockSize); err != nil {
		return err
	}
	prepared.size = size
	for offset := int64(0); offset < size; offset += fillChunkBytes {
		select {
		case <-s.closed:
			return errClosed
		case isPermitted := <-s.fillPermits:
			if !isPermitted {
				continue
			}
		}
		if _, err := prepared.file.WriteAt(chunk[:min(fillChunkBytes, size-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}

// removeSegment leaves a failed removal to the next removeOldSegments. A file that remains is a spare segment after the next Open.
func (s *segmentSet) removeSegment(unused *segment) {
	_ = unused.close()
	if !s.removeFile(unused.path) && s.maxAge > 0 && !unused.isUnused {
		s.unremovedPaths = append(s.unremovedPaths, unused.path)
	}
}

func (s *segmentSet) removeFile(path string) (isAbsent bool) {
	err := s.fs.Remove(path)
	return err == nil || errors.Is(err, os.ErrNotExist)
}

func (s *segmentSet) close() error {
	close(s.closed)
	if s.isTaskRunning {
		s.waitForTask()
	}
	return closeSegments(slices.Concat(s.live, s.spare))
}

func closeSegments(segments []*segment) error {
	var err error
	for _, segment := range segments {
		err = errors.Join(err, segment.close())
	}
	return err
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
