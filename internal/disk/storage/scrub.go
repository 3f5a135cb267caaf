package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/disk/readretry"
	"github.com/puckett-rail/puckett/internal/disk/tablefile"
)

// ScrubFile is a table as of ListScrubFiles. A compaction may since have deleted it.
type ScrubFile struct {
	store *DiskStore
	path  string
}

// listTablePaths omits the tables that are being written, and those that await their deletion.
func (s *DiskStore) listTablePaths() (paths []string) {
	levels, err := s.database.SSTables()
	s.requireSuccess("list tables", err)
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, s.config.FS.PathJoin(s.getDatabaseDirectory(), table.BackingSSTNum.String()+".sst"))
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

// ListScrubFiles returns the tables that have the rows of the latest checkpoint.
func (s *DiskStore) ListScrubFiles() (files []*ScrubFile) {
	for _, path := range s.listTablePaths() {
		files = append(files, &ScrubFile{store: s, path: path})
	}
	return files
}

// VerifyFile checks every block that it reads from source, and may run on any goroutine. Its error is evidence of damage only
// if IsLive is true afterwards. Pebble leaves many errors of a damaged table unmarked, so all wrap ErrCorrupt but those of source.
func (f *ScrubFile) VerifyFile(source vfs.FS) error {
	err := verifyTable(checkedFS{FS: tablefile.FS{FS: readretry.FS{FS: source, CorruptionErr: ErrCorrupt}}}, f.path)
	if _, isErrno := errors.AsType[syscall.Errno](err); err == nil || isErrno && !errors.Is(err, fs.ErrNotExist) || errors.Is(err, context.Canceled) {
		return err
	}
	return fmt.Errorf("%w: table %s: %w", ErrCorrupt, f.path, err)
}

func verifyTable(source vfs.FS, path string) error {
	file, err := source.Open(path)
	if err != nil {
		return err
	}
	var reader *sstable.Reader
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		reader, err = sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{Filters: map[string]sstable.FilterPolicy{tableFilterPolicy.Name(): tableFilterPolicy}})
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// IsLive reports whether the store still needs the table. It runs on the store's goroutine.
func (f *ScrubFile) IsLive() bool { return slices.Contains(f.store.listTablePaths(), f.path) }
