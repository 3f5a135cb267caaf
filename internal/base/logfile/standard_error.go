package logfile

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// unblockStandardError makes descriptor 2 non-blocking if it is a pipe or a socket. The Go runtime writes a panic to it
// directly, and would otherwise never exit while the reader is stalled. The result has the same destination, and its writes wait.
func unblockStandardError() *os.File {
	info, err := os.Stderr.Stat()
	if err != nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 {
		return os.Stderr
	}
	// A new open file description leaves the flags of other writers unchanged.
	descriptor, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	// A socket cannot be reopened, nor can another user's pipe. Service managers and container runtimes create those for one service.
	if info.Mode()&os.ModeSocket != 0 || errors.Is(err, unix.EACCES) {
		descriptor, err = unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	}
	if err != nil {
		return os.Stderr
	}
	// NewFile waits in the poller for a descriptor that is non-blocking.
	_ = errors.Join(unix.SetNonblock(descriptor, true), unix.Dup2(descriptor, unix.Stderr)) // After a failure, only a panic can block.
	return os.NewFile(uintptr(descriptor), os.Stderr.Name())
}
