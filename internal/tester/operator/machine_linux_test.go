package operator

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

const (
	// noZone is the zone of a machine that the cluster has not accepted.
	noZone     = -1
	tokensPath = "credentials/tokens.json"
)

// machine is a host with its own disk.
type machine struct {
	address, diskDirectory string
	zone                   int
	// agent is nil before its first start.
	agent      *process
	invitation string
	// isLost is true once a fault, and not the operator, has destroyed the machine.
	isLost bool

	mutex sync.Mutex
	isOff bool
	// commands has those that have run on the machine since its last start.
	commands []*process
}

func (m *machine) getDirectory() string { return filepath.Join(m.diskDirectory, m.address) }

func (m *machine) getFillerPath() string { return filepath.Join(m.diskDirectory, "filler") }

// getAgentLogPath is on another disk, as a service manager's journal can be.
func (m *machine) getAgentLogPath() string { return m.address + "-agent.log" }

var crashPattern = regexp.MustCompile(`(?m)^(panic|fatal error): (?s:.{0,1000})`)

// checkNoCrash finds the crashes that a restart has hidden.
func (m *machine) checkNoCrash() error {
	paths := []string{m.getAgentLogPath()}
	for _, directory := range agent.ListClusterDirectories(m.getDirectory()) {
		matches, _ := filepath.Glob(filepath.Join(directory, "logs", "*.log")) // A bad pattern matches nothing.
		paths = append(paths, matches...)
	}
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A log can be absent or rotated.
		if crash := crashPattern.Find(content); crash != nil {
			return fmt.Errorf("%s has a crash:\n%s", path, crash)
		}
	}
	return nil
}

// fillDisk shrinks the disk to little more than its content, and allocates the rest.
func (m *machine) fillDisk() error {
	const slackBytes = 32 << 20
	var usage unix.Statfs_t
	if err := unix.Statfs(m.diskDirectory, &usage); err != nil {
		return err
	}
	sizeBytes := int64(usage.Blocks-usage.Bfree)*usage.Bsize + slackBytes
	if err := unix.Mount("", m.diskDirectory, "", unix.MS_REMOUNT, "size="+strconv.FormatInt(sizeBytes, 10)); err != nil {
		return fmt.Errorf("shrink the disk of %s to %d bytes: %w", m.address, sizeBytes, err)
	}
	if err := os.WriteFile(m.getFillerPath(), make([]byte, 2*slackBytes), 0o600); !errors.Is(err, syscall.ENOSPC) {
		return errors.Join(fmt.Errorf("the disk of %s is not full", m.address), err)
	}
	return nil
}

func (m *machine) freeDisk() error {
	return errors.Join(os.Remove(m.getFillerPath()), unix.Mount("", m.diskDirectory, "", unix.MS_REMOUNT, diskOptions))
}

// startCommand calls start unless the machine is off, and ends the resulting process at the next turnOff.
func (m *machine) startCommand(start func() *process) (*process, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isOff {
		return nil, fmt.Errorf("machine %s is off", m.address)
	}
	m.commands = append(m.commands, start())
	return m.commands[len(m.commands)-1], nil
}

// turnOff is a power loss that keeps unsynced writes.
func (m *machine) turnOff() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, command := range m.commands {
		command.stop(syscall.SIGKILL)
	}
	m.isOff, m.commands = true, nil
	return cluster.KillAllInstances(agent.ListClusterDirectories(m.getDirectory())...)
}

func (m *machine) turnOn() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isOff = false
}

// copyFile replaces the file at the relative path atomically, as rsync does. It skips one that the source lacks.
func copyFile(sourceDirectory, destinationDirectory, path string) error {
	content, err := os.ReadFile(filepath.Join(sourceDirectory, path))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	destination := filepath.Join(destinationDirectory, path)
	if err := os.MkdirAll(filepath.Dir(destination), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(destination), ".copy-")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), destination)
}

// copyClusterFile also copies the credentials of a node to a directory that has no cluster file yet.
func copyClusterFile(sourceDirectory, destinationDirectory string) (err error) {
	if _, statErr := os.Stat(filepath.Join(destinationDirectory, clusterfile.FileName)); statErr != nil {
		for _, name := range []string{"ca.pem", "node.pem", "node-key.pem", "read.token", "write.token", "admin.token", "tokens.json"} {
			err = errors.Join(err, copyFile(sourceDirectory, destinationDirectory, filepath.Join("credentials", name)))
		}
	}
	if err != nil {
		return err
	}
	return copyFile(sourceDirectory, destinationDirectory, clusterfile.FileName)
}
