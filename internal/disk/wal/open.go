package wal

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const directoryMode = 0o700

// Open recovers the log in config.Directory. All that it recovers is durable when it returns.
func Open(config Config) (*Log, error) {
	if config.FS == nil {
		config.FS = vfs.Default
	}
	segments := &segmentSet{
		fs:           config.FS,
		directory:    config.Directory,
		segmentBytes: int64(cmp.Or(config.Options.SegmentBytes, defaultSegmentBytes)),
		maxAge:       config.Options.MaxSegmentAge,
		isAIOEnabled: config.isAIOEnabled(),
		observeAIO:   config.ObserveAIO,
		taskResults:  make(chan *segment, 1),
		closed:       make(chan struct{}),
	}
	log := &Log{segments: segments, reader: frameReader{fs: config.FS}, prefetcher: prefetcher{fs: config.FS, wake: config.Wake, paceRecovery: config.PaceRecovery}}
	if err := errors.Join(log.loadFiles(config.Identity, config.CheckpointIndex, config.CheckpointTerm), log.reader.close()); err != nil {
		return nil, fmt.Errorf("open log %s: %w", config.Directory, errors.Join(err, segments.close()))
	}
	log.syncedFrameNumber.Store(log.pending.number)
	log.startNextFrame()
	log.writer = newWriter(config)
	return log, nil
}

// Initialize creates an empty log for which IsInitialized is true. directory must not exist.
func Initialize(directory, identity string) error {
	if err := os.Mkdir(directory, directoryMode); err != nil {
		return err
	}
	_, err := createHeaderFile(vfs.Default, directory, logHeader{identity: identity, isInitialized: true})
	return err
}

func (l *Log) loadFiles(identity string, checkpointIndex, checkpointTerm uint64) error {
	if err := l.segments.listSegments(); err != nil {
		return err
	}
	header, err := readHeaderFile(l.segments.fs, l.segments.directory)
	switch {
	case errors.Is(err, os.ErrNotExist) && len(l.segments.spare) > 0:
		return fmt.Errorf("%w: it has %d segments and no header file", ErrCorrupt, len(l.segments.spare))
	case errors.Is(err, os.ErrNotExist):
		header, err = createHeaderFile(l.segments.fs, l.segments.directory, logHeader{identity: identity})
	case err == nil && header.identity != identity:
		return fmt.Errorf("%w: it belongs to %s, expected %s", ErrIncompatible, header.identity, identity)
	}
	if err != nil {
		return err
	}
	l.header, l.reader.logID = header, header.logID
	if err := l.recoverFrames(checkpointIndex, checkpointTerm); err != nil {
		return err
	}
	return l.segments.prepareCurrentSegment()
}

func readHeaderFile(fs vfs.FS, directory string) (logHeader, error) {
	file, err := openForReading(fs, fs.PathJoin(directory, headerFileName))
	if err != nil {
		return logHeader{}, err
	}
	data, err := io.ReadAll(io.LimitReader(file, blockSize))
	if err = errors.Join(err, file.Close()); err != nil {
		return logHeader{}, err
	}
	return decodeLogHeader(data)
}

// createHeaderFile gives header a new ID, writes it atomically, and makes it and its directory durable.
func createHeaderFile(fs vfs.FS, directory string, header logHeader) (logHeader, error) {
	var logID [8]byte
	_, _ = rand.Read(logID[:]) // Documented never to fail.
	header.logID = binary.LittleEndian.Uint64(logID[:])
	return header, writeHeaderFile(fs, directory, header)
}

func writeHeaderFile(fs vfs.FS, directory string, header logHeader) error {
	path := fs.PathJoin(directory, headerFileName)
	file, err := fs.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(header.encode())
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(path+".new", path); err != nil {
		return err
	}
	return errors.Join(syncDirectory(fs, directory), syncDirectory(fs, fs.PathDir(directory)))
}

// parseSegmentName fails if name, the last element of path, only resembles that of a segment.
func parseSegmentName(path, name string) (fileID int, isSegment bool, _ error) {
	_, scanErr := fmt.Sscanf(name, segmentNameFormat, &fileID)
	// Earlier releases wrote frames to such a file, so it can be neither ignored nor overwritten.
	if isSegment = scanErr == nil; isSegment && name != fmt.Sprintf(segmentNameFormat, fileID) {
		return 0, false, fmt.Errorf("%s is named like a segment, but the log did not create it: move it out of the directory if it was created "+
			"since this node last started; otherwise it may have entries, so rename it to an unused name of the form NNNNNNNN.log", path)
	}
	return fileID, isSegment, nil
}

// listSegments records all segment files as closed spare segments.
func (s *segmentSet) listSegments() error {
	if err := s.fs.MkdirAll(s.directory, directoryMode); err != nil {
		return err
	}
	names, err := s.fs.List(s.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		path := s.fs.PathJoin(s.directory, name)
		fileID, isSegment, err := parseSegmentName(path, name)
		if err != nil {
			return err
		} else if !isSegment {
			continue
		}
		info, err := s.fs.Stat(path)
		if err != nil {
			return err
		}
		s.spare, s.nextFileID = append(s.spare, &segment{path: path, size: info.Size()}), max(s.nextFileID, fileID)
	}
	return nil
}

// prepareCurrentSegment creates the first segment if there is none. It opens the current segment, and syncs
// it and the directory, because the previous process may have been killed between a write
// or a file creation and its sync.
func (s *segmentSet) prepareCurrentSegment() error {
	if len(s.live) == 0 {
		first := &segment{path: s.allocatePath()}
		first.resetFrames(1)
		s.live = append(s.live, first)
	}
	current := s.live[len(s.live)-1]
	if err := s.openSegment(current); err != nil {
		return err
	}
	return errors.Join(current.file.Sync(), syncDirectory(s.fs, s.directory))
}
