package diskfault

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Create implements vfs.FS.
func (i *Injector) Create(name string, category vfs.DiskWriteCategory) (created vfs.File, err error) {
	err = i.runAllocation(func() error {
		inner, err := i.FS.Create(name, category)
		if err == nil {
			created = &file{File: inner, injector: i, changes: i.unsynced.recordCreation(name)}
		}
		return err
	})
	return created, err
}

// OpenReadWrite implements vfs.FS. The caller must write only with WriteAt, and only over data
// that it no longer needs, because a power loss does not restore overwritten bytes.
func (i *Injector) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (opened vfs.File, err error) {
	run, record := i.runChange, i.unsynced.recordOpening
	if _, err := i.Stat(name); err != nil {
		run, record = i.runAllocation, i.unsynced.recordCreation
	}
	err = run(func() error {
		inner, err := i.FS.OpenReadWrite(name, category, options...)
		if err == nil {
			opened = &file{File: inner, injector: i, changes: record(name)}
		}
		return err
	})
	return opened, err
}

// ReuseForWrite implements vfs.FS, which permits it to create a new file instead.
func (i *Injector) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := i.Remove(oldName); err != nil {
		return nil, err
	}
	return i.Create(newName, category)
}

// OpenDir implements vfs.FS.
func (i *Injector) OpenDir(name string) (vfs.File, error) {
	inner, err := i.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &directory{File: inner, injector: i, path: name}, nil
}

// Link implements vfs.FS.
func (i *Injector) Link(oldName, newName string) error {
	return i.runAllocation(func() error {
		err := i.FS.Link(oldName, newName)
		if err == nil {
			i.unsynced.recordCreation(newName)
		}
		return err
	})
}

// Rename implements vfs.FS. A rename survives a power loss even if it was not synced.
func (i *Injector) Rename(oldName, newName string) error {
	return i.runChange(func() error {
		err := i.FS.Rename(oldName, newName)
		if err == nil {
			i.unsynced.recordRename(oldName, newName)
		}
		return err
	})
}

// Remove implements vfs.FS. A removal survives a power loss even if it was not synced.
func (i *Injector) Remove(name string) error {
	return i.runChange(func() error {
		i.unsynced.recordRemoval(name)
		return i.FS.Remove(name)
	})
}

// RemoveAll implements vfs.FS.
func (i *Injector) RemoveAll(name string) error {
	return i.runChange(func() error {
		i.unsynced.recordRemoval(name)
		return i.FS.RemoveAll(name)
	})
}

// Unwrap implements vfs.FS.
func (i *Injector) Unwrap() vfs.FS { return i.FS }

// file is a file that is open for writing.
type file struct {
	vfs.File
	injector *Injector
	changes  *fileChanges
}

func (f *file) Write(data []byte) (length int, err error) {
	err = f.injector.runAllocation(func() error {
		length, err = f.File.Write(data)
		f.changes.appendedBytes.Add(int64(length))
		return err
	})
	return length, err
}

func (f *file) WriteAt(data []byte, offset int64) (length int, err error) {
	err = f.injector.runAllocation(func() error {
		length, err = f.File.WriteAt(data, offset)
		f.changes.recordOverwrite(data[:length], offset)
		return err
	})
	return length, err
}

func (f *file) Sync() error { return f.runFileSync(f.File.Sync) }

func (f *file) SyncData() error { return f.runFileSync(f.File.SyncData) }

// SyncTo forwards the writeback hint, and guarantees no durability.
func (f *file) SyncTo(length int64) (isFullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *file) runFileSync(syncFile func() error) error {
	return f.injector.runSync(func() error {
		appendedBytes := f.changes.appendedBytes.Load()
		err := syncFile()
		if err == nil {
			f.changes.syncedBytes.Store(appendedBytes)
			f.changes.overwrites.Store(nil)
		}
		return err
	})
}

// directory is a directory that is open for syncing.
type directory struct {
	vfs.File
	injector *Injector
	path     string
}

func (d *directory) Sync() error {
	return d.injector.runSync(func() error {
		d.injector.unsynced.recordDirectorySync(d.path)
		return d.File.Sync()
	})
}
