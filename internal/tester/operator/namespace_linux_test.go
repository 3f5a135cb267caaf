package operator

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

const (
	// rootVariable has the directory of a test binary that runs in its own namespaces.
	rootVariable = "PUCKETT_TEST_NAMESPACE_ROOT"
	// hostAddressFormat is a range for documentation, which exists only in the network namespace.
	hostAddressFormat = "192.0.2.%d"
	diskOptions       = "size=4g,mode=0700"
)

// runInNamespaces repeats t in a new process with its own namespaces, and calls body there. The kernel ends all
// processes and deletes all files of body when that process exits, which it does at the latest with this one.
func runInNamespaces(t *testing.T, body func(rootDirectory string)) {
	if rootDirectory := os.Getenv(rootVariable); rootDirectory != "" {
		requireNoError(t, configureNamespaces(rootDirectory))
		body(rootDirectory)
		return
	}
	t.Parallel()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	flag.Visit(func(option *flag.Flag) {
		if !strings.HasPrefix(option.Name, "test.") {
			command.Args = append(command.Args, fmt.Sprintf("-%s=%v", option.Name, option.Value))
		}
	})
	command.Env = append(os.Environ(), rootVariable+"="+t.TempDir(), "PUCKETT_TEST_EXECUTABLE="+clustertest.GetExecutable(t))
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNET | unix.CLONE_NEWNS | unix.CLONE_NEWPID,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	command.Stderr = command.Stdout
	if err := command.Start(); errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.ENOSPC) {
		t.Skipf("this machine permits no user namespace: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
	hasPassed := false
	for reader := bufio.NewReader(output); err == nil; {
		var line string
		line, err = reader.ReadString('\n')
		hasPassed = hasPassed || strings.Contains(line, "--- PASS: "+t.Name()+" ")
		fmt.Fprint(t.Output(), line)
	}
	if err := command.Wait(); err != nil || !hasPassed {
		t.Fatalf("the process in the namespaces has not passed; its exit error is %v", err)
	}
}

func configureNamespaces(rootDirectory string) error {
	if os.Getpid() != 1 {
		return fmt.Errorf("%s is set, but the PID is %d, expected 1 in a new namespace", rootVariable, os.Getpid())
	}
	// The restart markers of the nodes are in /dev/shm.
	return errors.Join(unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""),
		mountDisk(rootDirectory), mountDisk("/dev/shm"), configureNetwork())
}

func mountDisk(directory string) error {
	if err := errors.Join(os.MkdirAll(directory, 0o700), unix.Mount("tmpfs", directory, "tmpfs", 0, diskOptions)); err != nil {
		return fmt.Errorf("mount a tmpfs at %s: %w", directory, err)
	}
	return nil
}

// configureNetwork starts the loopback interface, and adds the whole range of hostAddressFormat to it.
func configureNetwork() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(socket) }() // It has sent nothing.
	flagRequest, flagErr := unix.NewIfreq("lo")
	addressRequest, addressErr := unix.NewIfreq("lo:hosts")
	if err := errors.Join(flagErr, addressErr); err != nil {
		return err
	}
	flagRequest.SetUint16(unix.IFF_UP)
	return errors.Join(unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, flagRequest),
		addressRequest.SetInet4Addr([]byte{192, 0, 2, 254}), unix.IoctlIfreq(socket, unix.SIOCSIFADDR, addressRequest))
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
