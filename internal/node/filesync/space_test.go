package filesync

import (
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cespare/xxhash/v2"
)

func TestCopyKeepsNoFileBeyondTheSpareBytes(t *testing.T) {
	content := make([]byte, 100)
	files := []File{{"store/a", 100, xxhash.Sum64(content)}, {"store/b", 100, xxhash.Sum64(content)}}
	for name, testCase := range map[string]struct {
		// Each written byte takes copyCount spare bytes.
		spareBytes, copyCount, expectedWrittenBytes int64
		expectedFileCount                           int
	}{
		"enough space":    {200, 1, 200, 2},
		"unlimited space": {math.MaxInt64, 0, 200, 2},
		"too little":      {199, 1, 0, 0},
		"concurrent copy": {250, 2, 100, 0},
	} {
		var writtenBytes int64
		copier := Copier{
			Directory: t.TempDir(), Subdirectories: []string{"store"}, Describer: &Describer{},
			ReadChunk:     func(context.Context, string, int64) ([]byte, error) { return content, nil },
			OnChunk:       func(byteCount int) { writtenBytes += int64(byteCount) },
			GetSpareBytes: func() int64 { return testCase.spareBytes - testCase.copyCount*writtenBytes },
		}
		err := copier.CopyFiles(t.Context(), files)
		entries, _ := os.ReadDir(filepath.Join(copier.Directory, "store")) // An absent directory has no entries.
		if errors.Is(err, syscall.ENOSPC) != (testCase.expectedFileCount == 0) || len(entries) != testCase.expectedFileCount || writtenBytes != testCase.expectedWrittenBytes {
			t.Errorf("%s: error %v, %d files and %d written bytes, expected %+v", name, err, len(entries), writtenBytes, testCase)
		}
	}
}
