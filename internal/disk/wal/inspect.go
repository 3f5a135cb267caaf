package wal

import (
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// HasIndexAbove reports whether an intact frame of the log in directory has an entry or a base above
// index. It writes nothing, so another process may have the log open. It skips files that it cannot read.
func HasIndexAbove(directory string, index uint64) bool {
	header, err := readHeaderFile(vfs.Default, directory)
	segments := segmentSet{fs: vfs.Default, directory: directory}
	if err != nil || segments.listSegments() != nil {
		return false
	}
	return slices.ContainsFunc(segments.spare, func(candidate *segment) bool {
		data, _ := os.ReadFile(candidate.path) // Partial content still has whole frames.
		frames, _ := scanFrames(candidate, data, header.logID)
		return slices.ContainsFunc(frames, func(found scannedFrame) bool {
			return found.baseIndex > index || slices.ContainsFunc(found.entries, func(entry scannedEntry) bool { return entry.index > index })
		})
	})
}
