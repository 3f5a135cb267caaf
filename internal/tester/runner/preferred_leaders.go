package runner

import (
	"context"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const (
	// leaderReturnTimeout exceeds the time in which leadership returns after a shortage of CPU time or a first backoff.
	leaderReturnTimeout = 30 * time.Second
	leaderPollInterval  = 100 * time.Millisecond
)

// waitForPreferredLeaders delays the streams on a temporary cluster until the leaders that moved during the
// load have returned, so that the report counts only the changes that the streams cause.
func (r *run) waitForPreferredLeaders(ctx context.Context) {
	if r.ClusterFile != "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, leaderReturnTimeout)
	defer cancel()
	for shard := range keyspace.ShardID(r.plan.Keyspace.GetShardCount()) {
		node := r.supervisor.GetConfig().GetPreferredLeader(shard)
		err := retry.RunUntilSuccess(ctx, leaderPollInterval, func() error {
			status, err := r.supervisor.GetStatus(ctx, node)
			if err == nil && !status.IsServing {
				return fmt.Errorf("its role is %s", status.Role)
			}
			return err
		})
		if err != nil {
			r.addNote(fmt.Sprintf("preferred leader %v does not serve at the start of the streams: %v", node, err))
			return
		}
	}
}
