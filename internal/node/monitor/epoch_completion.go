package monitor

import (
	"context"
	"errors"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/reshard"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// CompleteEpoch reports whether a replica of shard has applied epoch. If the leader of shard has not, it polls all nodes, and sends
// the commands of reshard.PlanEpochCompletion.
func (m *Monitor) CompleteEpoch(ctx context.Context, shard keyspace.ShardID, epoch keyspace.MembershipEpoch) (isApplied bool, err error) {
	config := m.GetConfig()
	topology := m.queryNodes(ctx, config, slices.DeleteFunc(slices.Clone(config.Nodes), func(node clusterfile.Node) bool { return node.Address.GetShard() != shard }))
	for index := range keyspace.ReplicaCount {
		if status := topology.getStatus(wire.GetNodeAddress(shard, index)); status != nil && status.MembershipEpoch >= epoch {
			return true, nil
		}
	}
	if !topology.HasLeader(shard) {
		return false, nil
	}
	topology = m.queryNodes(ctx, config, config.Nodes)
	reports := make([]*txn.ShardReport, config.ShardCount)
	for index := range reports {
		reports[index] = topology.findConfirmedReport(keyspace.ShardID(index))
	}
	for _, command := range reshard.PlanEpochCompletion(reports) {
		leader := &config.Nodes[topology.findReporter(reports[command.Shard])]
		err = errors.Join(err, m.sendShardCommand(ctx, leader, &command))
	}
	return false, err
}

// findReporter returns the index of the status that has report.
func (t *Topology) findReporter(report *txn.ShardReport) int {
	return slices.IndexFunc(t.statuses, func(status *admin.Status) bool { return status != nil && status.Shard == report })
}

func (m *Monitor) sendShardCommand(ctx context.Context, leader *clusterfile.Node, command *txn.ShardCommand) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	defer m.CloseConnections()
	return m.newClient(leader.HTTPAddress).ExecuteShardCommand(ctx, admin.ShardCommand{ClusterID: m.GetConfig().ClusterID.String(), Generation: leader.Generation, Command: *command})
}
