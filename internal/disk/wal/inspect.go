package wal

import (
	"iter"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The functions of this file write nothing, so another process may have the log open.

// readIntactFrames yields the frames of the log in directory, in no order. It skips files that it cannot read.
func readIntactFrames(directory string) iter.Seq2[logHeader, scannedFrame] {
	return func(yield func(logHeader, scannedFrame) bool) {
		header, err := readHeaderFile(vfs.Default, directory)
		if err != nil {
			return
		}
		entries, _ := os.ReadDir(directory) // A partial list still has whole files.
		for _, entry := range entries {
			candidate := &segment{path: filepath.Join(directory, entry.Name())}
			data, _ := os.ReadFile(candidate.path) // Partial content still has whole frames.
			frames, _ := scanFrames(candidate, data, header.logID)
			for _, found := range frames {
				if !yield(header, found) {
					return
				}
			}
		}
	}
}

// HasIndexAbove reports whether an intact frame of the log in directory has an entry or a base above index.
func HasIndexAbove(directory string, index uint64) bool {
	for _, found := range readIntactFrames(directory) {
		if found.baseIndex > index || slices.ContainsFunc(found.entries, func(entry scannedEntry) bool { return entry.index > index }) {
			return true
		}
	}
	return false
}

// FrameID identifies a frame. A copy of a log has the LogID of its original.
type FrameID struct {
	LogID  uint64 `json:"log_id"`
	Number uint64 `json:"number"`
}

// FindLastFrame returns the last intact frame of the log in directory, or the zero value if it has none.
func FindLastFrame(directory string) (last FrameID) {
	for header, found := range readIntactFrames(directory) {
		last = FrameID{LogID: header.logID, Number: max(last.Number, found.number)}
	}
	return last
}

// FindLastState returns the state in the last intact frame of the log in directory, or nil if it has none.
func FindLastState(directory string) (state []byte) {
	var lastNumber uint64
	for _, found := range readIntactFrames(directory) {
		if found.number > lastNumber {
			lastNumber, state = found.number, found.state
		}
	}
	return state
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
