package nemesis

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestCorruptionSparesCopiesAndPreallocatedSpace(t *testing.T) {
	const usedBytes = 100
	original := append(bytes.Repeat([]byte{0xaa}, usedBytes), make([]byte, 10_000)...)
	directory, copied := t.TempDir(), t.TempDir()
	names := []string{"1.log", "2" + immutableExtension}
	for _, name := range names {
		if err := os.WriteFile(filepath.Join(directory, name), original, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := copyDirectory(directory, copied); err != nil {
		t.Fatal(err)
	}
	if err := corruptDirectory(directory, 1, true); err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		damaged, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil || bytes.Equal(damaged, original) || !bytes.Equal(damaged[usedBytes:], original[usedBytes:]) {
			t.Errorf("%s: expected damage only in the first %d bytes, error %v", name, usedBytes, err)
		}
		if content, err := os.ReadFile(filepath.Join(copied, name)); err != nil || !bytes.Equal(content, original) {
			t.Errorf("%s: the copy differs from the original, error %v", name, err)
		}
	}
}
