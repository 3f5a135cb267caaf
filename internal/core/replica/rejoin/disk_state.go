// Package rejoin decides whether a starting replica may trust its disk. See journal/evidence-for-a-start.md.
package rejoin

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/base/mutation"
)

// DiskState is the result of ClassifyDisk.
type DiskState uint8

// The states with which a replica starts. All but DiskCurrent need a handshake.
const (
	// DiskNew has never been used, and the machine knows of no other disk of the instance.
	DiskNew DiskState = iota
	// DiskCurrent provably has every write that the replica has acknowledged.
	DiskCurrent
	// DiskUnverified has no evidence for or against it, as after a reboot.
	DiskUnverified
	// DiskStale lacks a synced write.
	DiskStale
	// DiskEmpty has never been used, although the instance has joined. It may be a copy from the installation.
	DiskEmpty
)

// The states with which a node refuses to start. A shard survives one lost disk, but a wrong
// mount, link or cluster file affects all its machines at once, so it must not count as one.
const (
	// DiskForeign belongs to another replica, host or program.
	DiskForeign DiskState = iota + DiskEmpty + 1
	// DiskMisplaced is not the directory of this machine that has the instance's latest files.
	DiskMisplaced
	// DiskUnmounted is unused because the file system of the instance's files is absent.
	DiskUnmounted
	// DiskSuperseded lacks a write that the instance has synced in another directory.
	DiskSuperseded
	// DiskUnverifiedCopy is a copy that may lack the last writes of its original.
	DiskUnverifiedCopy
)

var diskStateNames = [...]string{"new", "current", "unverified", "stale", "empty", "foreign", "misplaced", "unmounted", "superseded", "unverified copy"}

func (s DiskState) String() string {
	if int(s) >= len(diskStateNames) {
		return fmt.Sprintf("DiskState(%d)", uint8(s))
	}
	return diskStateNames[s]
}

// IsRefused reports whether the replica must not start.
func (s DiskState) IsRefused() bool { return s >= DiskForeign }

// HasLostWrites reports whether the replica must count as a lost disk until it has caught up.
func (s DiskState) HasLostWrites() bool { return s == DiskStale || s == DiskEmpty }

// ClassifyDisk returns the state of the disk that evidence describes. It judges only the log: the replica
// itself compares the store with that, and the log's generation with its own.
func ClassifyDisk(evidence Evidence) DiskState {
	if state, isRefused := findRefusal(&evidence); isRefused {
		return state
	}
	switch {
	case evidence.isLogUnused() && evidence.Record.HasJoined:
		return DiskEmpty
	case evidence.Marker == MarkerAhead, evidence.lacksRecordedWrite() && !mutation.IsActive("write-record-is-ignored"):
		return DiskStale
	case evidence.isLogUnused():
		return DiskNew
	case evidence.Marker == MarkerAbsent:
		return DiskUnverified
	case evidence.Directory.Location != LocationSame && !mutation.IsActive("relocated-disk-keeps-its-incarnation"):
		// The handshake raises the incarnation number, which supersedes the former directory however many frames that has.
		return DiskUnverified
	}
	return DiskCurrent
}

func findRefusal(evidence *Evidence) (_ DiskState, isRefused bool) {
	directory := evidence.Directory
	switch {
	case directory.IsForeign:
		return DiskForeign, true
	case directory.Other == OtherLater:
		return DiskMisplaced, true
	case directory.IsUnmounted:
		return DiskUnmounted, true
	case evidence.isLogUnused():
		return 0, false
	case evidence.lacksRecordedWrite():
		// At the same location, one replica may be restored from an older copy of that directory. It catches up.
		return DiskSuperseded, directory.Location != LocationSame || evidence.LastWrite.IsBefore(evidence.Record.SwitchWrite)
	}
	return DiskUnverifiedCopy, directory.Location == LocationOther && !evidence.hasEveryAcknowledgedWrite()
}
