package node

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// limitedFile accepts two bytes of each write, and fails the rest with err.
type limitedFile struct {
	vfs.File
	content []byte
	err     error
}

func (f *limitedFile) Write(data []byte) (int, error) {
	length := min(len(data), 2)
	f.content = append(f.content, data[:length]...)
	if length < len(data) {
		return length, f.err
	}
	return length, nil
}

func TestOnlyShortagesAreRetried(t *testing.T) {
	for _, c := range []struct {
		writeError, expectedError error
		expectedContent           string
	}{
		{syscall.ENOSPC, nil, "abcde"},
		{syscall.EDQUOT, nil, "abcde"},
		{syscall.EMFILE, nil, "abcde"},
		{syscall.ENFILE, nil, "abcde"},
		{syscall.EIO, syscall.EIO, "ab"},
	} {
		inner, fs := &limitedFile{err: c.writeError}, &retryingFS{logger: slog.New(slog.DiscardHandler)}
		length, err := (&retryingFile{File: inner, fs: fs}).Write([]byte("abcde"))
		if !errors.Is(err, c.expectedError) || string(inner.content[:length]) != c.expectedContent || length != len(inner.content) || fs.isFull() {
			t.Errorf("%v: length %d, content %q and error %v, expected %q and %v",
				c.writeError, length, inner.content, err, c.expectedContent, c.expectedError)
		}
	}
}
