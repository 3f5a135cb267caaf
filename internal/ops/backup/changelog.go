package backup

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// The change log of a continuous backup, and the feed backlog of a full copy, are sequences of frames.
const changeLogName, headName, backlogName = "changes.log", "changes.json", "feeds.log"

// frameFile is the first byteCount bytes of a file of frames.
type frameFile struct {
	path      string
	byteCount int64
}

// visitFrames verifies that the frames have no gap. It returns the length of those that visit has accepted.
func (l frameFile) visitFrames(visit func(*frame) error) (intactBytes int64, _ error) {
	if l.byteCount == 0 {
		return 0, nil
	}
	file, err := os.Open(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	remaining := &io.LimitedReader{R: file, N: l.byteCount}
	input := bufio.NewReader(remaining)
	for timestamp := uint64(0); intactBytes < l.byteCount; intactBytes = l.byteCount - remaining.N - int64(input.Buffered()) {
		f, err := readFrame(input, min(l.byteCount, maxFrameBytes))
		switch {
		case err != nil:
			return intactBytes, fmt.Errorf("%w: %s, at byte %d of %d: %w", ErrDamaged, l.path, intactBytes, l.byteCount, err)
		case intactBytes > 0 && f.previousTimestamp != timestamp:
			return intactBytes, fmt.Errorf("%w: %s continues from timestamp %d, expected %d", ErrDamaged, l.path, f.previousTimestamp, timestamp)
		}
		if err := visit(&f); err != nil {
			return intactBytes, err
		}
		timestamp = f.timestamp
	}
	return intactBytes, nil
}

// changeLog is the intact part of a backup set's log, which has the decisions above firstTimestamp and up to lastTimestamp.
type changeLog struct {
	frameFile
	firstTimestamp, lastTimestamp uint64
	points                        []loggedPoint
	// damage is nil unless later frames may have been durable.
	damage error
}

func readChangeLog(directory string) *changeLog {
	durable, headErr := readHead(directory)
	log := &changeLog{frameFile: frameFile{path: filepath.Join(directory, changeLogName), byteCount: durable.ByteCount}}
	if info, err := os.Stat(log.path); err == nil && headErr != nil {
		log.byteCount = info.Size()
	}
	intactBytes, err := log.visitFrames(func(f *frame) error {
		log.firstTimestamp, log.lastTimestamp, log.points = cmp.Or(log.firstTimestamp, f.previousTimestamp), f.timestamp, append(log.points, f.points...)
		return nil
	})
	log.byteCount, log.damage = intactBytes, cmp.Or(headErr, err)
	return log
}
