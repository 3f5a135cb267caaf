package cluster

import (
	"context"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// leaderReturnTimeout exceeds the time in which leadership returns after a shortage of CPU time or a first backoff.
const leaderReturnTimeout = 30 * time.Second

// WaitForPreferredLeaders returns once the preferred leader of each shard serves, and fails after leaderReturnTimeout. After a
// slow start another replica leads for a few seconds, and the transfer then invalidates fetch tokens and advisory locks.
func (s *Supervisor) WaitForPreferredLeaders(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, leaderReturnTimeout)
	defer cancel()
	config := s.GetConfig()
	var leaders []wire.Address
	for shard := range keyspace.ShardID(len(config.Nodes) / keyspace.ReplicaCount) {
		leaders = append(leaders, config.GetPreferredLeader(shard))
	}
	return s.waitForNodes(ctx, leaders, func(ctx context.Context, node wire.Address) error {
		status, err := s.GetStatus(ctx, node)
		if err == nil && !status.IsServing {
			return fmt.Errorf("it is the preferred leader, and its role is %s", status.Role)
		}
		return err
	})
}
