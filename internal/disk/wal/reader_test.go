package wal

import (
	"errors"
	"os"
	"testing"
)

func TestSegmentDeletedAfterOpenIsCorruption(t *testing.T) {
	log := openTestLog(t, Config{Directory: t.TempDir()})
	defer log.requireClose()
	writeFrames(log, 1, 4)
	path, _ := log.locateFrame(2)
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	if _, err := log.ReadData(2); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error %v, expected %v", err, ErrCorrupt)
	}
}
