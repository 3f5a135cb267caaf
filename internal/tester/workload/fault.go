package workload

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// FaultKind selects the effect of a fault.
type FaultKind string

// The fault kinds.
const (
	FaultKill             FaultKind = "kill"
	FaultPause            FaultKind = "pause"
	FaultPowerLoss        FaultKind = "power_loss"
	FaultWipeDisk         FaultKind = "wipe_disk"
	FaultRestoreOldDisk   FaultKind = "restore_old_disk"
	FaultCorruptDisk      FaultKind = "corrupt_disk"
	FaultDestroyHost      FaultKind = "destroy_host"
	FaultSlowDisk         FaultKind = "slow_disk"
	FaultSlowCPU          FaultKind = "slow_cpu"
	FaultFullDisk         FaultKind = "full_disk"
	FaultPartition        FaultKind = "partition"
	FaultDelay            FaultKind = "delay"
	FaultPacketLoss       FaultKind = "packet_loss"
	FaultBandwidth        FaultKind = "bandwidth"
	FaultResetConnections FaultKind = "reset_connections"
	FaultClockSkew        FaultKind = "clock_skew"
	// FaultReshard and FaultMigrate are the commands of an operator. They excuse no failure.
	FaultReshard FaultKind = "reshard"
	FaultMigrate FaultKind = "migrate"
)

// IsDataLoss reports whether the fault destroys synced data. The fault model allows that on one
// replica of a shard at a time.
func (k FaultKind) IsDataLoss() bool {
	return k == FaultWipeDisk || k == FaultRestoreOldDisk || k == FaultCorruptDisk || k == FaultDestroyHost
}

// IsKill reports whether the fault ends the target's process.
func (k FaultKind) IsKill() bool { return k == FaultKill || k == FaultPowerLoss || k.IsDataLoss() }

// Direction selects the traffic that a partition drops, as seen from the target. The empty value
// means DirectionBoth.
type Direction string

// The directions.
const (
	DirectionBoth     Direction = "both"
	DirectionInbound  Direction = "inbound"
	DirectionOutbound Direction = "outbound"
)

// Scope selects the nodes that a partition separates from the target. The empty value means ScopeAll.
type Scope string

// The scopes.
const (
	ScopeAll         Scope = "all"
	ScopeOwnShard    Scope = "own_shard"
	ScopeOtherShards Scope = "other_shards"
)

// Fault is one entry of the fault schedule. It begins at Start and is undone after Duration.
type Fault struct {
	Start    time.Duration `yaml:"start"`
	Duration time.Duration `yaml:"duration"`
	// Every repeats the fault at this interval until the streams end, if it is positive.
	Every  time.Duration `yaml:"every"`
	Kind   FaultKind     `yaml:"kind"`
	Target Target        `yaml:"target"`

	// Age is how much older than the fault the copy of a restore_old_disk is.
	Age time.Duration `yaml:"age"`
	// Delay is added to each sync by slow_disk, and to each message by delay.
	Delay  time.Duration `yaml:"delay"`
	Jitter time.Duration `yaml:"jitter"`
	// CPUFraction is the share of each 10 ms for which slow_cpu lets the target run.
	CPUFraction float64 `yaml:"cpu_fraction"`
	// LossFraction is the share of the packets that packet_loss drops, in each direction.
	LossFraction float64 `yaml:"fraction"`
	// BytesPerSecond is what bandwidth lets the whole target send, and what it lets it receive.
	BytesPerSecond int64 `yaml:"bytes_per_second"`
	// Offset is the shift of a clock_skew. It may be negative.
	Offset    time.Duration `yaml:"offset"`
	Direction Direction     `yaml:"direction"`
	Scope     Scope         `yaml:"scope"`
	// IncludesClients makes a partition drop client traffic too.
	IncludesClients bool `yaml:"clients"`
	// ShardCount is the result of a reshard.
	ShardCount int `yaml:"shards"`
	// A migrate takes the SlotCount busiest slots. It gives them to the shard of Target or, without one, each to another shard.
	SlotCount int `yaml:"slots"`
}

// TargetKind is the prefix of a target, before the colon.
type TargetKind string

// The target kinds.
const (
	TargetNode          TargetKind = "node"
	TargetLeader        TargetKind = "leader"
	TargetFollower      TargetKind = "follower"
	TargetShard         TargetKind = "shard"
	TargetZone          TargetKind = "zone"
	TargetHost          TargetKind = "host"
	TargetRandomNodes   TargetKind = "random_nodes"
	TargetRandomLeaders TargetKind = "random_leaders"
	TargetRandomShards  TargetKind = "random_shards"
	TargetAllLeaders    TargetKind = "all_leaders"
	TargetAll           TargetKind = "all"
)

const hottestShardName = "hottest"

// Target selects the nodes of a fault.
type Target struct {
	Kind TargetKind
	// IsHottest replaces Shard with the owner of the hottest stock row.
	IsHottest bool
	// Shard is set for node, leader, follower and shard.
	Shard keyspace.ShardID
	// Replica is set for node and zone.
	Replica int
	// Host is the index of a host in the cluster file.
	Host int
	// Count is set for the random kinds.
	Count int

	text string
}

// String returns the target as written in the file.
func (t Target) String() string { return t.text }

// UnmarshalText parses KIND or KIND:ARGUMENT.
func (t *Target) UnmarshalText(text []byte) error {
	kind, argument, hasArgument := strings.Cut(string(text), ":")
	*t = Target{Kind: TargetKind(kind), text: string(text)}
	var err error
	switch t.Kind {
	case TargetNode:
		shard, replica, _ := strings.Cut(argument, ".")
		if err = t.parseShard(shard); err == nil {
			t.Replica, err = parseInteger("replica", replica, 0, keyspace.ReplicaCount-1)
		}
	case TargetLeader, TargetFollower, TargetShard:
		err = t.parseShard(argument)
	case TargetZone:
		t.Replica, err = parseInteger("zone", argument, 0, keyspace.ReplicaCount-1)
	case TargetHost:
		t.Host, err = parseInteger("host", argument, 0, keyspace.SlotCount*keyspace.ReplicaCount-1)
	case TargetRandomNodes, TargetRandomLeaders, TargetRandomShards:
		t.Count, err = parseInteger("count", argument, 1, maxCount)
	case TargetAllLeaders, TargetAll:
		if hasArgument {
			err = fmt.Errorf("%s takes no argument", kind)
		}
	default:
		err = fmt.Errorf("unknown kind %q, expected node, leader, follower, shard, zone, host, random_nodes, "+
			"random_leaders, random_shards, all_leaders or all", kind)
	}
	if err != nil {
		return fmt.Errorf("target %q: %w", text, err)
	}
	return nil
}

func (t *Target) parseShard(text string) error {
	if t.IsHottest = text == hottestShardName; t.IsHottest {
		return nil
	}
	shard, err := parseInteger("shard", text, 0, keyspace.SlotCount-1)
	t.Shard = keyspace.ShardID(shard)
	return err
}

func parseInteger(name, text string, minimum, maximum int) (int, error) {
	value, err := strconv.Atoi(text)
	if err != nil || value < minimum || value > maximum {
		return 0, fmt.Errorf("%s is %q, expected an integer from %d to %d", name, text, minimum, maximum)
	}
	return value, nil
}
