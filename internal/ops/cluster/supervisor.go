package cluster

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

const (
	// stopTimeout is the time from SIGTERM to SIGKILL.
	stopTimeout = 25 * time.Second
	// signalTimeout bounds the wait for a process that is blocked in the kernel after SIGKILL or SIGSTOP.
	signalTimeout     = time.Minute
	exitPollInterval  = 10 * time.Millisecond
	pausePollInterval = time.Millisecond
)

// CredentialsKind selects how a Supervisor authenticates its requests to nodes.
type CredentialsKind int

const (
	// ClientCredentials is a token.
	ClientCredentials CredentialsKind = iota
	// NodeCredentials is the node certificate, which does not depend on the tokens that a node accepts.
	NodeCredentials
	// NoCredentials is for signalling processes, which must be possible while the credentials are invalid.
	NoCredentials
)

func (k CredentialsKind) loadCredentials(config *clusterfile.Config) (*pki.Credentials, error) {
	switch k {
	case NodeCredentials:
		credentials, err := config.LoadNodeCredentials(nil)
		if err != nil {
			return nil, err
		}
		return &credentials.Credentials, nil
	case NoCredentials:
		return &pki.Credentials{}, nil
	default:
		return config.LoadClientCredentials()
	}
}

// Options configure a Supervisor.
type Options struct {
	// Executable is the puckett binary. The default is the running program.
	Executable string
	// EnableFaultInjection starts the nodes with --enable-fault-injection.
	EnableFaultInjection bool
	// TestOptions has the values of the nodes' --test-option flag, by name.
	TestOptions map[string]string
	// IsDetached lets the nodes outlive the supervisor's process.
	IsDetached bool
	// OnLockWait, if set, is called when an operation has to wait for another that holds lockPath.
	OnLockWait  func(lockPath string)
	Credentials CredentialsKind
	// MaxShardCount, if it exceeds that of the layout, reserves the ports to which a temporary cluster can grow.
	MaxShardCount int
}

// Supervisor controls the local node processes of one cluster, including those that another
// supervisor started. It never restarts a node by itself. Its methods are safe for concurrent use
// on different nodes.
type Supervisor struct {
	*monitor.Monitor
	config      *clusterfile.Config
	options     Options
	credentials *pki.Credentials
	// checkStart is node.CheckStart, or node.CheckDestinationStart if the nodes are the destinations of moves.
	checkStart func(*clusterfile.Config, []wire.Address) error

	*childTable
}

// childTable has the processes that a supervisor and the results of its WithConfig have started.
type childTable struct {
	mutex sync.Mutex
	// children has the last process of each instance, by its name.
	children      map[string]*child
	exitedCPUTime time.Duration
}

// WithConfig returns a supervisor of the nodes of config, a later content of the cluster file. It shares the monitor and the processes of s.
func (s *Supervisor) WithConfig(config *clusterfile.Config) *Supervisor {
	next := *s
	next.config = config
	return &next
}

// GetInitialConfig returns the configuration of the processes. Unlike GetConfig, it follows no change of the cluster file.
func (s *Supervisor) GetInitialConfig() *clusterfile.Config { return s.config }

// NewSupervisor returns a supervisor for config. It starts nothing.
func NewSupervisor(config *clusterfile.Config, options Options) (*Supervisor, error) {
	credentials, err := options.Credentials.loadCredentials(config)
	if err != nil {
		return nil, err
	}
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return nil, fmt.Errorf("locate the puckett binary: %w", err)
		}
	}
	return &Supervisor{
		Monitor:     monitor.New(config, credentials),
		config:      config,
		options:     options,
		credentials: credentials,
		checkStart:  node.CheckStart,
		childTable:  &childTable{children: map[string]*child{}},
	}, nil
}

// IsRunning reports whether node has a live process on this machine. A paused node has one.
func (s *Supervisor) IsRunning(node wire.Address) bool {
	if process := s.getChild(node); process != nil && !process.hasExited() {
		return true
	}
	pid, err := readLivePID(s.getPIDPath(node))
	return pid != 0 || err != nil
}

// GetPID returns the ID of the live process of node on this machine, or 0 if it has none or its PID file is unreadable.
func (s *Supervisor) GetPID(node wire.Address) int {
	pid, err := readLivePID(s.getPIDPath(node))
	if err != nil {
		return 0
	}
	return pid
}

// FilterRunning returns those of nodes for which IsRunning equals isRunning.
func (s *Supervisor) FilterRunning(nodes []wire.Address, isRunning bool) []wire.Address {
	return slices.DeleteFunc(slices.Clone(nodes), func(node wire.Address) bool { return s.IsRunning(node) != isRunning })
}

// Start launches those of nodes that are not running, and does not wait for them. If one cannot
// start, it kills the others that it launched.
func (s *Supervisor) Start(nodes ...wire.Address) error {
	nodes = s.FilterRunning(nodes, false)
	if err := forEachNode(nodes, s.checkPorts); err != nil {
		return err
	}
	if err := forEachNode(nodes, s.startProcess); err != nil {
		launched := slices.DeleteFunc(nodes, func(node wire.Address) bool { return s.getChild(node) == nil })
		return errors.Join(err, s.Kill(launched...))
	}
	return nil
}

// Pause sends SIGSTOP to nodes and waits until they have stopped. The kernel gives the signal to one thread,
// and the others keep serving until that one is scheduled or returns from a sync.
func (s *Supervisor) Pause(nodes ...wire.Address) error {
	deadline := time.Now().Add(signalTimeout)
	return forEachNode(nodes, func(node wire.Address) error {
		for ; time.Now().Before(deadline); time.Sleep(pausePollInterval) {
			// A concurrent SIGCONT discards a pending SIGSTOP, so each poll repeats it.
			if err := signalLiveProcess(s.getPIDPath(node), syscall.SIGSTOP); err != nil {
				return err
			}
			if pid, err := readLivePID(s.getPIDPath(node)); pid == 0 || hasProcessStopped(pid) {
				return err
			}
		}
		return fmt.Errorf("the process still runs %v after SIGSTOP", signalTimeout)
	})
}

// Resume sends SIGCONT to nodes.
func (s *Supervisor) Resume(nodes ...wire.Address) error { return s.sendSignal(nodes, syscall.SIGCONT) }

// Kill sends SIGKILL to nodes and waits until they have ended.
func (s *Supervisor) Kill(nodes ...wire.Address) error {
	err := s.sendSignal(nodes, syscall.SIGKILL)
	if running := s.waitForExit(nodes, signalTimeout); len(running) > 0 {
		return errors.Join(err, fmt.Errorf("nodes %v still run %v after SIGKILL", running, signalTimeout))
	}
	return err
}

// Stop sends SIGTERM to nodes, which hand over leadership and exit, and waits until they have
// ended. It kills those that still run after stopTimeout.
func (s *Supervisor) Stop(nodes ...wire.Address) error {
	err := errors.Join(s.sendSignal(nodes, syscall.SIGTERM), s.Resume(nodes...))
	return errors.Join(err, s.Kill(s.waitForExit(nodes, stopTimeout)...))
}

// RemoveMarkers deletes the restart markers of stopped nodes, as a reboot does. Each of them then
// needs both of its peers to start.
func (s *Supervisor) RemoveMarkers(nodes ...wire.Address) error {
	return forEachNode(nodes, func(address wire.Address) error {
		return node.RemoveMarker(s.config, address)
	})
}

func (s *Supervisor) sendSignal(nodes []wire.Address, signal syscall.Signal) error {
	return forEachNode(nodes, func(node wire.Address) error { return signalLiveProcess(s.getPIDPath(node), signal) })
}

// waitForExit returns those of nodes that still run after timeout.
func (s *Supervisor) waitForExit(nodes []wire.Address, timeout time.Duration) []wire.Address {
	deadline := time.Now().Add(timeout)
	for {
		if nodes = s.FilterRunning(nodes, true); len(nodes) == 0 || time.Now().After(deadline) {
			return nodes
		}
		time.Sleep(exitPollInterval)
	}
}
