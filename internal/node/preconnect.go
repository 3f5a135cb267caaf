package node

import (
	"context"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/transport"
)

// preconnectInterval spaces the dials, so that their TLS handshakes do not delay the event loop.
const preconnectInterval = 20 * time.Millisecond

// preconnectToLeaders dials each address of getMeshLeaders once. Otherwise the first requests start
// all handshakes of the leader mesh together, which delays answers enough to trigger probes of the
// followers, and thus more handshakes. A leader that is not listening yet dials this node when it
// starts. See journal/scale-out.md.
func (n *node) preconnectToLeaders(ctx context.Context) {
	ticker := time.NewTicker(preconnectInterval)
	defer ticker.Stop()
	for remaining := getMeshLeaders(n.Cluster, n.Self); len(remaining) > 0; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		leader := remaining[0]
		// The call fails until the node has recovered its files.
		if _, err := callOnLoop(ctx, n, func(loop *eventLoop) bool { return loop.transport.IsConnected(leader) }); err == nil {
			remaining = remaining[1:]
		}
	}
}

// getMeshLeaders returns the preferred leaders to dial, if self is one and the cluster has a mesh. They
// start after the shard of self, so that concurrent dials have different destinations.
func getMeshLeaders(cluster *clusterfile.Config, self wire.Address) (leaders []wire.Address) {
	if self.GetReplica() != keyspace.GetPreferredLeader(self.GetShard()) || cluster.ShardCount > transport.MaxMeshShardCount {
		return nil
	}
	for offset := 1; offset < cluster.ShardCount; offset++ {
		shard := keyspace.ShardID((int(self.GetShard()) + offset) % cluster.ShardCount)
		leaders = append(leaders, wire.GetNodeAddress(shard, keyspace.GetPreferredLeader(shard)))
	}
	return leaders
}
