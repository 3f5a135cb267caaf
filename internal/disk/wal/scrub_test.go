package wal

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/disk/uncached"
)

func findDamage(files []*ScrubFile) (err error) {
	for _, file := range files {
		if fileErr := file.VerifyFile(uncached.FS{FS: vfs.Default, AfterRead: func(int) error { return nil }}); fileErr != nil && file.IsLive() {
			err = errors.Join(err, fileErr)
		}
	}
	return err
}

func TestScrubFindsDamageInEachLiveFrameAndNoOther(t *testing.T) {
	const entryCount, truncatedIndex = 30, 11
	directory := filepath.Join(t.TempDir(), "log")
	log := openTestLog(t, Config{FS: vfs.Default, Directory: directory})
	defer log.Close()
	formatEntry := func(index uint64) []byte { return bytes.Repeat([]byte{'A' + byte(index)}, 100) }
	appendEntries := func(first, end uint64) {
		for index := first; index < end; index++ {
			log.Append(index, 1, formatEntry(index))
			log.startSync()
			log.waitForSync()
		}
	}
	appendEntries(1, entryCount+1)
	log.Truncate(truncatedIndex)
	paths, _ := filepath.Glob(filepath.Join(directory, "*"))
	// checkFlip inverts the first byte of pattern for one scrub.
	checkFlip := func(pattern []byte, isDamage bool) {
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			offset := bytes.Index(content, pattern)
			if offset < 0 {
				continue
			}
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			_, flipErr := file.WriteAt([]byte{^pattern[0]}, int64(offset))
			damage := findDamage(log.ListScrubFiles())
			_, restoreErr := file.WriteAt(pattern[:1], int64(offset))
			if err = errors.Join(err, flipErr, restoreErr, file.Close()); err != nil || errors.Is(damage, ErrCorrupt) != isDamage {
				t.Errorf("a flip in %q gave %v and the error %v, expected damage: %t", pattern[:5], damage, err, isDamage)
			}
			return
		}
		t.Errorf("no file has %q", pattern[:5])
	}
	checkFlip([]byte(testIdentity), true)
	for index := uint64(1); index <= entryCount; index++ {
		checkFlip(formatEntry(index), index > truncatedIndex)
	}

	// The segments are recycled between the list and the reads.
	files := log.ListScrubFiles()
	log.Truncate(entryCount)
	appendEntries(entryCount+1, 3*entryCount)
	if err := errors.Join(findDamage(files), findDamage(log.ListScrubFiles())); err != nil {
		t.Errorf("an intact log has the damage %v", err)
	}
}
