package tablefile

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsTable reports whether path is that of a table, which is only appended to and ends with its index.
func IsTable(path string) bool { return filepath.Ext(path) == ".sst" }

// FS compresses the tables that are created in it. Open and Stat present any table as it was written.
type FS struct{ vfs.FS }

// Create implements vfs.FS. A table is complete after its first sync.
func (f FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !IsTable(name) {
		return file, err
	}
	return NewWriter(file), nil
}

// Open implements vfs.FS. It reads the index of a compressed table, which takes 8 bytes of memory for each block.
func (f FS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !IsTable(name) {
		return file, err
	}
	table, err := newReader(file, name)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open table %s: %w", name, err), file.Close())
	}
	return table, nil
}

// newReader returns file itself unless it is compressed.
func newReader(file vfs.File, name string) (vfs.File, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	end, isCompressed, err := readFooter(file, info.Size())
	if !isCompressed {
		return file, err
	}
	positions, err := readIndex(file, info.Size(), end)
	return &reader{File: file, name: name, info: tableInfo{info, end.tableBytes}, positions: positions}, err
}

// Stat implements vfs.FS.
func (f FS) Stat(name string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(name)
	if err != nil || !IsTable(name) {
		return info, err
	}
	file, err := f.FS.Open(name)
	if err != nil {
		return nil, err
	}
	end, isCompressed, err := readFooter(file, info.Size())
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("read the size of table %s: %w", name, err)
	}
	if isCompressed {
		return tableInfo{info, end.tableBytes}, nil
	}
	return info, nil
}
