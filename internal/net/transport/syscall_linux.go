package transport

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The system calls in this file bypass the Go scheduler. An ordinary one wakes the runtime's sysmon
// thread, which then polls every 20 us and hands the caller's P to another thread.

func convertResult(result uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}

func readRaw(descriptor int, data []byte) (int, error) {
	result, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	return convertResult(result, errno)
}

func writeRaw(descriptor int, data []byte) (int, error) {
	result, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	return convertResult(result, errno)
}

// sendRaw writes to a socket without raising SIGPIPE.
func sendRaw(descriptor int, data []byte) (int, error) {
	result, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(descriptor),
		uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
	return convertResult(result, errno)
}

// waitEpollRaw returns the number of events, which is 0 after a signal. It has nanosecond
// resolution from Linux 5.11, and otherwise rounds timeout up to milliseconds.
func waitEpollRaw(set int, events []unix.EpollEvent, timeout time.Duration) int {
	timespec := unix.NsecToTimespec(int64(timeout))
	result, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT2, uintptr(set),
		uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(unsafe.Pointer(&timespec)), 0, 0)
	if errno == unix.ENOSYS || errno == unix.EPERM {
		milliseconds := (timeout + time.Millisecond - 1) / time.Millisecond
		result, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set),
			uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(milliseconds), 0, 0)
	}
	if errno != 0 && errno != unix.EINTR {
		panic(os.NewSyscallError("epoll_pwait", errno))
	}
	eventCount, _ := convertResult(result, errno)
	return eventCount
}

// setTimerRaw arms a timerfd to expire once, after a positive timeout.
func setTimerRaw(descriptor int, timeout time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timeout))}
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno != 0 {
		panic(os.NewSyscallError("timerfd_settime", errno))
	}
}

func controlEpoll(set, operation, descriptor int, events uint32) error {
	event := unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(set, operation, descriptor, &event))
}

// closeDescriptors skips negative values. Linux frees a descriptor even if close reports an error.
func closeDescriptors(descriptors ...int) {
	for _, descriptor := range descriptors {
		if descriptor >= 0 {
			_ = unix.Close(descriptor)
		}
	}
}
