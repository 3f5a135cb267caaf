package cluster

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// newProcessAttributes takes a node out of the terminal's process group, so that Ctrl-C reaches
// only the supervisor. The kernel kills an attached node when the supervisor dies.
func newProcessAttributes(isDetached bool) *syscall.SysProcAttr {
	if isDetached {
		return &syscall.SysProcAttr{Setsid: true}
	}
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// setTimerSlack applies to the calling thread, and to the processes that it starts. 0 restores the thread's default.
func setTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // A failure costs only CPU time.
}

// ReadProcessUsage returns zero for a process that has just ended.
func ReadProcessUsage(pid int) Usage {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}
	}
	var usage Usage
	if stat, err := process.Stat(); err == nil {
		usage.CPUTime = time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if pages, err := process.Statm(); err == nil {
		usage.MemoryBytes = (pages.Resident - pages.Shared) * uint64(os.Getpagesize())
	}
	return usage
}

// hasProcessStopped reports whether a thread of pid has stopped, after which no other one returns to user mode.
// It is true for a process that has ended.
func hasProcessStopped(pid int) bool {
	threads, err := procfs.AllThreads(pid)
	return err != nil || slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && strings.EqualFold(stat.State, "T") // A traced thread has the state t.
	})
}
