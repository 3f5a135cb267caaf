package datadir

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestEachFailedStatOfAMountPointIsAnError(t *testing.T) {
	directory := t.TempDir()
	for failingCall := 1; ; failingCall++ {
		callCount := 0
		mountPoint, err := readMountPoint(directory, func(path string, status *unix.Stat_t) error {
			if callCount++; callCount == failingCall {
				return unix.EIO
			}
			return unix.Stat(path, status)
		})
		hasFailed := callCount >= failingCall
		if errors.Is(err, unix.EIO) != hasFailed || (mountPoint == "") != hasFailed {
			t.Fatalf("with EIO for stat call %d, readMountPoint returned %q and %v after %d calls", failingCall, mountPoint, err, callCount)
		}
		if !hasFailed {
			return
		}
	}
}
