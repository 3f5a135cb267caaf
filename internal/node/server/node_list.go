package server

import (
	"context"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// ListNodes follows edits of the cluster file, such as a replaced host.
func (s *storeService) ListNodes(context.Context, *puckettv1.ListNodesRequest) (*puckettv1.ListNodesResponse, error) {
	cluster := s.cluster.Load().Reload()
	s.cluster.Store(cluster)
	response := &puckettv1.ListNodesResponse{ClusterId: uint64(cluster.ClusterID), FromGateway: s.isGateway}
	for _, node := range cluster.Nodes {
		shard, replica := node.Address.GetShard(), node.Address.GetReplica()
		response.Nodes = append(response.Nodes, &puckettv1.Node{
			Shard: uint32(shard), Replica: uint32(replica), Address: node.HTTPAddress, PreferredLeader: replica == keyspace.GetPreferredLeader(shard),
		})
	}
	return response, nil
}
