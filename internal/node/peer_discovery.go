package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

const peerDiscoveryInterval = 3 * time.Second

// discoverPeersPeriodically searches for the peers of a moved replica while one is disconnected, until ctx ends.
// Two replicas that have both moved may have crashed before they saved each other's location. Both then dial a former one.
func (n *node) discoverPeersPeriodically(ctx context.Context) {
	for n.getInstance().Generation > 0 && retry.Sleep(ctx, peerDiscoveryInterval) == nil {
		lacksPeer, err := callOnLoop(ctx, n, func(loop *eventLoop) bool {
			return slices.ContainsFunc(n.Self.ListPeers(), func(peer wire.Address) bool { return !loop.transport.IsConnected(peer) })
		})
		if err == nil && lacksPeer {
			n.discoverPeers(ctx)
		}
	}
}

// discoverPeers asks one node of each host, and the planned destinations of the peers, whose host may not know of their takeover.
func (n *node) discoverPeers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, peerDiscoveryInterval)
	defer cancel()
	observer := n.NewMonitor()
	defer observer.CloseConnections()
	var requests sync.WaitGroup
	for _, peer := range n.Self.ListPeers() {
		if destination := observer.GetConfig().FindIncoming(peer); destination != nil {
			requests.Go(func() {
				if known, err := observer.GetInstanceClient(destination.Location).GetPlacement(ctx); err == nil && known.ClusterID == n.Cluster.ClusterID.String() {
					n.locations.MergeEntries(known.Entries)
				}
			})
		}
	}
	observer.RefreshPlacement(ctx)
	// ctx may have no time left for the check, which would then pass.
	if observer.CheckSupersedesNoMember(context.WithoutCancel(ctx)) == nil {
		n.locations.MergeEntries(observer.GetConfig().NewPlacementTable().GetRevision().GetMovedEntries(nil))
	}
	requests.Wait()
}
