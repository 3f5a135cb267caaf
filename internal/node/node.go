// Package node runs one replica as a process. One goroutine, the event loop, connects the
// deterministic core (package eventloop) to the transport, the log and the store. Other
// goroutines serve the HTTP port, and reach the core only by queueing a task for the loop.
//
// A shortage of disk space or descriptors stalls a node until it ends, and corrupt or unreadable files are
// quarantined and replaced by a copy from a peer, once that is safe. Any other I/O error ends the process.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/base/hostmemory"
	"github.com/puckett-rail/puckett/internal/base/vmclock"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
	"github.com/puckett-rail/puckett/internal/disk/diskfault"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/move"
	"github.com/puckett-rail/puckett/internal/node/server"
)

// vmClockVariable is the environment variable that replaces vmclock.DefaultPath.
const vmClockVariable = "PUCKETT_VMCLOCK_DEVICE"

// Config describes a node.
type Config struct {
	Cluster *clusterfile.Config
	Self    wire.Address
	// Host selects the instance of Self, or the destination of its move. The default is the one on this machine.
	Host string
	// InitializesDirectory makes a new data directory that of a new cluster, instead of one whose data is lost.
	InitializesDirectory bool
	// FollowsRetirement is that of replica.Recovered.
	FollowsRetirement bool
	// EnableFaultInjection lets an administrator inject network, disk and clock faults. It is for
	// test clusters only, because one of those faults discards unsynced writes and stops the node.
	EnableFaultInjection bool
	// TestOptions sets the test options of Tuning, by name.
	TestOptions map[string]string
	// BuildVersion is that of admin.Status.
	BuildVersion string
	// DrainTime is that of server.Server.Drain.
	DrainTime time.Duration
	Logger    *slog.Logger
}

// node has the state that lasts as long as the process. It implements admin.Node.
type node struct {
	// ballast is never touched. It counts as live heap, so that collections, each of which delays
	// the event loop, are rarer. See journal/event-loop.md. It is nil if memory_bytes is set, and
	// ShareMemory replaces it while GetStatus reads its size.
	ballast atomic.Pointer[[]byte]

	Config
	tuning      Tuning
	descriptors descriptorBudget
	processors  *processorScaler
	credentials *pki.ServerCredentials
	// configured is the cluster file at the start. In Cluster, a destination has already replaced its source.
	configured *clusterfile.Config
	// locations is at least as current as configured.
	locations *placement.Table
	startTime time.Time
	vmClock   vmclock.Counter

	// machine and instance describe Cluster and Self.
	machine    *datadir.Machine
	instance   *datadir.Instance
	directory  *datadir.Directory
	formatGate formatGate
	marker     *datadir.Marker
	fs         *datadir.RetryingFS
	// recorder is that of the last loop, or of the destination of a move.
	recorder atomic.Pointer[datadir.Recorder]
	// injector is nil unless EnableFaultInjection is set.
	injector            *diskfault.Injector
	continueSignalCount atomic.Uint64

	*move.Mover
	// discardReason is the error of the last quarantine, until the next loop has opened.
	discardReason error
	// startRate is the catch-up rate of the current start. See acquireStartRate.
	startRate int
	// closedLogFileNames is the result of ListClosedLogFiles.
	closedLogFileNames []string

	// sharingNodeCount is the number of nodes that divide the memory of the host, and storeMemoryBytes is the
	// resulting budget of the store. Both are 0 if memory_bytes is set. memoryMutex serializes their changes.
	sharingNodeCount, storeMemoryBytes atomic.Int64
	memoryMutex                        sync.Mutex

	fileScrub    fileScrubState
	damage       damageRecord
	startedEmpty atomic.Bool
	corruptions  atomic.Uint64
	// lastCorruptionUnixSeconds is 0 until the first corruption.
	lastCorruptionUnixSeconds atomic.Uint64
	// storeAbandonments receives the first storage.ErrManifestFailure, after which the event loop may never return.
	storeAbandonments chan error
	// migrationReason is nil unless the node is migrating its data directory, or waits to.
	migrationReason atomic.Pointer[string]
	// replacementReason is nil unless the node waits for the directory of its log or store to return.
	replacementReason atomic.Pointer[string]

	// mutex guards the fields below. It is never held during I/O.
	mutex sync.Mutex
	// loop is nil while the node opens or closes its files.
	loop   *eventLoop
	faults admin.Faults
}

// Run runs a node until ctx ends, and then hands over leadership and stops. It returns within
// DrainTime plus 13 s even if the disk is stalled, and changes settings of the Go runtime, so it must be all that
// the process does.
func Run(ctx context.Context, config Config) error {
	err := fileutil.ResolveErrorPaths(runNode(ctx, config))
	if errors.Is(err, ErrMoved) || errors.Is(err, errUnknownHost) {
		// The machine may have no other node.
		eraseInBackground(ctx, config.Cluster.Reload(), config.Logger)
	}
	return err
}

func runNode(ctx context.Context, config Config) error {
	configureRuntime()
	releaseHeap := hostmemory.ReserveHugeHeap(hugeHeapBytes)
	n, err := newNode(config)
	releaseHeap()
	if err != nil {
		return err
	}
	if err := n.checkSupersedesNoMember(ctx, config.Cluster); err != nil {
		return errors.Join(err, n.close())
	}
	syncConfiguration(ctx, config.Cluster, config.Logger)
	listener, err := n.openListener("HTTP", n.getInstance().HTTPListenAddress)
	if err != nil {
		return errors.Join(err, n.close())
	}
	httpServer := server.New(server.Config{
		Cluster: config.Cluster, Credentials: n.credentials, Self: config.Self, Node: n, Logger: config.Logger,
		MaxConnectionCount: n.descriptors.httpConnectionCount, ReserveProcessors: n.processors.reserveProcessors,
	})
	loopContext, stopLoop := context.WithCancel(context.WithoutCancel(ctx))
	defer stopLoop()
	serverResult, loopResult := make(chan error, 1), make(chan error, 1)
	go func() { serverResult <- httpServer.Serve(listener) }()
	go func() { loopResult <- errors.Join(n.RunInstance(loopContext), n.close()) }()
	go n.runMaintenance(loopContext)
	go n.syncRecordPeriodically(loopContext)
	go n.eraseDirectoriesPeriodically(loopContext)
	go n.credentials.WatchFiles(loopContext)

	select {
	case err := <-serverResult:
		return fmt.Errorf("serve HTTP: %w", err)
	case err := <-n.storeAbandonments:
		return errors.Join(err, listener.Close())
	case err := <-loopResult:
		if errors.Is(err, ErrMoved) {
			httpServer.Drain(n.DrainTime)
			runShutdownStep(n.Logger, "finish HTTP calls", drainTimeout, httpServer.Shutdown)
			return err
		}
		return errors.Join(err, listener.Close())
	case <-ctx.Done():
		return n.shutDown(httpServer, stopLoop, loopResult)
	}
}

func newNode(config Config) (*node, error) {
	n := &node{Config: config, startTime: time.Now(), configured: config.Cluster, locations: config.Cluster.NewPlacementTable()}
	n.storeAbandonments, n.damage.reports = make(chan error, 1), make(chan struct{}, 1)
	instance, err := selectInstance(config.Cluster, config.Self, config.Host)
	if err != nil {
		return nil, err
	}
	if n.Cluster, err = config.Cluster.MergeEntries([]placement.Entry{instance.GetEntry()}); err != nil {
		return nil, err
	}
	n.machine = newMachine(n.Cluster)
	n.instance = &n.machine.Instances[n.Self]
	if err := n.checkStart(instance.Location != config.Cluster.Nodes[n.Self].Location); err != nil {
		return nil, err
	}
	n.fs = datadir.NewRetryingFS(vfs.Default, config.Logger)
	if config.EnableFaultInjection {
		n.injector = diskfault.NewInjector(vfs.Default)
		n.fs.FS = n.injector
		go n.countContinueSignals()
	}
	if n.tuning, err = ParseTuning(config.Cluster.Tuning, config.TestOptions); err != nil {
		return nil, fmt.Errorf("%s: %w", config.Cluster.Path, err)
	}
	if len(config.TestOptions) > 0 {
		n.Logger.Warn("running with test options", "test_options", config.TestOptions)
	}
	n.processors = newProcessorScaler(CountHostNodes(n.Cluster, n.Self))
	n.applyDefaultCatchUpRate()
	n.applyDefaultBatching()
	if err = n.applyDefaultMemoryBudget(); err != nil {
		return nil, err
	}
	if n.descriptors, err = readDescriptorBudget(len(config.Cluster.Nodes)); err != nil {
		return nil, err
	}
	if n.credentials, err = config.Cluster.LoadNodeCredentials(config.Logger); err != nil {
		return nil, err
	}
	if n.vmClock, err = vmclock.Open(cmp.Or(os.Getenv(vmClockVariable), vmclock.DefaultPath)); err != nil {
		n.Logger.Warn("a restore of this virtual machine with its memory would go unnoticed", "error", err)
	}
	return n, n.lockFiles()
}

// checkStart precedes every change of an existing data directory. isIncoming is true for the destination of a move.
func (n *node) checkStart(isIncoming bool) error {
	if _, err := loadConfiguredFormat(n.Cluster); err != nil {
		return err
	}
	if err := initializeNewGroupDirectory(n.Cluster, n.Self); err != nil {
		return err
	}
	role := n.getRole()
	if isIncoming {
		role = datadir.RoleDestination
	}
	if err := checkDirectory(n.machine, n.instance, role); err != nil || !n.InitializesDirectory {
		return err
	}
	return initializeUnusedDirectory(n.configured, n.Self, n.Logger)
}

// getRole returns the role of an instance that is not, or no longer, the destination of a move.
func (n *node) getRole() datadir.Role {
	if n.FollowsRetirement {
		return datadir.RoleSuccessor
	}
	return datadir.RoleReplica
}

// lockFiles takes the data directory and the marker, and continues any move.
func (n *node) lockFiles() (err error) {
	if n.directory, err = datadir.Lock(n.instance.Directory); err != nil {
		return err
	}
	n.formatGate.directory, n.formatGate.maxVersion = n.directory, format.CurrentVersion
	if !n.directory.IsPinned() {
		n.Logger.Warn("/proc is not mounted; stop the node before a rename of its data directory or a mount over it", "directory", n.instance.Directory)
	}
	if n.marker, err = datadir.OpenMarker(n.machine.LocateMarker(n.instance.Name), n.vmClock.GetGeneration(), n.Logger); err != nil {
		return errors.Join(err, n.directory.Close())
	}
	n.Mover, err = move.New(move.Config{
		Node: n, Self: n.Self, Configured: n.configured, Cluster: n.Cluster, Machine: n.machine, Locations: n.locations,
		Credentials: &n.credentials.Credentials, Directory: n.directory, FS: n.fs, Logger: n.Logger,
	})
	if err != nil {
		return errors.Join(err, n.marker.Close(), n.directory.Close())
	}
	// A sealed source opens no loop, but its destination needs the format of its files.
	n.formatGate.version.Store(uint32(n.machine.FindManifest(n.directory.GetPath()).FormatVersion))
	n.startedEmpty.Store(n.directory.IsEmpty())
	return nil
}

// close releases the locks.
func (n *node) close() error { return errors.Join(n.marker.Close(), n.directory.Unlock()) }

func (n *node) openListener(portName, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("open the %s port of node %v: %w", portName, n.Self, err)
	}
	return listener, nil
}

// publishLoop makes loop, which may be nil, the target of administrative calls, and gives it the
// settings that changed while there was none.
func (n *node) publishLoop(loop *eventLoop) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.loop = loop
	return n.configureTransport()
}

// configureTransport passes the network faults to the transport. The caller holds n.mutex.
func (n *node) configureTransport() error {
	if n.loop == nil || !n.EnableFaultInjection {
		return nil
	}
	return n.loop.transport.SetFaults(n.faults.Network)
}

var errNoLoop = errors.New("the node is opening or closing its files")

func (n *node) getLoop() (*eventLoop, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.loop == nil {
		return nil, errNoLoop
	}
	return n.loop, nil
}

// GetUptime is the monotonic clock of the core.
func (n *node) GetUptime() time.Duration { return time.Since(n.startTime) }
