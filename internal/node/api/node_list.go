package api

import (
	"context"
	"time"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
)

// refreshInterval is the least time between two requests of a gateway for the moves of replicas.
const refreshInterval = time.Second

// listAnnouncedMoves returns the moves that the SDK client has followed. The monitor asks only the hosts that it
// knows, and all of those may have been removed since its last request.
func (s *Service) listAnnouncedMoves() []placement.Entry {
	store, err := s.GetClient()
	if err != nil {
		return nil
	}
	return store.ListMovedNodes()
}

// RefreshConfig follows edits of the cluster file, and moves. A node saves those beside that file.
func (s *Service) RefreshConfig(ctx context.Context) *clusterfile.Config {
	now, last := time.Now().UnixMilli(), s.refreshTime.Load()
	if s.config.IsGateway && max(now-last, last-now) >= refreshInterval.Milliseconds() && s.refreshTime.CompareAndSwap(last, now) {
		s.config.Monitor.RefreshPlacement(ctx)
	} else {
		s.config.Monitor.ReloadConfig()
	}
	return s.config.Monitor.GetConfig()
}

func (s *Service) serveListNodes(ctx context.Context, _ *puckettv1.ListNodesRequest) (*puckettv1.ListNodesResponse, error) {
	cluster := s.RefreshConfig(ctx)
	response := &puckettv1.ListNodesResponse{ClusterId: uint64(cluster.ClusterID), FromGateway: s.config.IsGateway}
	for _, source := range cluster.Sources {
		response.SourceClusterIds = append(response.SourceClusterIds, uint64(source.ClusterID))
	}
	for _, node := range cluster.Nodes {
		shard, replica := node.Address.GetShard(), node.Address.GetReplica()
		response.Nodes = append(response.Nodes, &puckettv1.Node{
			Shard: uint32(shard), Replica: uint32(replica), Address: node.HTTPAddress, PreferredLeader: node.Address == cluster.GetPreferredLeader(shard),
		})
	}
	return response, nil
}
