// Package filesync makes the files of one data directory equal to those of another, and transfers
// only the files that differ. The source may change meanwhile; only a copy of one that does not is exact.
package filesync

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/cespare/xxhash/v2"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/disk/tablefile"
)

// ChunkBytes is the size of one read, and of the writes between two syncs of a paced copy.
const ChunkBytes = 1 << 20

// ErrFileChanged means that a file of the source no longer matches its File.
var ErrFileChanged = errors.New("the file has changed")

// File describes the content of one file.
type File struct {
	// Path is relative to the data directory.
	Path     string `json:"path"`
	Size     int64  `json:"size"`
	Checksum uint64 `json:"checksum"`
}

// Describer computes the checksums of whole files. It reads each table once, because tables never change, and
// reading them all would take too long while the replica is stopped. The zero value is ready for concurrent use.
type Describer struct {
	mutex  sync.Mutex
	tables map[string]describedTable
}

type describedTable struct {
	File
	// info tells the table from a later one with its name, which a new database reuses.
	info fs.FileInfo
}

// DescribeFile returns the File of path in directory.
func (d *Describer) DescribeFile(directory, path string) (File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file, err := os.OpenInRoot(directory, path)
	if err != nil {
		return File{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return File{}, err
	}
	if known, isKnown := d.tables[path]; isKnown && fileutil.IsUnchanged(known.info, info) {
		return known.File, nil
	}
	digest := xxhash.New()
	if _, err := io.Copy(digest, io.NewSectionReader(file, 0, info.Size())); err != nil {
		return File{}, err
	}
	described := File{Path: path, Size: info.Size(), Checksum: digest.Sum64()}
	if tablefile.IsTable(path) {
		if d.tables == nil {
			d.tables = map[string]describedTable{}
		}
		d.tables[path] = describedTable{File: described, info: info}
	}
	return described, nil
}

// ReadChunk returns up to ChunkBytes of path in directory, from offset. It returns no bytes at the
// end of the file, and for a file that has been deleted.
func ReadChunk(directory, path string, offset int64) ([]byte, error) {
	file, err := os.OpenInRoot(directory, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	chunk := make([]byte, ChunkBytes)
	length, err := file.ReadAt(chunk, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return chunk[:length], err
}

// Copier writes the files of a source to Directory.
type Copier struct {
	Directory string
	// Subdirectories are the parts of Directory that the copier owns.
	Subdirectories []string
	// ReadChunk calls the function ReadChunk at the source.
	ReadChunk func(ctx context.Context, path string, offset int64) ([]byte, error)
	// GetBytesPerSecond, unless it is nil, returns the current limit of the rate, or 0 for none.
	GetBytesPerSecond func() int64
	// OnChunk is called with the size of each chunk that was written.
	OnChunk func(byteCount int)
	// Describer describes the files of Directory.
	Describer *Describer
	// GetSpareBytes, unless it is nil, returns how much more of the disk the copy may take.
	GetSpareBytes func() int64

	limiter *rate.Limiter
}

// CopyFiles makes Subdirectories contain exactly files, durably. If files have changed at the source,
// it still copies the others, and then returns ErrFileChanged. If they exceed GetSpareBytes, it fails with
// ENOSPC, and deletes the partial copy, whose space others may need.
func (c *Copier) CopyFiles(ctx context.Context, files []File) error {
	err := c.copyChangedFiles(ctx, files)
	if c.GetSpareBytes != nil && errors.Is(err, syscall.ENOSPC) {
		return errors.Join(err, c.removeOtherFiles(nil))
	}
	return err
}

func (c *Copier) checkSpareBytes(byteCount int64) error {
	if c.GetSpareBytes == nil {
		return nil
	}
	if spareBytes := c.GetSpareBytes(); byteCount > spareBytes {
		return fmt.Errorf("%s needs %d MiB more free space: %w", c.Directory, (byteCount-spareBytes)>>20+1, syscall.ENOSPC)
	}
	return nil
}

// countAddedBytes returns by how much the copy of files would enlarge Directory.
func (c *Copier) countAddedBytes(files []File) (byteCount int64) {
	for _, file := range files {
		byteCount += file.Size
		if info, err := os.Stat(filepath.Join(c.Directory, file.Path)); err == nil {
			byteCount -= info.Size()
		}
	}
	return byteCount
}

func (c *Copier) copyChangedFiles(ctx context.Context, files []File) (err error) {
	// The limiter starts empty, so that a copy of less than ChunkBytes has the same rate.
	c.limiter = rate.NewLimiter(rate.Limit(c.getRateLimit()), ChunkBytes)
	c.limiter.AllowN(time.Now(), ChunkBytes)
	if err := c.removeOtherFiles(files); err != nil {
		return err
	}
	if err := c.checkSpareBytes(c.countAddedBytes(files)); err != nil {
		return err
	}
	for _, file := range files {
		if c.hasFile(file) {
			continue
		}
		switch copyErr := c.copyFile(ctx, file); {
		case errors.Is(copyErr, ErrFileChanged), copyErr == nil && !c.hasFile(file):
			err = fmt.Errorf("copy %s: %w", file.Path, ErrFileChanged)
		case copyErr != nil:
			return fmt.Errorf("copy %s: %w", file.Path, copyErr)
		}
	}
	return errors.Join(err, c.walkSubdirectories(func(path string, entry fs.DirEntry) error {
		if !entry.IsDir() {
			return nil
		}
		return fileutil.SyncDirectory(path)
	}), fileutil.SyncDirectory(c.Directory))
}

func (c *Copier) hasFile(expected File) bool {
	actual, err := c.Describer.DescribeFile(c.Directory, expected.Path)
	return err == nil && actual == expected
}

func (c *Copier) walkSubdirectories(visit func(path string, entry fs.DirEntry) error) error {
	for _, name := range c.Subdirectories {
		err := filepath.WalkDir(filepath.Join(c.Directory, name), func(path string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			return visit(path, entry)
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (c *Copier) removeOtherFiles(files []File) error {
	expectedPaths := map[string]bool{}
	for _, file := range files {
		if !IsInSubdirectories(file.Path, c.Subdirectories) {
			return fmt.Errorf("the source lists %q, expected a path in one of %v", file.Path, c.Subdirectories)
		}
		expectedPaths[filepath.Join(c.Directory, file.Path)] = true
	}
	return c.walkSubdirectories(func(path string, entry fs.DirEntry) error {
		if entry.IsDir() || expectedPaths[path] {
			return nil
		}
		return os.Remove(path)
	})
}

// IsInSubdirectories reports whether path is a clean relative path below one of subdirectories.
func IsInSubdirectories(path string, subdirectories []string) bool {
	first, _, hasSeparator := strings.Cut(path, "/")
	return fs.ValidPath(path) && hasSeparator && slices.Contains(subdirectories, first)
}

// copyFile replaces the file atomically, so that a table does not change under its name and inode.
func (c *Copier) copyFile(ctx context.Context, file File) error {
	path := filepath.Join(c.Directory, file.Path)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return fileutil.ReplaceFile(path, 0o600, func(output io.Writer) error {
		for offset := int64(0); offset < file.Size; {
			chunk, err := c.ReadChunk(ctx, file.Path, offset)
			if err != nil {
				return err
			}
			if chunk = chunk[:min(int64(len(chunk)), file.Size-offset)]; len(chunk) == 0 {
				return ErrFileChanged
			}
			// Other copies and nodes take space too.
			if err := c.checkSpareBytes(int64(len(chunk))); err != nil {
				return err
			}
			if _, err := output.Write(chunk); err != nil {
				return err
			}
			offset += int64(len(chunk))
			c.OnChunk(len(chunk))
			if err := c.paceChunk(ctx, output, len(chunk)); err != nil {
				return err
			}
		}
		return nil
	})
}

// paceChunk syncs each chunk, because the sync of a whole table would delay the logs on the same disk.
func (c *Copier) paceChunk(ctx context.Context, output io.Writer, byteCount int) error {
	if c.getRateLimit() == 0 {
		return nil
	}
	if err := output.(*os.File).Sync(); err != nil {
		return err
	}
	// Each wait lasts at most a second, so that a new limit applies to a chunk that a low one has delayed.
	for bytesPerSecond := c.getRateLimit(); byteCount > 0 && bytesPerSecond > 0; bytesPerSecond = c.getRateLimit() {
		stepBytes := int(min(int64(byteCount), bytesPerSecond))
		c.limiter.SetLimit(rate.Limit(bytesPerSecond))
		if err := c.limiter.WaitN(ctx, stepBytes); err != nil {
			return err
		}
		byteCount -= stepBytes
	}
	return nil
}

func (c *Copier) getRateLimit() int64 {
	if c.GetBytesPerSecond == nil {
		return 0
	}
	return c.GetBytesPerSecond()
}
