package node

import (
	"context"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

const (
	// epochCheckInterval is the period of completeEpochsPeriodically, which leaves a new epoch to a running command for epochCompletionDelay.
	epochCheckInterval, epochCompletionDelay = 2 * time.Second, 4 * time.Second
	// epochPollConcurrency limits the connections of a poll, because a node has few spare descriptors.
	epochPollConcurrency = 4
)

// completeEpochsPeriodically finishes the change of the shard count that a killed 'cluster reshard' has begun, until ctx ends.
// Each leader checks only the next member, in a ring: while any member lacks an epoch, some leader with it precedes one without it.
func (n *node) completeEpochsPeriodically(ctx context.Context) {
	var observedEpoch, confirmedEpoch keyspace.MembershipEpoch
	var observationTime time.Time
	for retry.Sleep(ctx, epochCheckInterval) == nil {
		members, err := callOnLoop(ctx, n, func(loop *eventLoop) (members keyspace.Map) {
			if applied := loop.Engine.GetMigrationState().Ownership.Map; applied.GetEpoch() > 0 && loop.Engine.GetShardReport() != nil {
				members = applied
			}
			return members
		})
		switch epoch := members.GetEpoch(); {
		case err != nil || epoch <= confirmedEpoch || !members.HasShard(n.Self.GetShard()) || n.Cluster.HasCatalogFile():
		case epoch != observedEpoch:
			observedEpoch, observationTime = epoch, time.Now()
		case time.Since(observationTime) >= epochCompletionDelay && n.completeEpoch(ctx, members):
			confirmedEpoch = epoch
		}
	}
}

// completeEpoch reports whether the next member has the epoch of members.
func (n *node) completeEpoch(ctx context.Context, members keyspace.Map) bool {
	observer := n.NewMonitor()
	defer observer.CloseConnections()
	// Only the hosts of the added nodes need the file of a growth.
	observer.FollowsGroups, observer.MaxConnectionCount = true, epochPollConcurrency
	observer.RefreshPlacement(ctx)
	nextShard := keyspace.ShardID((int(n.Self.GetShard()) + 1) % members.GetShardCount())
	isApplied, err := observer.CompleteEpoch(ctx, nextShard, members.GetEpoch())
	if err != nil && ctx.Err() == nil {
		n.Logger.Warn("cannot complete the change of the shard count", "shard_count", members.GetShardCount(), "error", err)
	}
	return isApplied
}
