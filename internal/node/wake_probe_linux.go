package node

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime keeps both functions available to other packages; see go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// measureSleeps performs the sleeps one after another, and returns how late each ended. It stops after a delay above maxDelay.
//
// The thread gives up its P for the whole series, so only the kernel can delay it. With time.Sleep,
// half of the wake-ups in a busy leader wait for its event loop. See journal/leader-placement.md.
func measureSleeps(sleeps [probeSleepCount]time.Duration, maxDelay time.Duration) (delays []time.Duration) {
	var timeouts [probeSleepCount]unix.Timespec
	var clockReadings [probeSleepCount + 1]unix.Timespec
	for index, sleep := range sleeps {
		timeouts[index] = unix.NsecToTimespec(int64(sleep))
	}
	for index := range sleepWithoutProcessor(&timeouts, &clockReadings, maxDelay) {
		delays = append(delays, time.Duration(clockReadings[index+1].Nano()-clockReadings[index].Nano())-sleeps[index])
	}
	return delays
}

// sleepWithoutProcessor must not grow the stack, allocate or write a pointer, as in package syscall.
//
//go:nosplit
//go:norace
func sleepWithoutProcessor(timeouts *[probeSleepCount]unix.Timespec, clockReadings *[probeSleepCount + 1]unix.Timespec, maxDelay time.Duration) (sleepCount int) {
	enterBlockingSyscall()
	// Neither call fails with these arguments. A signal shortens a sleep, which then counts as on time.
	_, _, _ = syscall.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&clockReadings[0])), 0)
	for isOnTime := true; isOnTime && sleepCount < len(timeouts); sleepCount++ {
		timeout, start, end := &timeouts[sleepCount], &clockReadings[sleepCount], &clockReadings[sleepCount+1]
		_, _, _ = syscall.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(timeout)), 0, 0)
		_, _, _ = syscall.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(end)), 0)
		isOnTime = time.Duration(end.Sec-start.Sec-timeout.Sec)*time.Second+time.Duration(end.Nsec-start.Nsec-timeout.Nsec) <= maxDelay
	}
	exitSyscall()
	return sleepCount
}
