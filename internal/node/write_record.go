package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// The write record, beside the directory history, identifies a log write that is durable in the data directory. It is a lower
// bound, so no crash or power loss makes current files contradict it, and files that lack the write are outdated.

const (
	writeRecordInterval = time.Second
	// writeRecordFormat has a fixed length within one sector, so that an update needs no free space. A checksum follows it.
	writeRecordFormat = "%016x %016x %016x %016x"
)

// logWrite identifies a frame of an instance's log. history and incarnationNumber are those of its join. They order
// different logs, and two copies of one log that the instance has both continued.
type logWrite struct {
	recoveryEpoch     format.RecoveryEpoch
	incarnationNumber uint64
	frame             wal.FrameID
}

// isBefore reports whether a log that ends with w lacks other. Each field counts by itself, because a replica can enter
// a history or an incarnation after its join.
func (w logWrite) isBefore(other logWrite) bool {
	return w.recoveryEpoch < other.recoveryEpoch || w.incarnationNumber < other.incarnationNumber ||
		w.frame.LogID == other.frame.LogID && w.frame.Number < other.frame.Number
}

func (w logWrite) encodeRecord() []byte {
	fields := fmt.Appendf(nil, writeRecordFormat, uint64(w.recoveryEpoch), w.incarnationNumber, w.frame.LogID, w.frame.Number)
	return fmt.Appendf(fields, " %016x\n", xxhash.Sum64(fields))
}

func getWriteRecordPath(cluster *clusterfile.Config, instance *clusterfile.Node) string {
	return strings.TrimSuffix(getHistoryPath(cluster, instance), "json") + "last-write"
}

// readWriteRecord returns the zero value, before which there is no write, if the record is absent, unreadable or torn.
func readWriteRecord(path string) (write logWrite) {
	content, _ := os.ReadFile(path) // Empty content fails the scan.
	_, err := fmt.Sscanf(string(content), writeRecordFormat, &write.recoveryEpoch, &write.incarnationNumber, &write.frame.LogID, &write.frame.Number)
	if err != nil || !strings.HasPrefix(string(content), string(write.encodeRecord())) {
		return logWrite{}
	}
	return write
}

// lacksRecordedFrame reports whether the data directory of instance has the log of the write record without its frame.
func lacksRecordedFrame(cluster *clusterfile.Config, instance *clusterfile.Node) bool {
	// The record is read before the log, because the node may be running.
	recorded := readWriteRecord(getWriteRecordPath(cluster, instance)).frame
	last := findLastFrame(instance.DataDirectory)
	return last.LogID == recorded.LogID && last.Number < recorded.Number
}

// writeRecorder maintains the write record of a running node.
type writeRecorder struct {
	path          string
	replicaNumber int

	// mutex guards the fields below, and orders the writes of the file. It is not held during a sync.
	mutex sync.Mutex
	// log is that of the last join, or nil before the first. It may be closed.
	log *wal.Log
	// join has the history and the incarnation of that join.
	join logWrite
	// synced is the content of the file at its last sync.
	synced logWrite
	// file is the record as last opened, or nil if it has never been writable. It stays open until the process exits.
	file *os.File
}

// describeLastWrite runs on the event loop.
func (r *writeRecorder) describeLastWrite(log *wal.Log) logWrite {
	state, _ := replica.DescribeState(log.GetState()) // replica.New reports a corrupt state.
	return logWrite{recoveryEpoch: state.GetRecoveryEpoch(), incarnationNumber: state.GetIncarnationNumber(r.replicaNumber), frame: log.GetSyncedFrame()}
}

// isOutdatedLog reports whether this machine has evidence of a later write than log, which has just been opened.
func (n *node) isOutdatedLog(log *wal.Log) bool {
	last, recorded := n.writeRecorder.describeLastWrite(log), readWriteRecord(n.writeRecorder.path)
	if recorded != (logWrite{}) {
		// The operator can delete the directory history to continue on these files.
		return n.hasDirectoryHistory() && last.isBefore(recorded)
	}
	term, incarnationNumber := readLoggedElection(n.Cluster, n.getInstance())
	state, _ := replica.DescribeState(log.GetState()) // replica.New reports a corrupt state.
	return state.GetTerm() < term || last.incarnationNumber < incarnationNumber
}

// recordJoin runs on the event loop, after the first write of a start. So every copy from before that start is outdated.
// A read-only record is no error, because an earlier lower bound stays true.
func (r *writeRecorder) recordJoin(log *wal.Log) error {
	r.mutex.Lock()
	r.log, r.join = log, r.describeLastWrite(log)
	r.mutex.Unlock()
	err := r.updateRecord(true)
	if errors.Is(err, fs.ErrNotExist) {
		if err = fileutil.MakeDirectory(filepath.Dir(r.path), directoryMode); err == nil {
			err = r.updateRecord(true)
		}
	}
	if isReadOnlyError(err) {
		return nil
	}
	return err
}

// updateRecord stores the last synced frame of the log. It does nothing before a join.
func (r *writeRecorder) updateRecord(needsSync bool) error {
	file, write, err := r.writeRecord()
	if file == nil {
		return err
	}
	if err == nil && needsSync {
		if err = file.SyncData(); err == nil {
			r.mutex.Lock()
			r.synced = write
			r.mutex.Unlock()
		}
	}
	return errors.Join(err, file.Close())
}

// writeRecord returns no file if the record is current and synced, or cannot be opened.
func (r *writeRecorder) writeRecord() (file vfs.File, write logWrite, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if write = r.getLastWrite(); write == r.synced {
		return nil, write, nil
	}
	if file, err = vfs.Default.OpenReadWrite(r.path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, write, err
	}
	if _, err = file.WriteAt(write.encodeRecord(), 0); err == nil {
		err = r.reopenFile()
	}
	return file, write, err
}

// getLastWrite requires r.mutex.
func (r *writeRecorder) getLastWrite() logWrite {
	write := r.join
	if r.log != nil {
		write.frame = r.log.GetSyncedFrame()
	}
	return write
}

// reopenFile makes r.file follow a record that has been deleted or replaced. It requires r.mutex.
func (r *writeRecorder) reopenFile() error {
	file, err := os.OpenFile(r.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if r.file != nil {
		err = r.file.Close()
	}
	r.file = file
	return err
}

// recordSyncedFrame is updateRecord for each acknowledgement. It does not sync, and resolves no path.
func (r *writeRecorder) recordSyncedFrame() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.file == nil {
		return nil
	}
	_, err := r.file.WriteAt(r.getLastWrite().encodeRecord(), 0)
	return err
}

// recordWritesPeriodically makes a copy of the running node's directory outdated. It returns when ctx ends.
func (n *node) recordWritesPeriodically(ctx context.Context) {
	for hasFailed := false; retry.Sleep(ctx, writeRecordInterval) == nil; {
		err := n.writeRecorder.updateRecord(true)
		if !hasFailed {
			n.logWriteRecordError(err)
		}
		hasFailed = err != nil
	}
}

func (n *node) logWriteRecordError(err error) {
	if err != nil && n.hasDirectoryHistory() {
		n.Logger.Warn("cannot record the last write; a later start may not recognize an outdated copy of the data directory", "error", err)
	}
}
