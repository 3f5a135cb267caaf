package vmclock

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
)

func writePage(t *testing.T, path string, size uint32, flags, generation uint64) {
	page := make([]byte, 4096)
	copy(page, "VCLK")
	binary.LittleEndian.PutUint32(page[4:], size)
	binary.LittleEndian.PutUint64(page[24:], flags)
	binary.LittleEndian.PutUint64(page[104:], generation)
	// A truncation would invalidate the mapping.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.Write(page); err != nil {
		t.Fatal(err)
	}
}

func TestCounterFollowsOnlyAnAdvertisedField(t *testing.T) {
	for name, testCase := range map[string]struct {
		size            uint32
		flags, expected uint64
	}{
		"advertised":      {4096, 1<<8 | 1<<9, 8},
		"without flag":    {4096, 1 << 7, 0},
		"beyond the size": {104, 1 << 8, 0},
	} {
		path := filepath.Join(t.TempDir(), "vmclock")
		writePage(t, path, testCase.size, testCase.flags, 7)
		counter, err := Open(path)
		writePage(t, path, testCase.size, testCase.flags, 8)
		if actual := counter.GetGeneration(); err != nil || actual != testCase.expected {
			t.Errorf("%s: the generation is %d with error %v, expected %d", name, actual, err, testCase.expected)
		}
	}
}

func TestOpenAcceptsNoDeviceButRefusesAnotherFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "vmclock")
	if counter, err := Open(path); err != nil || counter.GetGeneration() != 0 {
		t.Errorf("Open of an absent device returned generation %d and error %v", counter.GetGeneration(), err)
	}
	for _, length := range []int{0, 4096} {
		if err := os.WriteFile(path, make([]byte, length), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(path); err == nil {
			t.Errorf("Open accepted a file of %d zero bytes", length)
		}
	}
}
