// Package admin defines a node's administrative HTTP interface: its JSON types, the handler and a
// client. The handler does no authentication; package server wraps it.
package admin

import (
	"errors"
	"time"

	"github.com/puckett-rail/puckett/internal/core/eventloop"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/disk/diskfault"
	"github.com/puckett-rail/puckett/internal/disk/storage"
	"github.com/puckett-rail/puckett/internal/disk/wal"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/net/transport"
)

// ErrFaultInjectionDisabled is the result of a fault call to a node that was started without
// --enable-fault-injection.
var ErrFaultInjectionDisabled = errors.New("fault injection is disabled: the node was started without --enable-fault-injection")

// ErrDenied is the result of a call whose token the node does not accept, or whose role is too low.
var ErrDenied = errors.New("the node denied the call")

// Status is the state of one node. Counters start at zero with each process. Those outside Process
// and FaultEvidence also do when a running node quarantines corrupt files.
type Status struct {
	ClusterID  string             `json:"cluster_id"`
	Address    wire.Address       `json:"address"`
	Generation replica.Generation `json:"generation"`
	Move       Move               `json:"move,omitzero"`
	// Settings are those with which the process started.
	Settings clusterfile.InstanceSettings `json:"settings,omitzero"`
	// ClusterDirectory is the real path of the directory with the node's cluster file. IsManaged is true if that
	// has a copy of the catalog, whoever has started the node.
	ClusterDirectory string `json:"cluster_directory,omitempty"`
	IsManaged        bool   `json:"is_managed,omitempty"`
	// IsMoveStarted is true on a destination that a command has told to copy. IsTakingOver is true from the
	// end of the copy until the replica is first ready, unless that takes unusually long.
	IsMoveStarted bool `json:"is_move_started,omitempty"`
	IsTakingOver  bool `json:"is_taking_over,omitempty"`
	// CopyOptions are those of the last Mover.StartMove, and IsMoveOutOfSpace is true after an attempt of the copy has failed for
	// lack of space. The builds up to d58e5dfc omit both, and keep the rate of a running copy.
	CopyOptions      *CopyOptions `json:"copy_options,omitempty"`
	IsMoveOutOfSpace bool         `json:"is_move_out_of_space,omitempty"`
	// SharingNodeCount is the number of nodes that divide the memory of the host, or 0 if memory_bytes is set.
	SharingNodeCount int `json:"sharing_node_count"`
	// LowersMemoryInPlace is false in the builds up to d58e5dfc, whose Mover.ShareMemory stops the replica.
	LowersMemoryInPlace bool `json:"lowers_memory_in_place"`
	// ShardCount is the initial one in the node's cluster file. If HasOpenedFiles is true, its data directory has the same.
	ShardCount int `json:"shard_count"`
	// ProtocolVersions is zero for the format 1 release.
	ProtocolVersions transport.VersionRange `json:"protocol_versions"`
	// BuildVersion is that of `puckett --version`.
	BuildVersion string `json:"build_version"`
	// ActiveFormat is the highest format that the node may write. SupportedFormat is that of its build.
	ActiveFormat    format.Version `json:"active_format"`
	SupportedFormat format.Version `json:"supported_format"`
	// IsMigrating is true while the node migrates a data directory of format 1, or waits to.
	IsMigrating bool `json:"is_migrating"`
	// HasOpenedFiles is true if the event loop answered. HasData is then false for a directory that
	// is neither initialized nor has received anything from a peer.
	HasOpenedFiles bool `json:"has_opened_files"`
	HasData        bool `json:"has_data"`
	// Status has the role, the indexes and the readiness. While the node opens its files, or its
	// event loop waits for the disk, only Role, Leader and Reason are set.
	replica.Status

	Txn         txn.Status           `json:"txn"`
	Storage     storage.Statistics   `json:"storage"`
	Log         wal.Statistics       `json:"log"`
	Transport   transport.Statistics `json:"transport"`
	Loop        eventloop.Statistics `json:"loop"`
	Process     Process              `json:"process"`
	FileScrub   FileScrub            `json:"file_scrub"`
	Credentials pki.CredentialStatus `json:"credentials,omitzero"`

	// Shard is set by a leader whose shard's format has migrations.
	Shard *txn.ShardReport `json:"shard,omitempty"`
	// CurrentShardCount is that of the replica's applied slot map, or of its cluster file if its files are not open.
	CurrentShardCount int `json:"current_shard_count"`
	// MembershipEpoch is that of the replica's applied slot map. It is 0 if its files are not open, or its release lacks this field.
	MembershipEpoch keyspace.MembershipEpoch `json:"membership_epoch,omitempty"`
	// SlotLoads has the busiest slots of such a leader, highest first.
	SlotLoads []lock.SlotLoad `json:"slot_loads,omitempty"`
	// InDoubtIDs identifies all the attempts that Txn.InDoubtCount counts.
	InDoubtIDs []string `json:"in_doubt_ids"`
	// Calls sums the reports that clients have sent to this node, about transactions of any shard.
	Calls []wire.ShardCalls `json:"calls"`

	// Faults is what SetFaults last set. The evidence of network faults is in Transport.
	Faults        Faults        `json:"faults"`
	FaultEvidence FaultEvidence `json:"fault_evidence"`
}

// GetAcknowledgementAge returns the time since the last acknowledgement of one of s.Txn.Feeds. If none
// is recorded, the result is the uptime.
func (s *Status) GetAcknowledgementAge(feed *txn.FeedStatus) time.Duration {
	switch {
	case !feed.IsStarted:
		return 0
	case feed.AcknowledgeTime == 0:
		return s.Process.Uptime
	}
	return max(s.Process.WallClock.Sub(time.UnixMilli(feed.AcknowledgeTime)), 0)
}

// FileScrub describes the verification of a node's tables and log. Its counters last as long as the process.
type FileScrub struct {
	// PassAge is the time since all files were last found intact, or since the first start.
	PassAge       time.Duration `json:"pass_age"`
	PassCount     uint64        `json:"pass_count"`
	VerifiedBytes uint64        `json:"verified_bytes"`
	// Damage describes a file that awaits its repair, or is empty. IsRepairing is true if the replica may stop for that at any time.
	Damage      string `json:"damage,omitempty"`
	IsRepairing bool   `json:"is_repairing,omitempty"`
}

// Process describes the operating system process of a node. Its counters last as long as the process.
type Process struct {
	PID    int           `json:"pid"`
	Uptime time.Duration `json:"uptime"`
	// ReplicaUptime is the time since the replica last restarted. Unlike Uptime, it continues across a move. It is 0 in earlier releases.
	ReplicaUptime time.Duration `json:"replica_uptime"`
	// WallClock is the node's wall clock, Faults.ClockOffset included.
	WallClock       time.Time     `json:"wall_clock"`
	UserTime        time.Duration `json:"user_time"`
	SystemTime      time.Duration `json:"system_time"`
	ContextSwitches uint64        `json:"context_switches"`
	PeakMemoryBytes uint64        `json:"peak_memory_bytes"`
	HeapBytes       uint64        `json:"heap_bytes"`
	GCCycles        uint64        `json:"gc_cycles"`
	// StartedEmpty is true if the process found no data, and so had to copy it from a peer.
	StartedEmpty bool `json:"started_empty"`
	// Corruptions counts the times that the node quarantined corrupt files.
	Corruptions uint64 `json:"corruptions"`
	// LastCorruptionUnixSeconds is the time of the last of Corruptions, or 0.
	LastCorruptionUnixSeconds uint64 `json:"last_corruption_unix_seconds"`
	// IsDiskFull is true while a write waits for free space.
	IsDiskFull bool `json:"is_disk_full"`
	// DiskFreeBytes and DiskTotalBytes describe the file system of the data directory. Both are 0 if that does not exist.
	DiskFreeBytes  uint64 `json:"disk_free_bytes"`
	DiskTotalBytes uint64 `json:"disk_total_bytes"`
	// ProcessorCount is the current GOMAXPROCS.
	ProcessorCount int     `json:"processor_count"`
	HostCPU        HostCPU `json:"host_cpu,omitzero"`
}

// HostCPU has the totals since boot of the cores that a node may use, over all processes. It is zero except on Linux.
type HostCPU struct {
	CoreCount int           `json:"core_count"`
	BusyTime  time.Duration `json:"busy_time"`
	StealTime time.Duration `json:"steal_time"`
}

// Faults is the complete set of injected faults of one node. The zero value is none. Faults do not
// survive a restart.
type Faults struct {
	Network transport.Faults `json:"network"`
	Disk    diskfault.Faults `json:"disk"`
	// ClockOffset shifts the node's wall clock.
	ClockOffset time.Duration `json:"clock_offset,omitempty"`
}

// FaultEvidence shows that disk, CPU and clock faults took effect in this process.
type FaultEvidence struct {
	Disk diskfault.Evidence `json:"disk"`
	// SkewedClockReads counts the readings of the wall clock that had an offset.
	SkewedClockReads uint64 `json:"skewed_clock_reads"`
	// ContinueSignals counts the SIGCONT signals that the process has handled.
	ContinueSignals uint64 `json:"continue_signals"`
}

// Digest summarizes the applied rows of a replica. The replicas of a shard have equal digests at
// equal applied indexes.
type Digest = rowstore.Digest
