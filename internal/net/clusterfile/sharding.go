package clusterfile

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// Sharding is the part of a cluster file that 'cluster reshard' and 'cluster migrate' write. Modify only the result of Clone.
type Sharding struct {
	// GroupCount is the number of Raft groups. It exceeds the shard count of SlotMap while groups join or leave.
	GroupCount int `json:"group_count" yaml:"group_count"`
	// SlotMap is a hint. The log of each shard decides what it owns.
	SlotMap keyspace.Map `json:"slot_map" yaml:"slot_map"`
	// Goal is nil unless a command is unfinished.
	Goal *ShardingGoal `json:"goal,omitempty" yaml:"goal,omitempty"`
	// WasCancelled is true if the last finished goal was a cancellation.
	WasCancelled bool `json:"was_cancelled,omitempty" yaml:"was_cancelled,omitempty"`
	// NewGroups is nil once each node of the added groups has joined its peers.
	NewGroups *NewGroups `json:"new_groups,omitempty" yaml:"new_groups,omitempty"`
	// RemovedNodes have processes and directories that await deletion.
	RemovedNodes []RemovedNode `json:"removed_nodes,omitempty" yaml:"removed_nodes,omitempty"`
	// NextGeneration is above that of every node of a deleted group. So a later group with the same shard ID supersedes it.
	NextGeneration replica.Generation `json:"next_generation" yaml:"next_generation"`
}

// ShardingGoal has either a ShardCount, or Slots for the shard Target. It is immutable.
type ShardingGoal struct {
	ShardCount  int               `json:"shard_count,omitempty"  yaml:"shard_count,omitempty"`
	Slots       *keyspace.SlotSet `json:"slots,omitempty"        yaml:"slots,omitempty"`
	Target      keyspace.ShardID  `json:"target,omitempty"       yaml:"target,omitempty"`
	IsCancelled bool              `json:"is_cancelled,omitempty" yaml:"is_cancelled,omitempty"`
	// MaxMigrationCount, unless it is 0, replaces the default limit of concurrent migrations.
	MaxMigrationCount int `json:"max_migration_count,omitempty" yaml:"max_migration_count,omitempty"`
}

// String returns the subcommand and the flags that pursue the goal.
func (g *ShardingGoal) String() string {
	switch {
	case g.IsCancelled:
		return "reshard --cancel"
	case g.Slots != nil:
		return fmt.Sprintf("migrate --slots %v --to %d", g.Slots, g.Target)
	}
	return fmt.Sprintf("reshard --shards %d", g.ShardCount)
}

// NewGroups describes the groups from FirstShard on. Each of their nodes with Generation creates its own data directory. It is immutable.
type NewGroups struct {
	FirstShard keyspace.ShardID   `json:"first_shard" yaml:"first_shard"`
	Generation replica.Generation `json:"generation"  yaml:"generation"`
	// Term and Metadata are those of the first checkpoint.
	Term     uint64     `json:"term"     yaml:"term"`
	Metadata BinaryText `json:"metadata" yaml:"metadata"`
}

// BinaryText holds any bytes, which a file has in base64.
type BinaryText string

// MarshalText implements encoding.TextMarshaler.
func (b BinaryText) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode(nil, []byte(b)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *BinaryText) UnmarshalText(text []byte) error {
	decoded, err := base64.RawURLEncoding.AppendDecode(nil, text)
	*b = BinaryText(decoded)
	return err
}

// RemovedNode is an instance of a replica of a deleted group.
type RemovedNode struct {
	Address    wire.Address       `json:"address"    yaml:"address"`
	Generation replica.Generation `json:"generation" yaml:"generation"`
	Host       string             `json:"host"       yaml:"host"`
	// DataPath is that of Node.
	DataPath string `json:"data_directory" yaml:"data_directory"`
}

// GetName is Node.GetName.
func (n *RemovedNode) GetName() string { return FormatInstanceName(n.Address, n.Generation) }

// Clone returns a copy that shares no mutable memory with s, which may be nil.
func (s *Sharding) Clone() *Sharding {
	if s == nil {
		return nil
	}
	clone := *s
	clone.RemovedNodes = slices.Clone(s.RemovedNodes)
	return &clone
}

// GetGoal returns nil if s is nil.
func (s *Sharding) GetGoal() *ShardingGoal {
	if s == nil {
		return nil
	}
	return s.Goal
}

// GetRemovedNodes returns nil if s is nil.
func (s *Sharding) GetRemovedNodes() []RemovedNode {
	if s == nil {
		return nil
	}
	return s.RemovedNodes
}

// GetSharding returns nil unless a command has ever set a goal.
func (c *Config) GetSharding() *Sharding { return c.document.Sharding }

// ListHostsWithFiles is GetHosts followed by the hosts that have only removed nodes.
func (c *Config) ListHostsWithFiles() []string {
	hosts := c.GetHosts()
	for _, removed := range c.GetSharding().GetRemovedNodes() {
		if !slices.Contains(hosts, removed.Host) {
			hosts = append(hosts, removed.Host)
		}
	}
	return hosts
}

// FindNewGroups returns nil unless instance may create its data directory.
func (c *Config) FindNewGroups(instance *Node) *NewGroups {
	if s := c.GetSharding(); s != nil && s.NewGroups != nil && instance.Address.GetShard() >= s.NewGroups.FirstShard && instance.Generation == s.NewGroups.Generation {
		return s.NewGroups
	}
	return nil
}

// countGroups returns the number of shards for which the file lists nodes.
func (d *Content) countGroups() int {
	if d.Sharding == nil {
		return d.ShardCount
	}
	return d.Sharding.GroupCount
}

func (d *Content) validateSharding() error {
	s := d.Sharding
	if s == nil {
		return nil
	}
	switch initialCount, shardCount := s.SlotMap.GetInitialMap().GetShardCount(), s.SlotMap.GetShardCount(); {
	case initialCount != d.ShardCount:
		return fmt.Errorf("shard_count is %d, expected %d, with which the cluster was created; 'cluster reshard' does not change it", d.ShardCount, initialCount)
	case s.GroupCount < shardCount || s.GroupCount > keyspace.SlotCount:
		return fmt.Errorf("sharding has group_count %d, expected %d to %d", s.GroupCount, shardCount, keyspace.SlotCount)
	case s.NextGeneration < 1 || s.NextGeneration > replica.MaxGeneration:
		return fmt.Errorf("sharding has next_generation %d, expected 1 to %d", s.NextGeneration, replica.MaxGeneration)
	case slices.ContainsFunc(s.RemovedNodes, func(node RemovedNode) bool { return node.Generation >= s.NextGeneration || node.DataPath == "" }):
		return fmt.Errorf("sharding has a removed node without a data_directory, or whose generation is not below %d", s.NextGeneration)
	case s.Goal != nil:
		return s.Goal.Validate(s.GroupCount)
	}
	return nil
}

// Validate checks the goal for a cluster of groupCount groups.
func (g *ShardingGoal) Validate(groupCount int) error {
	switch {
	case g.IsCancelled:
	case g.MaxMigrationCount < 0:
		return fmt.Errorf("the limit of concurrent migrations is %d, expected at least 0", g.MaxMigrationCount)
	case g.Slots == nil:
		return validateShardCount(g.ShardCount)
	case g.ShardCount != 0:
		return errors.New("the goal has both slots and a shard count")
	case int(g.Target) >= groupCount:
		return fmt.Errorf("the target shard is %d, expected 0 to %d", g.Target, groupCount-1)
	}
	return nil
}
