package node

import (
	"context"
	"time"

	"github.com/puckett-rail/puckett/internal/clusterfile"
	"github.com/puckett-rail/puckett/internal/keyspace"
	"github.com/puckett-rail/puckett/internal/wire"
)

// preconnectInterval spaces the dials, so that their TLS handshakes do not delay the event loop.
const preconnectInterval = 20 * time.Millisecond

// preconnectToLeaders dials each address of getRemoteLeaders once. Otherwise the first requests start
// all handshakes of the leader mesh together, which delays answers enough to trigger probes of the
// followers, and thus more handshakes. A leader that is not listening yet dials this node when it
// starts. See journal/scale-out.md.
func (n *node) preconnectToLeaders(ctx context.Context) {
	ticker := time.NewTicker(preconnectInterval)
	defer ticker.Stop()
	for remaining := getRemoteLeaders(n.Cluster, n.Self); len(remaining) > 0; {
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

// getRemoteLeaders returns the preferred leaders on other hosts, if self is a preferred leader. They
// start after the shard of self, so that concurrent dials have different destinations.
func getRemoteLeaders(cluster *clusterfile.Config, self wire.Address) (leaders []wire.Address) {
	if self.GetReplica() != keyspace.GetPreferredLeader(self.GetShard()) {
		return nil
	}
	for offset := 1; offset < cluster.ShardCount; offset++ {
		shard := keyspace.ShardID((int(self.GetShard()) + offset) % cluster.ShardCount)
		leader := wire.GetNodeAddress(shard, keyspace.GetPreferredLeader(shard))
		if cluster.Nodes[leader].Host != cluster.Nodes[self].Host {
			leaders = append(leaders, leader)
		}
	}
	return leaders
}
