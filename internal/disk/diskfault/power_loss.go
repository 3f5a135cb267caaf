package diskfault

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// unsyncedWindow is how long writes continue, while no sync completes, before the power is cut.
const unsyncedWindow = 50 * time.Millisecond

// PowerLoss describes what CutPower discarded. All fields are zero on a node that had nothing to write.
type PowerLoss struct {
	// LostBytes counts written bytes that were not synced, and LostFiles new files whose directory was not.
	LostBytes int64 `json:"lost_bytes"`
	LostFiles int   `json:"lost_files"`
	// IsLogTorn is true if a log write was left incomplete.
	IsLogTorn bool `json:"is_log_torn"`
}

// CutPower leaves the disk as a power loss may: new files whose directory was not synced are
// removed, appended bytes that were not synced are truncated, and unsynced WriteAt calls and AIO
// writes are zeroed from the middle of the first. Every later change to the disk blocks forever,
// so the process must be killed. The wrapped file system must be the operating system's.
// It fails if a file with unsynced changes was moved or removed without the injector, because those may have survived.
func (i *Injector) CutPower() (PowerLoss, error) {
	if i.isLosingPower.Swap(true) {
		return PowerLoss{}, errors.New("the power has already been cut")
	}
	time.Sleep(unsyncedWindow)
	i.power.Lock()
	var loss PowerLoss
	for path, changes := range i.unsynced.files {
		if err := changes.discardUnsynced(path, &loss); err != nil {
			return loss, fmt.Errorf("discard unsynced writes: %w", err)
		}
	}
	return loss, nil
}

// byteRange is a part of a file.
type byteRange struct{ offset, length int64 }

// fileChanges has the unsynced changes of one file.
type fileChanges struct {
	// isNew is true from the creation of the file to the next sync of its directory.
	// unsyncedChanges.mutex guards it.
	isNew                      bool
	appendedBytes, syncedBytes atomic.Int64
	// overwrites are the unsynced WriteAt calls and AIO writes in order, without their zero padding.
	overwrites atomic.Pointer[[]byteRange]
}

func (c *fileChanges) recordOverwrite(data []byte, offset int64) {
	// Count is vectorized and TrimRight is not, which matters for the zeros that fill a new segment.
	if bytes.Count(data, []byte{0}) < len(data) {
		length := len(bytes.TrimRight(data, "\x00"))
		c.overwrites.Store(new(append(c.getOverwrites(), byteRange{offset, int64(length)})))
	}
}

func (c *fileChanges) getOverwrites() []byteRange {
	if overwrites := c.overwrites.Load(); overwrites != nil {
		return *overwrites
	}
	return nil
}

func (c *fileChanges) discardUnsynced(path string, loss *PowerLoss) error {
	unsyncedBytes := c.appendedBytes.Load() - c.syncedBytes.Load()
	loss.LostBytes += unsyncedBytes
	switch {
	case c.isNew:
		loss.LostFiles++
		return os.Remove(path)
	case unsyncedBytes > 0:
		return os.Truncate(path, c.syncedBytes.Load())
	}
	for index, lost := range c.getOverwrites() {
		if index == 0 {
			keptBytes := lost.length / 2
			lost, loss.IsLogTorn = byteRange{lost.offset + keptBytes, lost.length - keptBytes}, true
		}
		loss.LostBytes += lost.length
		if err := zeroRange(path, lost); err != nil {
			return err
		}
	}
	return nil
}

func zeroRange(path string, zeroed byteRange) error {
	target, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = target.WriteAt(make([]byte, zeroed.length), zeroed.offset)
	return errors.Join(err, target.Close())
}

// unsyncedChanges tracks, by clean path, every existing file that this process opened for writing.
type unsyncedChanges struct {
	mutex sync.Mutex
	files map[string]*fileChanges
}

func (u *unsyncedChanges) recordCreation(path string) *fileChanges {
	return u.trackFile(path, &fileChanges{isNew: true})
}

func (u *unsyncedChanges) recordOpening(path string) *fileChanges {
	return u.trackFile(path, &fileChanges{})
}

func (u *unsyncedChanges) trackFile(path string, changes *fileChanges) *fileChanges {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.files[filepath.Clean(path)] = changes
	return changes
}

// findFile returns nil if path is not tracked.
func (u *unsyncedChanges) findFile(path string) *fileChanges {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.files[filepath.Clean(path)]
}

func (u *unsyncedChanges) recordRename(oldPath, newPath string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	oldPath, newPath = filepath.Clean(oldPath), filepath.Clean(newPath)
	changes, isTracked := u.files[oldPath]
	delete(u.files, oldPath)
	delete(u.files, newPath)
	if isTracked {
		changes.isNew = false
		u.files[newPath] = changes
		return
	}
	// oldPath may be a directory.
	for path, changes := range maps.Clone(u.files) {
		if name, isBelow := strings.CutPrefix(path, oldPath+string(filepath.Separator)); isBelow {
			delete(u.files, path)
			u.files[filepath.Join(newPath, name)] = changes
		}
	}
}

// recordRemoval stops tracking a file, or a directory with all below it.
func (u *unsyncedChanges) recordRemoval(removedPath string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	removedPath = filepath.Clean(removedPath)
	for path := range u.files {
		if path == removedPath || strings.HasPrefix(path, removedPath+string(filepath.Separator)) {
			delete(u.files, path)
		}
	}
}

func (u *unsyncedChanges) recordDirectorySync(directoryPath string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	directoryPath = filepath.Clean(directoryPath)
	for path, changes := range u.files {
		if changes.isNew && filepath.Dir(path) == directoryPath {
			changes.isNew = false
		}
	}
}
