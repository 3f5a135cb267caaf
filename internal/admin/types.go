// Package admin defines a node's administrative HTTP interface: its JSON types, the handler and a
// client. The handler does no authentication; package server wraps it.
package admin

import (
	"errors"
	"time"

	"github.com/puckett-rail/puckett/internal/diskfault"
	"github.com/puckett-rail/puckett/internal/transport"
	"github.com/puckett-rail/puckett/internal/wal"
	"github.com/puckett-rail/puckett/internal/wire"
)

// ErrFaultInjectionDisabled is the result of a fault call to a node that was started without
// --enable-fault-injection.
var ErrFaultInjectionDisabled = errors.New("fault injection is disabled: the node was started without --enable-fault-injection")

// Role is the Raft role of a replica.
type Role string

// The roles. RoleRecovering covers every state in which the replica takes no part in Raft.
const (
	RoleLeader     Role = "leader"
	RoleFollower   Role = "follower"
	RoleCandidate  Role = "candidate"
	RoleRecovering Role = "recovering"
)

// Status is the state of one node. Counters start at zero with each process, and also when the node
// reopens its files after a disk failure.
type Status struct {
	ClusterID string       `json:"cluster_id"`
	Address   wire.Address `json:"address"`
	Role      Role         `json:"role"`
	Term      uint64       `json:"term"`
	// Leader is the replica number of the shard's leader, or wire.NoLeader.
	Leader       int    `json:"leader"`
	LastIndex    uint64 `json:"last_index"`
	CommitIndex  uint64 `json:"commit_index"`
	AppliedIndex uint64 `json:"applied_index"`
	// IsServing is true on a leader that answers clients.
	IsServing bool `json:"is_serving"`
	// IsReady is true if the replica has rejoined its group, has caught up, and knows a leader.
	// Otherwise NotReadyReason says what it waits for.
	IsReady        bool   `json:"is_ready"`
	NotReadyReason string `json:"not_ready_reason,omitempty"`

	Log       wal.Statistics       `json:"log"`
	Transport transport.Statistics `json:"transport"`
	Process   Process              `json:"process"`

	// Faults is what SetFaults last set. The evidence of network faults is in Transport.
	Faults        Faults        `json:"faults"`
	FaultEvidence FaultEvidence `json:"fault_evidence"`
}

// Process describes the operating system process of a node. Its counters last as long as the process.
type Process struct {
	PID    int           `json:"pid"`
	Uptime time.Duration `json:"uptime"`
	// WallClock is the node's wall clock, Faults.ClockOffset included.
	WallClock       time.Time     `json:"wall_clock"`
	UserTime        time.Duration `json:"user_time"`
	SystemTime      time.Duration `json:"system_time"`
	ContextSwitches uint64        `json:"context_switches"`
	PeakMemoryBytes uint64        `json:"peak_memory_bytes"`
	HeapBytes       uint64        `json:"heap_bytes"`
	GCCycles        uint64        `json:"gc_cycles"`
	// LoopIterations counts the full iterations of the event loop.
	LoopIterations uint64 `json:"loop_iterations"`
	// StartedEmpty is true if the process found no data, and so had to copy it from a peer.
	StartedEmpty bool `json:"started_empty"`
	// Corruptions counts the times that the node set corrupt files aside.
	Corruptions uint64 `json:"corruptions"`
	// DiskFailures counts the times that the node closed its files after a failed write.
	DiskFailures uint64 `json:"disk_failures"`
}

// Faults is the complete set of injected faults of one node. The zero value is none. Faults do not
// survive a restart.
type Faults struct {
	Network transport.Faults `json:"network"`
	Disk    diskfault.Faults `json:"disk"`
	// ClockOffset shifts the node's wall clock.
	ClockOffset time.Duration `json:"clock_offset,omitempty"`
}

// FaultEvidence shows that disk and clock faults took effect in this process.
type FaultEvidence struct {
	Disk diskfault.Evidence `json:"disk"`
	// SkewedClockReads counts the readings of the wall clock that had an offset.
	SkewedClockReads uint64 `json:"skewed_clock_reads"`
}

// Digest summarizes the applied state of a replica. The replicas of a shard have equal digests at
// equal applied indexes.
type Digest struct {
	AppliedIndex uint64 `json:"applied_index"`
	RowCount     uint64 `json:"row_count"`
	Hash         uint64 `json:"hash,string"`
}
