package logfile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestRotationKeepsTheLatestFilesAndMovesTheDescriptor(t *testing.T) {
	descriptor, err := os.Open(os.DevNull)
	if err != nil {
		t.Fatal(err)
	}
	defer descriptor.Close()
	path := filepath.Join(t.TempDir(), "log")
	writer, err := redirect(descriptor, path)
	if err != nil {
		t.Fatal(err)
	}
	const recordBytes = MaxBytes/2 + 1
	for _, letter := range []byte("abcde") {
		if _, err := writer.Write(bytes.Repeat([]byte{letter}, recordBytes)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := descriptor.WriteString("panic"); err != nil {
		t.Fatal(err)
	}
	for suffix, expectedEnd := range map[string]string{"": "epanic", ".1": "d", ".2": "c", ".3": "b"} {
		if content, err := os.ReadFile(path + suffix); len(content) != recordBytes+len(expectedEnd)-1 || !bytes.HasSuffix(content, []byte(expectedEnd)) {
			t.Errorf("log%s has %d bytes with the error %v, expected one record that ends with %q", suffix, len(content), err, expectedEnd)
		}
	}
	if paths, _ := filepath.Glob(path + "*"); len(paths) != backupCount+1 {
		t.Errorf("the files are %q, expected %d", paths, backupCount+1)
	}
}
