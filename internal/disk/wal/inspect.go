package wal

import (
	"cmp"
	"iter"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The functions of this file write nothing, so another process may have the log open.

// readSegments yields the intact frames of each file of the log in directory, from the newest to the oldest, and whether no
// older file can have a later frame. It skips files that it cannot read.
func readSegments(directory string) iter.Seq2[[]scannedFrame, bool] {
	return func(yield func([]scannedFrame, bool) bool) {
		header, err := readHeaderFile(vfs.Default, directory)
		if err != nil {
			return
		}
		entries, _ := os.ReadDir(directory) // A partial list still has whole files.
		var candidates []*segment
		for _, entry := range entries {
			path := filepath.Join(directory, entry.Name())
			candidates = append(candidates, &segment{path: path, firstFrame: findFirstFrameNumber(path, header.logID)})
		}
		slices.SortFunc(candidates, func(a, b *segment) int { return cmp.Compare(b.firstFrame, a.firstFrame) })
		for _, candidate := range candidates {
			data, _ := os.ReadFile(candidate.path) // Partial content still has whole frames.
			frames, _ := scanFrames(candidate, data, header.logID)
			if !yield(frames, len(frames) > 0 && frames[0].number == candidate.firstFrame) {
				return
			}
		}
	}
}

// findFirstFrameNumber is Log.readFirstFrameNumber for a log that is not open.
func findFirstFrameNumber(path string, logID uint64) uint64 {
	data := make([]byte, frameHeaderSize)
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		_, _ = file.ReadAt(data, 0) // A partial header is not valid.
	}
	if header, isValid := decodeFrameHeader(data, logID); isValid {
		return header.number
	}
	return math.MaxUint64
}

// HasIndexAbove reports whether an intact frame of the log in directory has an entry or a base above index.
func HasIndexAbove(directory string, index uint64) bool {
	for frames := range readSegments(directory) {
		for _, found := range frames {
			if found.baseIndex > index || slices.ContainsFunc(found.entries, func(entry scannedEntry) bool { return entry.index > index }) {
				return true
			}
		}
	}
	return false
}

// FrameID identifies a frame. A copy of a log has the LogID of its original.
type FrameID struct {
	LogID  uint64 `json:"log_id"`
	Number uint64 `json:"number"`
}

// FindLastFrame returns the last intact frame of the log in directory and its state, or zero values if it has none.
func FindLastFrame(directory string) (last FrameID, state []byte) {
	for frames, hasLastFrame := range readSegments(directory) {
		for _, found := range frames {
			if found.number > last.Number {
				last, state = FrameID{LogID: found.logID, Number: found.number}, found.state
			}
		}
		if hasLastFrame {
			break
		}
	}
	return last, state
}

// CheckSegmentNames returns the error with which Open would refuse the name of a file in directory.
func CheckSegmentNames(directory string) error {
	entries, _ := os.ReadDir(directory) // An absent directory has no entries.
	for _, entry := range entries {
		if _, _, err := parseSegmentName(filepath.Join(directory, entry.Name()), entry.Name()); err != nil {
			return err
		}
	}
	return nil
}
