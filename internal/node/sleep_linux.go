package node

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sleepPrecisely pauses for at most a few milliseconds. Unlike time.Sleep it has microsecond resolution, and
// wakes no other thread. A signal ends it early, so it does not delay the garbage collector.
func sleepPrecisely(duration time.Duration) {
	if duration > 0 {
		timeout := unix.NsecToTimespec(int64(duration))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}
