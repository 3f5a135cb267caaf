package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// maxReportedSlotCount limits admin.Status.SlotLoads.
const maxReportedSlotCount = 10

func (l *eventLoop) describeSharding(now time.Duration, status *admin.Status) {
	applied := l.Engine.GetMigrationState().Ownership.Map
	status.CurrentShardCount, status.MembershipEpoch = applied.GetShardCount(), applied.GetEpoch()
	if l.Engine.GetFormatVersion().Supports(format.FeatureMigrations) {
		loads := l.Engine.ListSlotLoads(now)
		status.Shard, status.SlotLoads = l.Engine.GetShardReport(), loads[:min(len(loads), maxReportedSlotCount)]
	}
}

func (l *eventLoop) isShardRetired() bool {
	return l.Engine.GetMigrationState().Ownership.Role == protocol.RoleRetired
}

// slotMapFeeder gives the engine the slot map of the cluster file. After an accepted loss, no shard may have its epoch.
type slotMapFeeder struct {
	// loop has received the map of cluster.
	loop    *eventLoop
	cluster *clusterfile.Config
}

// passSlotMap does not wait for loop, which may be nil. If its queue is full, the next call tries again.
func (f *slotMapFeeder) passSlotMap(loop *eventLoop, cluster *clusterfile.Config) {
	if loop == nil || cluster.GetSharding() == nil || *f == (slotMapFeeder{loop, cluster}) {
		return
	}
	select {
	case loop.tasks <- func() { loop.Engine.MergeShardMap(cluster.GetKeyspace()) }:
		*f = slotMapFeeder{loop, cluster}
		loop.transport.Wake()
	default:
	}
}

// ExecuteShardCommand implements admin.Node.
func (n *node) ExecuteShardCommand(ctx context.Context, request admin.ShardCommand) error {
	clusterID, generation := n.Cluster.ClusterID.String(), n.getInstance().Generation
	if request.ClusterID != clusterID || request.Command.Shard != n.Self.GetShard() || request.Generation != generation {
		return fmt.Errorf("the request is for generation %d of shard %d in cluster %q, but this is generation %d of node %v in cluster %q",
			request.Generation, request.Command.Shard, request.ClusterID, generation, n.Self, clusterID)
	}
	commandErr, err := callOnLoop(ctx, n, func(loop *eventLoop) error { return loop.Engine.ExecuteShardCommand(loop.getTime(), &request.Command) })
	return errors.Join(err, commandErr)
}
