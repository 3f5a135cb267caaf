package nemesis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

const (
	// statusTimeout limits one status request, and controlTimeout a restart or a change of faults.
	statusTimeout  = 2 * time.Second
	controlTimeout = time.Minute
	pollInterval   = 100 * time.Millisecond
)

// nodeController keeps one node in the state that its injections require.
type nodeController struct {
	address wire.Address
	// supervisor reaches the node. processSupervisor, which changes under mutex, has its current instance, or is nil for that of supervisor.
	supervisor, processSupervisor *cluster.Supervisor
	// hasAgent is true if an agent controls the process. isStopped then lasts from the destruction of its host until a successor answers.
	hasAgent bool

	// mutex is held during a whole transition. isStopped and isPaused change only under it.
	mutex               sync.Mutex
	isStopped, isPaused atomic.Bool
	// isAbsent implies isStopped. It is true while the shard has no group. The injections then only wait for a later instance.
	isAbsent atomic.Bool
	// network is the workload's latency, to which the injections add.
	network    transport.Faults
	injections []*injection
	// expectedPID is that of the process at the start of the run or after the last injected kill. If it is 0, any process may run.
	expectedPID int
	// stopThrottle is nil unless slow_cpu is acting on the process.
	stopThrottle func()
}

func (c *nodeController) isRunning() bool { return !c.isStopped.Load() && !c.isPaused.Load() }

// getProcesses requires the mutex.
func (c *nodeController) getProcesses() *cluster.Supervisor {
	return cmp.Or(c.processSupervisor, c.supervisor)
}

// getInstance returns the zero value for an absent node.
func (c *nodeController) getInstance() clusterfile.Node {
	if nodes := c.supervisor.GetConfig().Nodes; int(c.address) < len(nodes) && !c.isAbsent.Load() {
		return nodes[c.address]
	}
	return clusterfile.Node{}
}

// getClient returns one whose calls fail for an absent node.
func (c *nodeController) getClient() admin.Client {
	return c.supervisor.GetInstanceClient(c.getInstance().Location)
}

func (c *nodeController) getStatus(ctx context.Context) (admin.Status, error) {
	if !c.isRunning() {
		return admin.Status{}, errors.New("another fault has stopped or paused it")
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return c.supervisor.GetStatus(ctx, c.address)
}

// findUnexpectedExit skips a node in transition. The next call examines it.
func (c *nodeController) findUnexpectedExit() error {
	if !c.mutex.TryLock() {
		return nil
	}
	defer c.mutex.Unlock()
	return c.ignoreIfRemoved(c.checkProcess())
}

func (c *nodeController) checkProcess() error {
	if c.isStopped.Load() || c.hasAgent {
		return nil
	}
	if !c.getProcesses().IsRunning(c.address) {
		return fmt.Errorf("%w: %w", ErrNodeExited, c.getProcesses().DescribeExit(c.address))
	}
	if c.expectedPID == 0 {
		return nil
	}
	if pid := c.getProcesses().GetPID(c.address); pid != c.expectedPID {
		return fmt.Errorf("%w: node %v restarted: its PID is %d, expected %d", ErrNodeExited, c.address, pid, c.expectedPID)
	}
	return nil
}

// ErrNodeExited is wrapped by the error that reports a node process that ended without a fault.
var ErrNodeExited = errors.New("a node exited on its own")

func (c *nodeController) setNetwork(ctx context.Context, network transport.Faults) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	if c.network = network; c.isAbsent.Load() {
		return nil
	}
	return c.sendFaults(ctx)
}

// attachInjection adds an injection and brings the node into the resulting state. It then calls action, if
// that is not nil, before any other injection can change the state.
func (c *nodeController) attachInjection(ctx context.Context, added *injection, action func() error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.injections = append(c.injections, added)
	if err := c.ignoreIfRemoved(c.reconcileState(ctx)); err != nil || action == nil {
		return err
	}
	return action()
}

// detachInjection removes an injection and brings the node into the resulting state.
func (c *nodeController) detachInjection(ctx context.Context, removed *injection) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.injections = slices.DeleteFunc(c.injections, func(other *injection) bool { return other == removed })
	return c.ignoreIfRemoved(c.reconcileState(ctx))
}

func (c *nodeController) hasInjection(matches func(workload.FaultKind) bool) bool {
	return slices.ContainsFunc(c.injections, func(active *injection) bool { return matches(active.Kind) })
}

func (c *nodeController) hasKind(kind workload.FaultKind) bool {
	return c.hasInjection(func(other workload.FaultKind) bool { return other == kind })
}

func (c *nodeController) reconcileState(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	// Its signals would end a pause.
	if c.stopThrottle != nil {
		c.stopThrottle()
		c.stopThrottle = nil
	}
	if err := c.checkProcess(); err != nil {
		return err
	}
	if c.hasAgent && c.isStopped.Load() || c.isAbsent.Load() {
		return nil
	}
	if c.hasInjection(workload.FaultKind.IsKill) {
		return c.stopProcess(ctx)
	}
	if c.isStopped.Load() {
		if err := c.startProcess(ctx); err != nil {
			return err
		}
	}
	if c.hasKind(workload.FaultPause) {
		c.isPaused.Store(true)
		return c.getProcesses().Pause(c.address)
	}
	if c.isPaused.Load() {
		if err := c.getProcesses().Resume(c.address); err != nil {
			return err
		}
		c.isPaused.Store(false)
	}
	return errors.Join(c.sendFaults(ctx), c.startThrottle())
}

// startThrottle applies the lowest cpu_fraction of the injections, if they have one.
func (c *nodeController) startThrottle() (err error) {
	fraction := 1.0
	for _, active := range c.injections {
		if active.Kind == workload.FaultSlowCPU {
			fraction = min(fraction, active.CPUFraction)
		}
	}
	if fraction < 1 {
		c.stopThrottle, err = c.getProcesses().Throttle(c.address, fraction)
	}
	return err
}

// stopProcess kills the node. Only a running node can discard its unsynced writes, so a power loss
// leaves them on a node that is already paused or stopped, and only removes its restart marker.
func (c *nodeController) stopProcess(ctx context.Context) error {
	isPowerLoss := c.hasKind(workload.FaultPowerLoss)
	if isPowerLoss && c.isRunning() {
		if _, err := c.getClient().CutPower(ctx); err != nil {
			return errors.Join(c.checkProcess(), fmt.Errorf("cut power: %w", err))
		}
	}
	c.isStopped.Store(true)
	c.isPaused.Store(false)
	if err := c.getProcesses().Kill(c.address); err != nil || !isPowerLoss {
		return err
	}
	return c.getProcesses().RemoveMarkers(c.address)
}

func (c *nodeController) startProcess(ctx context.Context) error {
	if err := c.getProcesses().Start(c.address); err != nil {
		return err
	}
	err := c.getProcesses().WaitUntilListening(ctx, c.address)
	c.isStopped.Store(false)
	if c.expectedPID != 0 {
		c.expectedPID = c.getProcesses().GetPID(c.address)
	}
	if exitErr := c.checkProcess(); exitErr != nil {
		return exitErr
	}
	return err
}

// sendFaults gives the node the combination of its network, disk and clock faults.
func (c *nodeController) sendFaults(ctx context.Context) error {
	faults := admin.Faults{Network: c.network}
	faults.Network.Links = slices.Clone(c.network.Links)
	for _, active := range c.injections {
		active.addFaults(c.address, &faults)
	}
	return c.getClient().SetFaults(ctx, faults)
}
