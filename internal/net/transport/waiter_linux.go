package transport

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxRawTimeout is the longest wait in a raw system call.
	maxRawTimeout = 3 * time.Millisecond
	// parkInterval is how long the caller keeps its P before even a short wait parks.
	parkInterval = 6 * time.Millisecond
	// monitorInterval is how long the caller keeps its P before it wakes the runtime's sysmon.
	monitorInterval = 20 * time.Millisecond
)

// waiter blocks on an epoll set without an ordinary system call, which would wake sysmon and move
// the P between threads. journal/transport.md has the measurements.
//
// A short wait is a raw system call, which keeps the P. A long one parks the goroutine in the
// runtime's network poller, so that an idle process has no running thread. That poller watches
// outerSet, which holds a timerfd and the set being waited on.
type waiter struct {
	outerFile *os.File
	outerConn syscall.RawConn
	outerSet  int
	// innerSet is the member of outerSet that is enabled, or -1.
	innerSet      int
	timer         int
	timerDeadline time.Duration
	// resumeTime is when the goroutine last resumed from parking, or woke sysmon.
	resumeTime time.Duration

	// The arguments and the result of pollInnerSet. onPoll is that method, bound once.
	events     []unix.EpollEvent
	deadline   time.Duration
	eventCount int
	hasParked  bool
	onPoll     func(uintptr) bool
}

func newWaiter(sets []int) (*waiter, error) {
	outerSet, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(outerSet, true) // makes os.NewFile register it with the runtime
	w := &waiter{outerFile: os.NewFile(uintptr(outerSet), "epoll"), outerSet: outerSet, innerSet: -1}
	w.onPoll = w.pollInnerSet
	var connErr, timerErr error
	w.outerConn, connErr = w.outerFile.SyscallConn()
	w.timer, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	err = errors.Join(err, connErr, timerErr, controlEpoll(outerSet, unix.EPOLL_CTL_ADD, w.timer, unix.EPOLLIN))
	for _, set := range sets {
		err = errors.Join(err, controlEpoll(outerSet, unix.EPOLL_CTL_ADD, set, 0))
	}
	if err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

// waitForSet is epoll_wait on set. It can return 0 early.
func (w *waiter) waitForSet(set int, events []unix.EpollEvent, timeout time.Duration) int {
	now := readClock()
	if now-w.resumeTime > monitorInterval {
		// sysmon sleeps once all Ps are idle, and a goroutine that resumes from the network poller
		// does not wake it. Until it runs, nothing preempts this goroutine or polls for the others.
		_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0)
		w.resumeTime = now
	}
	if timeout <= 0 {
		return waitEpollRaw(set, events, 0)
	}
	if timeout <= maxRawTimeout && now-w.resumeTime < parkInterval {
		return waitEpollRaw(set, events, timeout)
	}
	return w.parkGoroutine(set, events, addTimeout(now, timeout))
}

func (w *waiter) parkGoroutine(set int, events []unix.EpollEvent, deadline time.Duration) int {
	w.events, w.deadline, w.hasParked = events, deadline, false
	if err := errors.Join(w.enableInnerSet(set), w.outerConn.Read(w.onPoll)); err != nil {
		panic(fmt.Sprintf("wait for epoll set %d: %v", set, err))
	}
	return w.eventCount
}

func (w *waiter) enableInnerSet(set int) (err error) {
	if set == w.innerSet {
		return nil
	}
	if w.innerSet >= 0 {
		err = controlEpoll(w.outerSet, unix.EPOLL_CTL_MOD, w.innerSet, 0)
	}
	w.innerSet = set
	return errors.Join(err, controlEpoll(w.outerSet, unix.EPOLL_CTL_MOD, set, unix.EPOLLIN))
}

// pollInnerSet is called before parking and after each resumption.
func (w *waiter) pollInnerSet(uintptr) (isDone bool) {
	w.eventCount = waitEpollRaw(w.innerSet, w.events, 0)
	now := readClock()
	if w.hasParked {
		w.resumeTime = now
	}
	if w.eventCount > 0 || now >= w.deadline {
		return true
	}
	// A timer that is armed too early stays: one spurious wake-up costs less than rearming each time.
	if w.timerDeadline <= now || w.timerDeadline > w.deadline {
		w.timerDeadline = min(w.deadline, now+time.Hour)
		setTimerRaw(w.timer, w.timerDeadline-now)
	}
	w.hasParked = true
	return false
}

func (w *waiter) close() {
	_ = w.outerFile.Close() // nothing is buffered
	closeDescriptors(w.timer)
}
