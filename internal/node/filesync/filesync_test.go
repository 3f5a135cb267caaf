package filesync_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/puckett-rail/puckett/internal/node/filesync"
)

type fixture struct {
	t          *testing.T
	source     string
	copier     filesync.Copier
	copiedSize int
	describer  filesync.Describer
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, source: t.TempDir()}
	f.copier = filesync.Copier{
		Describer: &filesync.Describer{}, Directory: t.TempDir(), Subdirectories: []string{"log"}, OnChunk: func(byteCount int) { f.copiedSize += byteCount },
		ReadChunk: func(_ context.Context, path string, offset int64) ([]byte, error) {
			return filesync.ReadChunk(f.source, path, offset)
		},
	}
	return f
}

func (f *fixture) writeFile(path string, content []byte) filesync.File {
	fullPath := filepath.Join(f.source, path)
	writeErr := errors.Join(os.MkdirAll(filepath.Dir(fullPath), 0o700), os.WriteFile(fullPath, content, 0o600))
	file, err := f.describer.DescribeFile(f.source, path)
	if err := errors.Join(writeErr, err); err != nil {
		f.t.Fatal(err)
	}
	return file
}

func (f *fixture) expectCopy(expectedSize int, files ...filesync.File) {
	f.t.Helper()
	f.copiedSize = 0
	if err := f.copier.CopyFiles(f.t.Context(), files); err != nil || f.copiedSize != expectedSize {
		f.t.Fatalf("copied %d bytes (%v), expected %d", f.copiedSize, err, expectedSize)
	}
	for _, file := range files {
		expected, _ := os.ReadFile(filepath.Join(f.source, file.Path))
		if actual, err := os.ReadFile(filepath.Join(f.copier.Directory, file.Path)); err != nil || !bytes.Equal(actual, expected) {
			f.t.Errorf("%s differs from the source (%v)", file.Path, err)
		}
	}
	if entries, _ := os.ReadDir(filepath.Join(f.copier.Directory, "log")); len(entries) != len(files) {
		f.t.Errorf("the copy has %v, expected %d files", entries, len(files))
	}
}

// A new database reuses the names of tables, and the index at a table's end does not depend on the values.
func TestTableWithTheSameNameSizeAndEndIsCopiedAgain(t *testing.T) {
	f, content := newFixture(t), make([]byte, filesync.ChunkBytes)
	f.expectCopy(len(content), f.writeFile("log/1.sst", content))
	if err := os.Rename(filepath.Join(f.source, "log"), filepath.Join(f.source, "corrupt")); err != nil {
		t.Fatal(err)
	}
	content[0]++
	f.expectCopy(len(content), f.writeFile("log/1.sst", content))
}

func TestOnlyChangedFilesAreCopied(t *testing.T) {
	f, content := newFixture(t), make([]byte, 2*filesync.ChunkBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	table, segment, empty := f.writeFile("log/1.sst", content), f.writeFile("log/1.log", content), f.writeFile("log/empty", nil)
	f.expectCopy(2*len(content), table, segment, empty)
	f.expectCopy(0, table, segment)
	// A segment is overwritten in place, so its size and its end stay the same.
	content[0]++
	f.expectCopy(len(content), table, f.writeFile("log/1.log", content))
}

func TestFileThatChangesDuringTheCopyIsReported(t *testing.T) {
	for _, content := range []string{"NEW", "n", ""} {
		f := newFixture(t)
		file := f.writeFile("log/1.log", []byte("old"))
		f.writeFile(file.Path, []byte(content))
		if err := f.copier.CopyFiles(t.Context(), []filesync.File{file}); !errors.Is(err, filesync.ErrFileChanged) {
			t.Errorf("content %q: error is %v, expected ErrFileChanged", content, err)
		}
	}
}

func TestPathsOutsideTheSubdirectoriesAreRefused(t *testing.T) {
	for _, path := range []string{"move", "log", "log/../move", "../log/1.log", "/log/1.log", ""} {
		err := newFixture(t).copier.CopyFiles(t.Context(), []filesync.File{{Path: path}})
		if err == nil || !strings.Contains(err.Error(), "expected a path in one of [log]") {
			t.Errorf("path %q: error is %v, expected a refusal", path, err)
		}
	}
}

func TestNewRateAppliesToADelayedChunk(t *testing.T) {
	for _, nextRate := range []int64{0, filesync.ChunkBytes} {
		synctest.Test(t, func(t *testing.T) {
			f, changeTime := newFixture(t), time.Now().Add(time.Minute)
			f.copier.GetBytesPerSecond = func() int64 {
				if time.Now().Before(changeTime) {
					return 1
				}
				return nextRate
			}
			f.expectCopy(filesync.ChunkBytes, f.writeFile("log/1.sst", make([]byte, filesync.ChunkBytes)))
			if delay := time.Since(changeTime); delay < 0 || delay > 2*time.Second {
				t.Errorf("the copy ended %v after the change to %d bytes a second, expected 0 to 2s", delay, nextRate)
			}
		})
	}
}
