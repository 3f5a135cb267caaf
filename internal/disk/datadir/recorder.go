package datadir

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
)

var (
	errRecorderFinished = errors.New("the replica has stopped")
	errNoWriteRecord    = errors.New("the machine record does not begin with a write record")
)

// Recorder maintains the MachineRecord of an instance while its log is open. It is safe for concurrent use.
//
// Invariant: the record's LastWrite is durable in the log. From a join on, it is also at least every acknowledged
// write until a power loss, and FinalFrame is durably zero.
type Recorder struct {
	machine   *Machine
	instance  *Instance
	directory *Directory
	path      string

	// mutex guards the fields below, and orders the writes of the file. Sync does not hold it while it waits for the disk.
	mutex sync.Mutex
	// record is what a later start would read.
	record MachineRecord
	// file is nil before a join, and in a read-only cluster directory.
	file                *os.File
	isDirty, isFinished bool
}

// NewRecorder continues record, which the start of instance on directory has read. Call Finish.
func (m *Machine) NewRecorder(instance *Instance, directory *Directory, record MachineRecord) *Recorder {
	return &Recorder{machine: m, instance: instance, directory: directory, path: m.GetRecordPath(instance.Name), record: record}
}

// IsReadOnlyError reports whether err means that this process can never write the file.
func IsReadOnlyError(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}

// HasJoined reports whether later starts will find a record of a join, and trust it.
func (r *Recorder) HasJoined() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.record.Locations) > 0
}

// RecordDestination adds the data directory to MachineRecord.DestinationPaths.
func (r *Recorder) RecordDestination() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.Contains(r.record.DestinationPaths, r.instance.DataPath) {
		return nil
	}
	next := r.record
	next.DestinationPaths = append(slices.Clone(next.DestinationPaths), r.instance.DataPath)
	return r.replaceRecord(next)
}

// RecordVerifiedStart records that the log, which ends with frame and has passed the checks of a start, has every acknowledged
// write. Its directory can then be moved until the next join, even if the node was killed.
func (r *Recorder) RecordVerifiedStart(frame rejoin.Frame) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.record.Locations) == 0 || r.record.Writes.FinalFrame != (rejoin.Frame{}) {
		return nil
	}
	file, err := r.openRecord()
	if err != nil {
		return err
	}
	return errors.Join(r.overwriteWrites(file, WriteRecord{LastWrite: r.record.Writes.LastWrite, FinalFrame: frame}), file.Close())
}

// RecordJoin durably makes the data directory the only current one of the instance, and every copy without write outdated.
// It must precede the first acknowledgement.
func (r *Recorder) RecordJoin(write rejoin.LogWrite) error { return r.recordLocation(&write) }

// RecordReceipt is RecordJoin for a directory that has received the files of a move, and has no write of its own yet.
func (r *Recorder) RecordReceipt() error { return r.recordLocation(nil) }

func (r *Recorder) recordLocation(write *rejoin.LogWrite) error {
	if err := r.directory.CheckNotReplaced(r.instance.Directory); err != nil {
		return err
	}
	location, err := r.machine.readLocation(r.instance)
	if err != nil {
		return err
	}
	if err := r.writeJoin(location, write); err != nil {
		return err
	}
	return r.Sync()
}

func (r *Recorder) writeJoin(location Location, write *rejoin.LogWrite) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isFinished {
		return errRecorderFinished
	}
	next := r.record
	if next.Writes.FinalFrame = (rejoin.Frame{}); write != nil {
		next.Writes.LastWrite = *write
	}
	isKnownLocation := location == next.GetLatestLocation()
	if !isKnownLocation {
		if next.Locations = append(slices.Clone(next.Locations), location); len(next.Locations) > 1 && write != nil {
			next.SwitchWrite = *write
		}
	}
	if !isKnownLocation || r.reopenFile() != nil {
		err := r.replaceRecord(next)
		// An earlier lower bound stays true, unlike an earlier location or FinalFrame.
		if IsReadOnlyError(err) && isKnownLocation && r.record.Writes.FinalFrame == (rejoin.Frame{}) {
			return nil
		} else if err != nil {
			return err
		}
		return r.reopenFile()
	}
	return r.overwriteWrites(r.file, next.Writes)
}

// RecordWrite must precede the acknowledgement of write, which is durable in the log. It writes only to the
// page cache, which outlasts the process and its container. It does nothing before a join.
func (r *Recorder) RecordWrite(write rejoin.LogWrite) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.isFinished:
		return errRecorderFinished
	// A caller that was delayed may follow a later one.
	case r.file == nil, write.Frame.Number < r.record.Writes.LastWrite.Frame.Number:
		return nil
	}
	return r.overwriteWrites(r.file, WriteRecord{LastWrite: write})
}

// Sync makes the record durable. It first follows a file that a copy has replaced.
func (r *Recorder) Sync() error {
	if needsSync, err := r.beginSync(); err != nil || !needsSync {
		return err
	}
	file, err := vfs.Default.Open(r.path)
	if err != nil {
		return err
	}
	return errors.Join(file.SyncData(), file.Close())
}

func (r *Recorder) beginSync() (needsSync bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isDirty && r.file != nil {
		if err = r.reopenFile(); err == nil {
			err = r.overwriteWrites(r.file, r.record.Writes)
		}
	}
	needsSync, r.isDirty = r.isDirty, false
	return needsSync, err
}

// Finish records that the replica acknowledges no further write. Only Sync may follow, and is optional.
func (r *Recorder) Finish() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isFinished = true; r.file == nil {
		return nil
	}
	file, last := r.file, r.record.Writes.LastWrite
	r.file = nil
	return errors.Join(r.overwriteWrites(file, WriteRecord{LastWrite: last, FinalFrame: last.Frame}), file.Close())
}

// The remaining methods require r.mutex.

func (r *Recorder) replaceRecord(next MachineRecord) error {
	if err := WriteMachineRecord(r.path, next); err != nil {
		return err
	}
	r.record = next
	return nil
}

func (r *Recorder) overwriteWrites(file *os.File, writes WriteRecord) error {
	text, err := writes.MarshalText()
	if err == nil {
		_, err = file.WriteAt(text, int64(len(writeRecordPrefix)))
	}
	if err == nil {
		r.record.Writes, r.isDirty = writes, true
	}
	return err
}

// openRecord opens the file for overwriteWrites, unless an editor has moved or resized its write record.
func (r *Recorder) openRecord() (*os.File, error) {
	file, err := os.OpenFile(r.path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	head := make([]byte, len(writeRecordPrefix)+writeRecordLength+1)
	_, err = file.ReadAt(head, 0)
	if text, hasPrefix := bytes.CutPrefix(head, []byte(writeRecordPrefix)); err != nil || !hasPrefix || bytes.IndexByte(text, '"') != writeRecordLength {
		return nil, errors.Join(errNoWriteRecord, err, file.Close())
	}
	return file, nil
}

func (r *Recorder) reopenFile() error {
	file, err := r.openRecord()
	if err != nil {
		return err
	}
	if r.file != nil {
		err = r.file.Close()
	}
	r.file = file
	return err
}
