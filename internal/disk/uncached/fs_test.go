package uncached

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestReadsMatchThoseOfAPlainFile(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for _, size := range []int{0, 1, alignment, windowBytes, 2*windowBytes + 100} {
		path, content := filepath.Join(t.TempDir(), "file"), make([]byte, size)
		_, _ = source.Read(content)
		err := os.WriteFile(path, content, 0o600)
		opened, openErr := FS{vfs.Default, func(int) error { return nil }}.Open(path)
		if err = errors.Join(err, openErr); err != nil {
			t.Fatal(err)
		}
		defer opened.Close()
		for range 50 {
			offset, actual := random.Int64N(int64(size+10)), make([]byte, 1+random.IntN(size+10))
			expected := make([]byte, len(actual))
			expectedCount, expectedErr := bytes.NewReader(content).ReadAt(expected, offset)
			if count, err := opened.ReadAt(actual, offset); count != expectedCount || !errors.Is(err, expectedErr) || !bytes.Equal(actual, expected) {
				t.Fatalf("size %d: %d bytes at %d gave %d and %v, expected %d and %v", size, len(actual), offset, count, err, expectedCount, expectedErr)
			}
		}
	}
}

func TestErrorOfAfterReadEndsTheRead(t *testing.T) {
	opened, err := FS{vfs.Default, func(int) error { return io.ErrClosedPipe }}.Open(os.Args[0])
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	if _, err := opened.ReadAt(make([]byte, 1), 0); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("the error is %v, expected %v", err, io.ErrClosedPipe)
	}
}
