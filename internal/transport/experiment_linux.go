package transport

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func waitEpollOrdinary(set int, events []unix.EpollEvent, timeout time.Duration) int {
	timespec := unix.NsecToTimespec(int64(timeout))
	result, _, errno := unix.Syscall6(unix.SYS_EPOLL_PWAIT2, uintptr(set),
		uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(unsafe.Pointer(&timespec)), 0, 0)
	eventCount, _ := convertResult(result, errno)
	return eventCount
}
