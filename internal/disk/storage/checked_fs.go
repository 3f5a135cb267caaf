package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/disk/tablefile"
)

const (
	// A table ends with its version and a magic number of 8 bytes. Every release has written tableVersion.
	tableVersion       = 4
	tableVersionOffset = 4 + 8
	// minVerifiedBlockBytes exceeds the footer and the blocks of small rows, which only Pebble verifies.
	minVerifiedBlockBytes = seldomReadBlockBytes + blockBytes
)

// checkedFS reports the failures for which Pebble would panic, stall, or return an error without its corruption mark.
type checkedFS struct {
	vfs.FS
	// abandonDatabase does not return.
	abandonDatabase func(err error)
}

func (c checkedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	if err != nil || !tablefile.IsTable(name) {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &checkedTable{File: file, name: name, size: info.Size()}, nil
}

func (c checkedFS) OpenDir(name string) (vfs.File, error) {
	directory, err := c.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &checkedDirectory{File: directory, name: name, abandonDatabase: c.abandonDatabase}, nil
}

// Remove syncs the directory before it removes a marker file. Pebble creates the next marker, removes the previous one and
// only then syncs, so a power loss could leave neither.
func (c checkedFS) Remove(name string) error {
	if strings.HasPrefix(c.PathBase(name), "marker.") {
		directory, err := c.OpenDir(c.PathDir(name))
		if err != nil {
			return err
		}
		if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
			return err
		}
	}
	return c.FS.Remove(name)
}

// checkedTable is a table that had size bytes when it was opened.
type checkedTable struct {
	vfs.File
	name string
	size int64
}

// ReadAt verifies the version in the footer, which has no checksum. With another version, Pebble panics or misreads intact blocks.
func (t *checkedTable) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := t.File.ReadAt(buffer, offset)
	switch {
	case byteCount < len(buffer) && errors.Is(err, io.EOF):
		return byteCount, fmt.Errorf("%w: table %s is truncated: read %d of %d bytes at offset %d", ErrCorrupt, t.name, byteCount, len(buffer), offset)
	case offset+int64(byteCount) == t.size && byteCount >= tableVersionOffset:
		if version := binary.LittleEndian.Uint32(buffer[byteCount-tableVersionOffset:]); version != tableVersion {
			return 0, fmt.Errorf("%w: the footer of table %s has version %d, expected %d", ErrCorrupt, t.name, version, tableVersion)
		}
	case err == nil && byteCount >= minVerifiedBlockBytes:
		if err := t.verifyBlock(buffer, offset); err != nil {
			return 0, err
		}
	}
	return byteCount, err
}

// verifyBlock takes a block with its trailer, which is what Pebble reads from a local table in any call but that for the footer.
// After a checksum mismatch of its own, Pebble searches for a flipped bit with up to 327,680 checksums of the block, in each read.
// That takes seconds for a large block, and cannot be canceled.
func (t *checkedTable) verifyBlock(data []byte, offset int64) error {
	trailerOffset, checksummer := len(data)-block.TrailerLen, block.Checksummer{Type: block.ChecksumTypeCRC32c}
	actual, expected := checksummer.Checksum(data[:trailerOffset], data[trailerOffset]), binary.LittleEndian.Uint32(data[trailerOffset+1:])
	if actual == expected {
		return nil
	}
	// With its own mark, Pebble handles the error like that mismatch.
	return fmt.Errorf("%w: the block of %d bytes at offset %d of table %s has the checksum %x, expected %x", pebble.ErrCorruption, len(data), offset, t.name, actual, expected)
}

type checkedDirectory struct {
	vfs.File
	name            string
	abandonDatabase func(err error)
}

// Sync does not return an error, for which Pebble would panic as it replaces its manifest.
func (d *checkedDirectory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.abandonDatabase(fmt.Errorf("sync directory %s: %w", d.name, err))
	}
	return nil
}
