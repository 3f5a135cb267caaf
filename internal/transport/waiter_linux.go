package transport

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var experimentMode = os.Getenv("PUCKETT_WAIT")

// waiter blocks on an epoll set.
type waiter struct {
	outerFile     *os.File
	outerConn     syscall.RawConn
	outerSet      int
	innerSet      int
	timer         int
	timerDeadline time.Duration

	events     []unix.EpollEvent
	eventCount int
	deadline   time.Duration
	pollCount  int
	onPoll     func(uintptr) bool
	lastYield  time.Duration
}

func newWaiter() (*waiter, error) {
	outerSet, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(outerSet, true)
	w := &waiter{outerFile: os.NewFile(uintptr(outerSet), "epoll"), outerSet: outerSet, innerSet: -1}
	w.onPoll = w.pollInnerSet
	var connErr, timerErr error
	w.outerConn, connErr = w.outerFile.SyscallConn()
	w.timer, timerErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err = errors.Join(err, connErr, timerErr); err == nil {
		err = controlEpoll(outerSet, unix.EPOLL_CTL_ADD, w.timer, unix.EPOLLIN)
	}
	if err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

func (w *waiter) wait(set int, events []unix.EpollEvent, timeout time.Duration) int {
	if timeout <= 0 {
		return waitEpollRaw(set, events, 0)
	}
	switch experimentMode {
	case "raw":
		return waitEpollRaw(set, events, min(timeout, time.Second))
	case "hybrid":
		if timeout <= 3*time.Millisecond {
			return waitEpollRaw(set, events, timeout)
		}
	case "syscall":
		return waitEpollOrdinary(set, events, min(timeout, time.Second))
	}
	return w.park(set, events, timeout)
}

func (w *waiter) park(set int, events []unix.EpollEvent, timeout time.Duration) int {
	if set != w.innerSet {
		if w.innerSet >= 0 {
			_ = controlEpoll(w.outerSet, unix.EPOLL_CTL_MOD, w.innerSet, 0)
		}
		if controlEpoll(w.outerSet, unix.EPOLL_CTL_MOD, set, unix.EPOLLIN) != nil {
			_ = controlEpoll(w.outerSet, unix.EPOLL_CTL_ADD, set, unix.EPOLLIN)
		}
		w.innerSet = set
	}
	w.events, w.deadline = events, addTimeout(readClock(), timeout)
	if err := w.outerConn.Read(w.onPoll); err != nil {
		panic(err)
	}
	return w.eventCount
}

func (w *waiter) pollInnerSet(uintptr) (isDone bool) {
	w.eventCount = waitEpollRaw(w.innerSet, w.events, 0)
	now := readClock()
	if w.eventCount > 0 || now >= w.deadline {
		return true
	}
	if w.timerDeadline <= now || w.timerDeadline > w.deadline {
		w.timerDeadline = min(w.deadline, now+time.Hour)
		setTimerRaw(w.timer, w.timerDeadline-now)
	}
	return false
}

func (w *waiter) close() {
	_ = w.outerFile.Close()
	closeDescriptors(w.timer)
}
