package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
)

// nodeEnvironment has the default runtime settings of a node. The supervisor's environment
// overrides them. The runtime sizes its threads before main runs, so a node cannot set them as well itself.
var nodeEnvironment = []string{"GOMAXPROCS=2"}

// nodeTimerSlack is the time by which the kernel may delay a timer of a node. Whenever an idle process makes a system call, the
// monitor thread of its runtime sleeps 50 times for 20 us. Only the parent can set the slack of that thread. The event loops
// restore their own. See journal/purchase-cost.md.
const nodeTimerSlack = 500 * time.Microsecond

// child is a process that this supervisor started.
type child struct {
	pid int
	// exited is closed once the process is reaped. state is valid from then on.
	exited chan struct{}
	state  *os.ProcessState
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

// hasMoved reports whether the process has exited because its replica is on another host.
func (c *child) hasMoved() bool { return c.hasExited() && c.state.ExitCode() == node.MovedExitCode }

// The extensions of an instance's files in RunDirectoryName.
const (
	pidExtension = ".pid"
	// addressesExtension is that of the addresses that the last process bound. The cluster file may have changed since.
	addressesExtension = ".addresses"
)

func (s *Supervisor) getRunPath(name string) string {
	return filepath.Join(s.config.GetDirectory(), RunDirectoryName, name)
}

func (s *Supervisor) getPIDPath(node wire.Address) string {
	return s.getRunPath(s.config.Nodes[node].GetName() + pidExtension)
}

// GetLogPath returns the file that receives the output of node.
func (s *Supervisor) GetLogPath(node wire.Address) string {
	return getLogPath(s.config, &s.config.Nodes[node])
}

// ListLogPaths returns the log file of each instance that has run.
func (s *Supervisor) ListLogPaths() []string {
	paths, _ := filepath.Glob(filepath.Join(s.config.GetDirectory(), "logs", "*.log")) // A bad pattern matches nothing.
	return paths
}

func getLogPath(config *clusterfile.Config, instance *clusterfile.Node) string {
	return filepath.Join(config.GetDirectory(), "logs", instance.GetName()+".log")
}

func openLogFile(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), DirectoryMode); err != nil {
		return nil, fmt.Errorf("create log directory: %w", err)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open log file: %w", err)
	}
	return file, nil
}

func (s *Supervisor) startProcess(node wire.Address) error {
	process, err := s.options.startProcess(s.config, &s.config.Nodes[node], nil)
	if process != nil {
		s.replaceChild(node, process)
	}
	return err
}

// startProcess also returns a process that it has killed after an error.
func (o *Options) startProcess(config *clusterfile.Config, instance *clusterfile.Node, flags []string) (*child, error) {
	pidPath := getInstancePath(config.GetDirectory(), instance.GetName(), pidExtension)
	if err := os.MkdirAll(filepath.Dir(pidPath), DirectoryMode); err != nil {
		return nil, err
	}
	pidFile, err := lockPIDFile(pidPath)
	if err != nil {
		return nil, err
	}
	defer pidFile.Close()
	if err := os.WriteFile(getInstancePath(config.GetDirectory(), instance.GetName(), addressesExtension), []byte(instance.HTTPListenAddress+"\n"+instance.BinaryListenAddress+"\n"), 0o600); err != nil {
		return nil, fmt.Errorf("record listen addresses: %w", err)
	}
	logFile, err := openLogFile(getLogPath(config, instance))
	if err != nil {
		return nil, err
	}
	defer logFile.Close()

	command := exec.Command(o.Executable, "node", "--cluster", config.Path, "--id", instance.Address.String(), "--host", instance.Host,
		"--log-file", logFile.Name())
	command.Args = slices.Concat(command.Args, flags, o.listTestFlags())
	command.Env = append(append([]string(nil), nodeEnvironment...), os.Environ()...)
	command.Env = append(command.Env, pidFileVariable+"="+pidPath)
	command.Dir = config.GetDirectory()
	command.Stderr, command.ExtraFiles = logFile, []*os.File{pidFile}
	command.SysProcAttr = newProcessAttributes(o.IsDetached)
	process, err := startChild(command, nodeTimerSlack)
	if err != nil {
		return nil, err
	}
	if err := writePID(pidFile, command.Process.Pid); err != nil {
		return process, errors.Join(err, command.Process.Kill())
	}
	return process, nil
}

// listTestFlags returns the flags of a node or an agent for EnableFaultInjection and TestOptions.
func (o *Options) listTestFlags() (flags []string) {
	if o.EnableFaultInjection {
		flags = append(flags, "--enable-fault-injection")
	}
	for name, value := range o.TestOptions {
		flags = append(flags, "--test-option", name+"="+value)
	}
	return flags
}

// startChild starts command, and reaps its process in the background. A timerSlack of 0 is the default.
func startChild(command *exec.Cmd, timerSlack time.Duration) (*child, error) {
	process, started := &child{exited: make(chan struct{})}, make(chan error)
	go func() {
		// Linux sends the parent-death signal when the forking thread ends, so that thread is kept.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		setTimerSlack(timerSlack)
		err := command.Start()
		setTimerSlack(0)
		if started <- err; err == nil {
			_ = command.Wait() // The exit status is in ProcessState.
			process.state = command.ProcessState
			close(process.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start process: %w", err)
	}
	process.pid = command.Process.Pid
	return process, nil
}

func (c *child) getUsage() Usage {
	if c.hasExited() {
		return Usage{CPUTime: c.state.UserTime() + c.state.SystemTime()}
	}
	return ReadProcessUsage(c.pid)
}

func (s *Supervisor) replaceChild(node wire.Address, process *child) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.children[s.config.Nodes[node].GetName()]; previous != nil {
		s.exitedCPUTime += previous.getUsage().CPUTime
	}
	s.children[s.config.Nodes[node].GetName()] = process
}

// computeNiceValue returns the nice value at which nodeCount nodes leave most of a core to a thread of normal
// priority. A higher one makes the kernel leave cores idle while nodes wait, and can stall a leader for an
// election timeout. See journal/overload.md.
func computeNiceValue(nodeCount, coreCount int) int {
	const minNiceValue, maxNiceValue, stepsPerDoubling = 5, 12, 4.5
	return int(min(max(math.Ceil(stepsPerDoubling*math.Log2(float64(nodeCount)/float64(coreCount))), minNiceValue), maxNiceValue))
}

// LowerPriority lets this process run before the running nodes that this supervisor started.
func (s *Supervisor) LowerPriority() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var pids []int
	for _, process := range s.children {
		if !process.hasExited() {
			pids = append(pids, process.pid)
		}
	}
	LowerProcessPriority(len(s.children), pids)
}

// LowerProcessPriority is Supervisor.LowerPriority for the processes with pids, on a machine with nodeCount nodes.
func LowerProcessPriority(nodeCount int, pids []int) {
	for _, pid := range pids {
		// A node leads its process group, which covers all its threads. It may just have exited.
		_ = syscall.Setpriority(syscall.PRIO_PGRP, pid, computeNiceValue(nodeCount, runtime.NumCPU()))
	}
}

func (s *Supervisor) getChild(node wire.Address) *child {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.children[s.config.Nodes[node].GetName()]
}

// DescribeExit returns an error with the exit status and the last output of a node that is not running.
func (s *Supervisor) DescribeExit(node wire.Address) error {
	status := "not running"
	if process := s.getChild(node); process != nil && process.hasExited() {
		status = process.state.String()
	}
	path := s.GetLogPath(node)
	return fmt.Errorf("node %v: %s; %s ends with:\n%s", node, status, path, ReadLogTail(path))
}

// ReadLogTail returns the end of a log file, or the start of its last panic or data race.
func ReadLogTail(path string) []byte {
	const searchBytes, tailBytes = 256 << 10, 2 << 10
	file, err := os.Open(path)
	if err != nil {
		return []byte(err.Error())
	}
	defer file.Close()
	_, _ = file.Seek(-searchBytes, io.SeekEnd) // It fails for a shorter file, which is then read whole.
	content, _ := io.ReadAll(file)             // After an error, the partial content is still useful.
	// The second stack of a data race begins after the first, which can be long.
	if start := bytes.LastIndex(content, []byte("WARNING: DATA RACE")); start >= 0 {
		return bytes.TrimSpace(content[start:])
	}
	start := max(bytes.LastIndex(content, []byte("panic: ")), bytes.LastIndex(content, []byte("fatal error: ")))
	if start < 0 {
		start = max(0, len(content)-tailBytes)
	}
	return bytes.TrimSpace(content[start:min(len(content), start+tailBytes)])
}

// Usage is the resource use of a supervisor's nodes.
type Usage struct {
	// CPUTime is the user and system time of all its processes, including those that have ended.
	CPUTime time.Duration
	// MemoryBytes is the resident memory of the running processes, without shared file pages.
	MemoryBytes uint64
}

// GetUsage measures the processes that this supervisor started. On systems other than Linux it
// counts only those that have ended.
func (s *Supervisor) GetUsage() Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	total := Usage{CPUTime: s.exitedCPUTime}
	for _, process := range s.children {
		usage := process.getUsage()
		total.CPUTime += usage.CPUTime
		total.MemoryBytes += usage.MemoryBytes
	}
	return total
}
