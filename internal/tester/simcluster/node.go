package simcluster

import (
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/eventloop"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/storage"
)

// WallClockOrigin is the true time since the Unix epoch at which a simulation starts.
const WallClockOrigin = 24 * time.Hour

// Node is a machine with a disk and a replica process.
type Node struct {
	process
	// Replica and Engine are nil while the process is stopped.
	Replica *replica.Replica
	Engine  Engine
	Store   *storage.MemoryStore
	// Options and WarmupDuration replace those of Config from the next Start on.
	Options        replica.Options
	WarmupDuration time.Duration

	// DiscardedStoreCount counts the restarts after replica.ErrRowsDiverged.
	DiscardedStoreCount int

	// monitor is that of the node's group.
	monitor *shardMonitor
	// loopHandler is nil while the process is stopped.
	loopHandler   *nodeHandler
	log           simulatedLog
	marker        markerFile
	isInitialized bool
	startCount    int
	// hasLostData is true from a change of disk until the replica has rejoined.
	hasLostData bool
	// hasRejoined is true once any process of this instance has.
	hasRejoined bool
	// isRollbackUndetected is true from RestoreMachine until the replica starts a handshake.
	isRollbackUndetected bool
	// servingTerm is 0 unless the engine is serving.
	servingTerm uint64

	generation replica.Generation
	// former is the previous instance after MoveReplica, and successor is set on that instance.
	former, successor *Node
	isForFormer       Filter
	// hasTakenOver is true once the node has completed a handshake since MoveReplica.
	hasTakenOver bool
	// followsRetirement and peerGenerations are those of replica.Recovered.
	followsRetirement bool
	peerGenerations   replica.GenerationSet
	// retirementStartCount is startCount at the last ReplaceRetiredInstance.
	retirementStartCount int
	// isRetiredByPeers is set on a former instance by ReplaceRetiredInstance.
	isRetiredByPeers bool

	formatState
	record machineRecord
	// discardReason is replica.Recovered.DiscardReason for the next start.
	discardReason error
	// appliedEpoch is the recovery epoch of the last entry that a process has applied.
	appliedEpoch format.RecoveryEpoch

	wallClockOffset        time.Duration
	syncDelay, linkDelay   time.Duration
	narrowLink             *narrowLink
	isDiskStalled          bool
	isDiskFull             bool
	stalledCompletions     []func()
	retransmissionFraction float64
	// stallSeries identifies the call of StartStalls that is in effect.
	stallSeries int
}

type markerFile []byte

func (m *markerFile) Store(data []byte) { *m = append((*m)[:0], data...) }

// Disk is a copy of a data directory.
type Disk struct {
	log           logContent
	store         *storage.MemoryStore
	isInitialized bool
	activeFormat  format.Version
}

func newNode(cluster *Cluster, address wire.Address, monitor *shardMonitor) *Node {
	node := &Node{monitor: monitor, process: process{Address: address, cluster: cluster}, isInitialized: true, Options: cluster.config.Options, WarmupDuration: cluster.config.WarmupDuration}
	node.formatState = newFormatState(&cluster.config)
	node.Store, node.log.node = storage.NewMemoryStore(cluster.config.CheckpointWriteCount), node
	return node
}

// Start starts the process, unless it is running or its group is deleted.
func (n *Node) Start() {
	if n.IsRunning() || n.monitor.isDeleted {
		return
	}
	cluster := n.cluster
	cluster.Logf("%v starts", n.Address)
	if n.activeFormat > n.maxFormat {
		cluster.Fail(fmt.Errorf("node %v cannot start: format %d is active, and its build supports %d", n.Address, n.activeFormat, n.maxFormat))
	}
	n.startCount++
	n.clockOrigin = cluster.now - time.Millisecond
	handler := &nodeHandler{node: n}
	config := eventloop.Config{
		Engine: txn.Config{
			Self: n.Address, Keyspace: cluster.config.SlotMap, Options: cluster.config.Transaction, MaxFormat: n.maxFormat,
			GetWallClock: func() time.Time { return time.Unix(0, 0).Add(WallClockOrigin + cluster.now + n.wallClockOffset) },
		},
		Replica: n.Options, WakeInterval: cluster.config.WakeInterval, ActiveFormat: n.activeFormat,
		Generation: n.generation, MinRecoveryEpoch: n.record.recoveryEpoch, Seed: cluster.random.Uint64(), Recovered: n.log.getRecovered(), Marker: &n.marker,
		Transport: &handler.transport, Log: &n.log, Store: &handler.store, GetTime: n.GetClock, WrapEngine: n.wrapEngine,
		IsDiskFull: func() bool { return n.isDiskFull },
	}
	config.Recovered.IsInitialized, config.Recovered.Marker, config.Recovered.Disk = n.isInitialized, n.marker, n.classifyDisk()
	config.Recovered.FollowsRetirement, config.Recovered.PeerGenerations = n.followsRetirement, n.peerGenerations
	config.Recovered.DiscardReason, n.discardReason = n.discardReason, nil
	if cluster.config.Trace != nil {
		config.Logger = slog.New(slog.NewTextHandler(traceWriter{n}, &slog.HandlerOptions{ReplaceAttr: omitTime}))
	}
	handler.transport.sender, handler.store = &n.process, newSimulatedStore(n)
	handler.transport.relayPacer = flow.NewPacer(cluster.config.WakeInterval, 1)
	var err error
	if handler.loop, err = eventloop.New(config); err != nil {
		cluster.Fail(fmt.Errorf("start node %v: %w", n.Address, err))
		return
	}
	handler.loop.Engine.MergeShardMap(cluster.StoredSlotMap)
	n.Replica, n.loopHandler = handler.loop.Replica, handler
	n.startHandler(handler)
	if n.hasRejoined && !n.hasLostData && n.GetStatus().Data != replica.DataComplete {
		cluster.Fail(fmt.Errorf("node %v counts the data of its intact disk as %v", n.Address, n.GetStatus().Data))
	}
}

// SetWallClockOffset makes the machine's wall clock wrong by offset.
func (n *Node) SetWallClockOffset(offset time.Duration) {
	n.wallClockOffset = offset
}

// HasClockJump reports whether any monotonic clock has jumped.
func (c *Cluster) HasClockJump() bool { return c.hasClockJump }

// wrapEngine adds the monitor to the engine, or to its substitute from Config.NewEngine.
func (n *Node) wrapEngine(engine *txn.Engine) replica.Engine {
	n.Engine, n.cluster.StartedEngines = engine, append(n.cluster.StartedEngines, engine)
	if newEngine := n.cluster.config.NewEngine; newEngine != nil {
		n.Engine = newEngine(n.Address, n.Store, &n.process)
	}
	return &monitoredEngine{Engine: n.Engine, node: n}
}

// Crash kills the process. A random prefix of its unsynced log writes survives, as does its
// restart marker, and its peers see their connections close.
func (n *Node) Crash() {
	if n.IsRunning() {
		n.cluster.Logf("%v crashes", n.Address)
		n.stopProcess(true, n.cluster.random.IntN(len(n.log.unsynced)+1))
	}
}

// LosePower stops the machine without closing its connections. It loses the restart marker and all unsynced writes.
func (n *Node) LosePower() {
	n.cluster.Logf("%v loses power", n.Address)
	n.stopProcess(false, 0)
	n.marker, n.record.lastWrite = nil, n.record.joinWrite
	if !n.cluster.config.KeepsWriteRecords {
		n.record.discardWrites()
	}
}

// LosePowerWhileWriting is LosePower, except that a random prefix of the unsynced writes survives.
func (n *Node) LosePowerWhileWriting() {
	n.log.persistOperations(n.cluster.random.IntN(len(n.log.unsynced) + 1))
	n.LosePower()
}

func (n *Node) stopProcess(isConnectionRefused bool, keptOperationCount int) {
	n.stopHandler(isConnectionRefused)
	n.log.discardUnsynced(keptOperationCount)
	n.Replica, n.Engine, n.Store = nil, nil, n.Store.CloneDurable()
	n.servingTerm, n.loopHandler, n.stalledCompletions = 0, nil, nil
}

// CopyDisk returns a crash-consistent copy of the data directory.
func (n *Node) CopyDisk() Disk {
	return Disk{log: n.log.current.clone(), store: n.Store.CloneDurable(), isInitialized: n.isInitialized, activeFormat: n.activeFormat}
}

// RestoreDisk kills the process and replaces its data directory. The restart marker stays.
func (n *Node) RestoreDisk(disk Disk) {
	n.RestoreStore(disk)
	n.cluster.Logf("%v has its log replaced", n.Address)
	n.log = simulatedLog{node: n, current: disk.log.clone()}
	// The monitor may not have seen the copy's last entries become durable.
	for offset, entry := range disk.log.entries {
		n.monitor.recordSync(n.Address.GetReplica(), disk.log.firstIndex+uint64(offset), entry.data)
	}
	n.log.durable, n.isInitialized, n.activeFormat = disk.log.clone(), disk.isInitialized, max(disk.activeFormat, format.MinPeerVersion)
	if !n.cluster.config.KeepsWriteRecords {
		n.record.discardWrites()
	}
}

// RestoreStore is RestoreDisk for the store alone, which leaves it older than the log.
func (n *Node) RestoreStore(disk Disk) {
	n.Crash()
	n.cluster.Logf("%v has its store replaced", n.Address)
	n.Store, n.hasLostData, n.activeFormat = disk.store.CloneDurable(), true, max(n.activeFormat, disk.activeFormat)
}

// WipeStore kills the process and empties its store, as after a corrupt table. The log stays.
func (n *Node) WipeStore() {
	n.RestoreStore(Disk{store: storage.NewMemoryStore(n.cluster.config.CheckpointWriteCount)})
}

// WipeDisk kills the process and empties its data directory.
func (n *Node) WipeDisk() {
	n.cluster.wipeCount++
	n.RestoreDisk(Disk{log: logContent{frame: rejoin.Frame{LogID: n.cluster.wipeCount}}, store: storage.NewMemoryStore(n.cluster.config.CheckpointWriteCount)})
}

// CanLoseData reports whether the fault model allows a change of this node's disk: both its peers
// have caught up since theirs last changed. The empty disk that follows a retirement is no such change.
func (n *Node) CanLoseData() bool {
	for _, peer := range n.cluster.GetGroup(n.Address.GetShard()) {
		if peer != n && (peer.hasLostData || peer.isFormerInstanceLoss() || peer.isRestartedSuccessor() || peer.mayDiscardDisk()) {
			return false
		}
	}
	return true
}

// GetStatus returns the status of the replica, which is zero while the process is stopped.
func (n *Node) GetStatus() replica.Status {
	if !n.IsRunning() {
		return replica.Status{}
	}
	return n.Replica.GetStatus(n.GetClock())
}

// traceWriter adds the log records of a node to the trace.
type traceWriter struct{ node *Node }

func (w traceWriter) Write(record []byte) (int, error) {
	w.node.cluster.Logf("%v %s", w.node.Address, strings.TrimSpace(string(record)))
	return len(record), nil
}

func omitTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return attribute
}
