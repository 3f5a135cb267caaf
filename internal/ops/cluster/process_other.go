//go:build !linux

package cluster

import (
	"syscall"
	"time"
)

// newProcessAttributes takes a node out of the terminal's process group, so that Ctrl-C reaches
// only the supervisor.
func newProcessAttributes(isDetached bool) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: isDetached, Setpgid: !isDetached}
}

func setTimerSlack(time.Duration) {}

// ReadProcessUsage needs Linux.
func ReadProcessUsage(int) Usage { return Usage{} }

func hasProcessStopped(int) bool { return true }
