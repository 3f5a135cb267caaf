package rejoin

// LogWrite identifies a synced write of a replica's log. The zero value precedes every write.
type LogWrite struct {
	// Term and IncarnationNumber are those of the write's state record. They order different logs, and two
	// copies of one log that the replica has both continued. IncarnationNumber is 0 before the first handshake.
	Term              uint64 `json:"term"`
	IncarnationNumber uint64 `json:"incarnation_number"`
	Frame             Frame  `json:"frame"`
}

// Frame identifies a write within its log. A copy of a log has the LogID of its original.
type Frame struct {
	LogID uint64 `json:"log_id"`
	// Number is 0 for a log without writes.
	Number uint64 `json:"number"`
}

// IsBefore reports whether a log that ends with w lacks other. Each field counts by itself: a replica
// can enter a later term on an outdated copy, and an accepted loss can lower its incarnation number.
func (w LogWrite) IsBefore(other LogWrite) bool {
	return w.Term < other.Term || w.IncarnationNumber < other.IncarnationNumber ||
		w.Frame.LogID == other.Frame.LogID && w.Frame.Number < other.Frame.Number
}

// Evidence is all that a starting replica knows about its disk. The zero value describes an unused disk of a new machine.
type Evidence struct {
	// LastWrite is the last write of the log.
	LastWrite LogWrite
	Record    RecordEvidence
	Directory DirectoryEvidence
	// Marker cannot cause a refusal, so a check before the start may omit it.
	Marker MarkerEvidence
}

// RecordEvidence is what the machine has recorded, outside the data directory, about this instance of the replica.
type RecordEvidence struct {
	// HasJoined is true if the instance has joined its group on this machine.
	HasJoined bool
	// LastWrite is a lower bound: no crash or power loss leaves the current log without it. It is zero if it is unknown.
	LastWrite LogWrite
	// FinalFrame, unless it is zero, proves that the instance has acknowledged no later frame. LastWrite
	// cannot prove that, because a power loss may have undone its last updates.
	FinalFrame Frame
	// SwitchWrite is the write of the first join on the latest directory, if the instance has joined on another before.
	SwitchWrite LogWrite
}

// DirectoryEvidence relates the data directory to the others of its machine. The zero value contradicts nothing.
type DirectoryEvidence struct {
	// IsForeign is true if the files belong to another replica or program, or if the machine has the data of another host.
	IsForeign bool
	// IsUnmounted is true if the directory is unused, and the file system on which the instance last ran there is absent.
	IsUnmounted bool
	Location    Location
	Other       OtherDirectory
}

// Location compares the data directory with the one on which the instance last joined.
type Location uint8

// The locations.
const (
	// LocationSame also applies before the first join.
	LocationSame Location = iota
	// LocationNewTarget has the same path and mount point, but another file system ID or link target. A reboot can cause that.
	LocationNewTarget
	// LocationOther has another path or mount point.
	LocationOther
)

// OtherDirectory describes another directory of the machine that has files of the instance.
type OtherDirectory uint8

// The relations to another directory.
const (
	// OtherAbsent means that there is none, or that its log is behind that of the data directory.
	OtherAbsent OtherDirectory = iota
	// OtherEqual is the directory of the last join, with the same last frame as the data directory.
	OtherEqual
	// OtherLater may have writes that the data directory lacks.
	OtherLater
)

// MarkerEvidence compares the restart marker with the log.
type MarkerEvidence uint8

// The results of that comparison.
const (
	// MarkerAbsent also stands for a marker that is torn, or of an earlier incarnation.
	MarkerAbsent MarkerEvidence = iota
	// MarkerSatisfied means that the log has the last write that the replica may have acknowledged.
	MarkerSatisfied
	// MarkerAhead means that the log lacks that write.
	MarkerAhead
)

func (e *Evidence) isLogUnused() bool { return e.LastWrite.IncarnationNumber == 0 }

func (e *Evidence) lacksRecordedWrite() bool {
	if e.Record.LastWrite == (LogWrite{}) {
		return e.LastWrite.IsBefore(e.Record.SwitchWrite)
	}
	return e.LastWrite.IsBefore(e.Record.LastWrite)
}

// hasEveryAcknowledgedWrite reports whether the evidence excludes acknowledged writes beyond Record.LastWrite that the log lacks.
func (e *Evidence) hasEveryAcknowledgedWrite() bool {
	own, recorded, final := e.LastWrite, e.Record.LastWrite, e.Record.FinalFrame
	if final.Number > 0 && own.Frame.LogID == final.LogID && own.Frame.Number >= final.Number {
		return true
	}
	// A crash has interrupted the first join on a new log. The record of a join precedes every acknowledgement.
	isUnrecordedJoin := recorded.IncarnationNumber > 0 && own.IncarnationNumber > recorded.IncarnationNumber && own.Frame.LogID != recorded.Frame.LogID
	return isUnrecordedJoin || e.Directory.Other == OtherEqual
}
