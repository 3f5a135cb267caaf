package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"syscall"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
)

// pidFileVariable is set in the environment of a process whose first inherited file is its PID file.
const pidFileVariable = "PUCKETT_INHERITED_PID_FILE"

var errAlreadyRunning = errors.New("the node is already running")

// lockPIDFile opens, locks and empties a PID file. The lock lasts until the returned file and all
// inherited copies of it are closed.
func lockPIDFile(path string) (*os.File, error) {
	file, err := fileutil.OpenLocked(path, os.O_RDWR|os.O_CREATE, syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, errAlreadyRunning
	} else if err != nil {
		return nil, fmt.Errorf("open PID file: %w", err)
	}
	if err := file.Truncate(0); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func writePID(file io.WriterAt, pid int) error {
	if _, err := file.WriteAt(fmt.Appendln(nil, pid), 0); err != nil {
		return fmt.Errorf("write PID file: %w", err)
	}
	return nil
}

// inheritedPIDFile is reachable until the process ends, so that no finalizer closes it and releases its lock.
var inheritedPIDFile *os.File

// RecordOwnPID writes the PID file of a node that a supervisor has started. The supervisor writes the
// same content, but it can be killed first, and no command could then stop the node.
func RecordOwnPID() error {
	path := os.Getenv(pidFileVariable)
	if path == "" {
		return nil
	}
	const firstInheritedDescriptor = 3
	inheritedPIDFile = os.NewFile(firstInheritedDescriptor, path)
	return writePID(inheritedPIDFile, os.Getpid())
}

// readLivePID returns the PID in a locked PID file, or 0 if its process has ended.
func readLivePID(path string) (int, error) {
	switch unlock, err := fileutil.LockFile(path, os.O_RDONLY, syscall.LOCK_SH|syscall.LOCK_NB); {
	case err == nil:
		unlock()
		return 0, nil
	case errors.Is(err, fs.ErrNotExist):
		return 0, nil
	case !errors.Is(err, syscall.EWOULDBLOCK):
		return 0, fmt.Errorf("open PID file: %w", err)
	}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, fmt.Errorf("read PID file: %w", err)
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(content)))
	if err != nil || pid <= 1 {
		return 0, fmt.Errorf("%s is locked and contains %q, expected a PID; another command may be starting the node", path, content)
	}
	return pid, nil
}

// findLiveProcess returns the process of a locked PID file, which the caller releases, or nil.
func findLiveProcess(path string) (*os.Process, error) {
	pid, err := readLivePID(path)
	if pid == 0 {
		return nil, err
	}
	process, err := os.FindProcess(pid)
	if err != nil {
		return nil, fmt.Errorf("find process %d: %w", pid, err)
	}
	// On Linux, process is a pidfd. If the file is still locked now, it refers to the node.
	if confirmedPID, err := readLivePID(path); confirmedPID != pid {
		return nil, errors.Join(err, process.Release())
	}
	return process, nil
}

// signalLiveProcess sends signal to the process of a locked PID file, if there is one.
func signalLiveProcess(path string, signal syscall.Signal) error {
	process, err := findLiveProcess(path)
	if process == nil {
		return err
	}
	defer process.Release()
	if err := process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send signal %d to process %d: %w", signal, process.Pid, err)
	}
	return nil
}
