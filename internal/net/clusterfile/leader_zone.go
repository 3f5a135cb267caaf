package clusterfile

import (
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// GetPreferredLeader returns the node that leads shard while it is healthy, which the switch leader_zone can change.
func (c *Config) GetPreferredLeader(shard keyspace.ShardID) wire.Address {
	options := replica.Options{LeaderZone: replica.ZoneSetting(c.Tuning["leader_zone"])}
	return wire.GetNodeAddress(shard, options.GetPreferredLeader(shard))
}
