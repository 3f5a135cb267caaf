package simcluster

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// GetGroupCount returns the number of groups that exist. During a change of the shard count, not all are members.
func (c *Cluster) GetGroupCount() int { return len(c.nodes) / keyspace.ReplicaCount }

// GetGroup returns the replicas of shard. Those of a shard that does not exist never run.
func (c *Cluster) GetGroup(shard keyspace.ShardID) []*Node {
	if int(shard) < c.GetGroupCount() {
		return c.nodes[wire.GetNodeAddress(shard, 0):][:keyspace.ReplicaCount]
	}
	if c.absentGroups[shard] == nil {
		c.absentGroups[shard] = c.newGroup(shard)
		c.absentGroups[shard][0].monitor.isDeleted = true
	}
	return c.absentGroups[shard]
}

func (c *Cluster) getNode(address wire.Address) *Node {
	return c.GetGroup(address.GetShard())[address.GetReplica()]
}

func (c *Cluster) newGroup(shard keyspace.ShardID) (group []*Node) {
	monitor := newShardMonitor()
	monitor.creationTime = c.now
	for number := range keyspace.ReplicaCount {
		group = append(group, newNode(c, wire.GetNodeAddress(shard, number), monitor))
	}
	return group
}

// AddGroups starts groupCount further groups from the checkpoint of state.
func (c *Cluster) AddGroups(groupCount int, state *txn.InitialState) {
	for range groupCount {
		group := c.newGroup(keyspace.ShardID(c.GetGroupCount()))
		c.Logf("shard %d is created", c.GetGroupCount())
		c.nodes = append(slices.Clip(c.nodes), group...)
		group[0].monitor.recordInitialCheckpoint(state.GetTerm())
		for _, node := range group {
			node.formatState = c.getAddedFormatState(node.Address, state.GetFormatVersion())
			node.Store.BeginCheckpoint(rowstore.Checkpoint{Index: 1, Term: state.GetTerm(), Metadata: state.EncodeMetadata(0)})
			node.Store.CompleteCheckpoint()
			node.Store = node.Store.CloneDurable()
			node.record.recoveryEpoch = node.monitor.recoveryEpoch
			if node.Start(); c.isFinalized {
				node.ActivateFormat(NextFormat) // A real node finds it in the active-format file of its host.
			}
		}
	}
}

// DeleteGroups stops the highest groupCount groups for good. It does nothing while one of them is replacing a replica.
func (c *Cluster) DeleteGroups(groupCount int) {
	remainingCount := len(c.nodes) - groupCount*keyspace.ReplicaCount
	if slices.ContainsFunc(c.nodes[remainingCount:], func(node *Node) bool { return node.monitor.isRetiring }) {
		return
	}
	for _, node := range c.nodes[remainingCount:] {
		c.Logf("%v is deleted", node.Address)
		node.monitor.isDeleted = true
		if node.Crash(); node.former != nil {
			node.former.Crash()
		}
	}
	c.nodes = c.nodes[:remainingCount]
}

// isForDeletedGroup reports whether a message between replicas was sent in an earlier group with their shard ID. Its connection has ended.
func (c *Cluster) isForDeletedGroup(m *Message) bool {
	return !m.From.IsClient() && !m.To.IsClient() && m.From.GetShard() == m.To.GetShard() && m.sendTime < c.getNode(m.To).monitor.creationTime
}
