package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// ErrRemovalUnconfirmed means that the logs do not show, or do not yet show, that the files of a node may be deleted.
var ErrRemovalUnconfirmed = errors.New("no log confirms the removal")

// Topology is the result of one poll of all nodes. The logs of the shards decide which groups are members, and a cluster file
// is only a copy of that.
type Topology struct {
	config *clusterfile.Config
	// statuses is indexed by wire.Address. An element is nil unless a node of the cluster, with any generation, has answered there.
	statuses []*admin.Status
	// slotMap is the map with the highest epoch that a leader has reported. It is the zero value if none has.
	slotMap keyspace.Map
}

func newTopology(config *clusterfile.Config, statuses []*admin.Status) *Topology {
	topology := &Topology{config: config, statuses: statuses}
	for _, status := range statuses {
		if status != nil && status.Shard != nil && status.Shard.Map.GetEpoch() >= topology.slotMap.GetEpoch() {
			topology.slotMap = status.Shard.Map
		}
	}
	return topology
}

// SupportsFeature reports whether a node has activated a format with feature.
func (t *Topology) SupportsFeature(feature format.Feature) bool {
	return slices.ContainsFunc(t.statuses, func(status *admin.Status) bool { return status != nil && status.ActiveFormat.Supports(feature) })
}

// QueryTopology polls the nodes of the current configuration.
func (m *Monitor) QueryTopology(ctx context.Context) *Topology {
	config := m.GetConfig()
	return m.queryNodes(ctx, config, config.Nodes)
}

func (m *Monitor) queryNodes(ctx context.Context, config *clusterfile.Config, nodes []clusterfile.Node) *Topology {
	statuses := make([]*admin.Status, len(config.Nodes))
	var requests errgroup.Group
	requests.SetLimit(cmp.Or(m.MaxConnectionCount, -1))
	for _, node := range nodes {
		requests.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, statusTimeout)
			defer cancel()
			if status, err := m.newClient(node.HTTPAddress).GetStatus(ctx); err == nil && status.ClusterID == config.ClusterID.String() {
				statuses[node.Address] = &status
			}
			if m.MaxConnectionCount > 0 {
				m.CloseConnections()
			}
			return nil
		})
	}
	_ = requests.Wait() // A node that does not answer has no status.
	return newTopology(config, statuses)
}

// CheckTopology is the precondition of every command that changes a cluster without agents. It is CheckDirectoryIsCurrent, and
// also fails with clusterfile.ErrOutdated if the logs have a change of the shard count that the configuration lacks. It passes
// if no node answers, so that a cluster can start and recover. The result is nil only if ctx has ended, or agents run the cluster.
func (m *Monitor) CheckTopology(ctx context.Context) (*Topology, error) {
	topology, err := m.queryUnmanagedTopology(ctx)
	switch {
	case topology == nil:
		return nil, err
	case m.FollowsGroups:
		// Followed groups come without their goal, and with the slot map of any time.
		return topology, topology.checkListsAllShards()
	default:
		if err := cmp.Or(topology.CheckFileIsCurrent(), m.checkSupersedesNoStoppedMember(ctx, topology)); err != nil {
			return topology, err
		}
		return topology, m.checkRemovalIsUnfinished(ctx, topology)
	}
}

// checkRemovalIsUnfinished fails if another copy of the file has reached the goal of a shrink. The hosts with that copy have
// deleted their nodes of the removed groups, so this one would wait for their leaders without limit.
func (m *Monitor) checkRemovalIsUnfinished(ctx context.Context, topology *Topology) error {
	if !topology.listsRemovedGroups() {
		return nil
	}
	m.RefreshPlacement(ctx)
	if reported := m.GetLatestGroups(); topology.IsRemovalFinished(reported) && reported.IsAfter(m.GetConfig().GetGroups()) {
		return clusterfile.NewOutdatedError(topology.GetShardCount())
	}
	return nil
}

// listsRemovedGroups reports whether the configuration has more groups than the logs have members, and not because of its own growth.
func (t *Topology) listsRemovedGroups() bool {
	stored := t.config.GetKeyspace()
	isRemoved := t.GetEpoch() > stored.GetEpoch() || t.GetEpoch() == stored.GetEpoch() && t.config.GetSharding() != nil && t.config.GetSharding().NewGroups == nil
	return isRemoved && t.GetShardCount() > 0 && t.GetShardCount() < t.config.ShardCount
}

// IsRemovalFinished reports whether reported, the latest groups of the nodes or nil, come from a file that has finished the logged
// shrink, and the configuration can do the same. It needs no leader of each member.
func (t *Topology) IsRemovalFinished(reported *clusterfile.Groups) bool {
	return t.listsRemovedGroups() && reported.IsAfter(t.config.GetGroups()) && reported.SlotMap.GetEpoch() == t.GetEpoch() &&
		len(reported.Nodes) == t.GetShardCount()*keyspace.ReplicaCount && t.HasMemberInstances() && !t.IsAnyRemovedGroupNeeded()
}

// CheckFileIsCurrent is CheckSupersedesNoMember and clusterfile.Sharding.CheckFollowsLog for the polled configuration.
func (t *Topology) CheckFileIsCurrent() error {
	return cmp.Or(t.checkSupersedesNoMember(), t.config.GetSharding().CheckFollowsLog(t.slotMap), t.checkListsAllShards())
}

// CheckSupersedesNoMember fails with clusterfile.ErrSupersedesMember if the logs have admitted an earlier group in place of an added
// one of the configuration. It must precede the use of those locations by a node, because the highest generation spreads to all nodes.
func (m *Monitor) CheckSupersedesNoMember(ctx context.Context) error {
	config := m.GetConfig()
	sharding := config.GetSharding()
	// Generation 1 precedes every removal.
	if sharding == nil || sharding.NewGroups == nil || sharding.NewGroups.Generation <= 1 {
		return nil
	}
	pollContext, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	// All growths from one epoch have the same first shard.
	topology := m.queryNodes(pollContext, config, slices.DeleteFunc(slices.Clone(config.Nodes), func(node clusterfile.Node) bool {
		return node.Address.GetShard() != sharding.NewGroups.FirstShard && node.Address.GetShard() != 0
	}))
	return cmp.Or(topology.checkSupersedesNoMember(), m.checkSupersedesNoStoppedMember(ctx, topology))
}

// checkSupersedesNoMember relies on the epochs: a removed or never admitted group has none above that of the file.
func (t *Topology) checkSupersedesNoMember() error {
	sharding := t.config.GetSharding()
	if sharding == nil || sharding.NewGroups == nil {
		return nil
	}
	for _, status := range t.statuses {
		if status == nil || status.Address.GetShard() < sharding.NewGroups.FirstShard || status.Generation >= sharding.NewGroups.Generation {
			continue
		}
		if epoch := sharding.SlotMap.GetEpoch(); status.MembershipEpoch > epoch || status.Shard != nil && status.Shard.Map.GetEpoch() > epoch {
			return clusterfile.ErrSupersedesMember
		}
	}
	return nil
}

// checkListsAllShards also accepts the evidence of a replica that does not lead, because a cluster that needs a recovery has no leader.
func (t *Topology) checkListsAllShards() error {
	epoch, shardCount := t.findLatestMembership()
	return clusterfile.CheckListsAllShards(t.config.GetKeyspace(), t.config.ShardCount, epoch, shardCount)
}

// findLatestMembership returns the highest epoch that any replica has applied, and its shard count.
func (t *Topology) findLatestMembership() (epoch keyspace.MembershipEpoch, shardCount int) {
	epoch, shardCount = t.slotMap.GetEpoch(), t.slotMap.GetShardCount()
	for _, status := range t.statuses {
		if status != nil && status.MembershipEpoch > epoch {
			epoch, shardCount = status.MembershipEpoch, status.CurrentShardCount
		}
	}
	return epoch, shardCount
}

// GetShardCount returns the number of members in the logs, or 0 if no leader has reported it.
func (t *Topology) GetShardCount() int { return t.slotMap.GetShardCount() }

// MergeMemberMaps returns the merged map of all members. It is false unless the configuration has the instance that leads each, and
// all have logged the latest epoch.
func (t *Topology) MergeMemberMaps() (merged keyspace.Map, isComplete bool) {
	merged = t.slotMap
	for shard := range keyspace.ShardID(t.GetShardCount()) {
		report := t.findConfirmedReport(shard)
		if report == nil || report.Map.GetEpoch() != t.slotMap.GetEpoch() {
			return keyspace.Map{}, false
		}
		var err error
		if merged, _, err = merged.MergeWith(report.Map); err != nil {
			return keyspace.Map{}, false
		}
	}
	return merged, t.GetShardCount() > 0
}

// GetSlotMap returns the map with the highest epoch that a leader has reported.
func (t *Topology) GetSlotMap() keyspace.Map { return t.slotMap }

// HasMemberInstances reports whether the configuration has the admitted group of each member, and not one that was removed before
// the shard was added again. It needs no leader: no single epoch both removes and adds a shard, and none removes shard 0.
func (t *Topology) HasMemberInstances() bool {
	isConfirmed := make([]bool, t.GetShardCount())
	for _, node := range t.config.GetAllNodes() {
		shard, status := int(node.GetShard()), t.getStatus(node)
		if shard < len(isConfirmed) && (shard == 0 || status != nil && status.MembershipEpoch+1 >= t.GetEpoch() && shard < status.CurrentShardCount) {
			isConfirmed[shard] = true
		}
	}
	return !slices.Contains(isConfirmed, false)
}

// GetEpoch returns the highest epoch that a leader has reported.
func (t *Topology) GetEpoch() keyspace.MembershipEpoch { return t.slotMap.GetEpoch() }

// IsAnyRemovedGroupNeeded reports whether the leader of a group that is no member objects to its deletion.
func (t *Topology) IsAnyRemovedGroupNeeded() bool {
	for shard := keyspace.ShardID(t.GetShardCount()); int(shard) < t.config.ShardCount; shard++ {
		if report := t.findConfirmedReport(shard); report != nil && report.RemovalObstacle != "" {
			return true
		}
	}
	return false
}

// HasLeader reports whether a majority of the group of shard has the term of a leader without an obstacle.
func (t *Topology) HasLeader(shard keyspace.ShardID) bool { return t.findConfirmedReport(shard) != nil }

// CheckNoOtherResharding fails if the logs show a resharding or a migration, although the cluster file has no goal.
func (t *Topology) CheckNoOtherResharding() error {
	if t.config.GetSharding().GetGoal() != nil {
		return nil
	}
	return t.checkNoResharding("a command with another copy of the cluster file is unfinished; let it finish, or run 'cluster reshard --cancel'")
}

// GetSettledSharding returns the sharding of the configuration without its goal. A host's copy keeps the goal of a finished growth,
// and later migrations would make that look unfinished. It fails unless the shards have the goal's count, and are idle.
func (t *Topology) GetSettledSharding() (*clusterfile.Sharding, error) {
	sharding := t.config.GetSharding().Clone()
	goal := sharding.GetGoal()
	if goal == nil {
		return sharding, nil
	}
	advice := fmt.Sprintf("'cluster %v' is unfinished; repeat that command, or run 'cluster reshard --cancel'", goal)
	merged, isComplete := t.MergeMemberMaps()
	if !isComplete || merged.GetShardCount() != sharding.GroupCount || goal.ShardCount != 0 && goal.ShardCount != sharding.GroupCount {
		return nil, fmt.Errorf("not all shards confirm the goal of %s, so %s", t.config.Path, advice)
	}
	var err error
	sharding.Goal, sharding.NewGroups = nil, nil
	sharding.SlotMap, _, err = sharding.SlotMap.MergeWith(merged)
	return sharding, cmp.Or(err, t.checkNoResharding(advice))
}

func (t *Topology) checkNoResharding(advice string) error {
	for _, status := range t.statuses {
		switch {
		case status == nil || status.Shard == nil:
		case status.Shard.Role == protocol.RoleRetired:
			return fmt.Errorf("shard %d has retired, so %s", status.Address.GetShard(), advice)
		case status.Shard.Phase == protocol.MigrationExporting:
			return fmt.Errorf("shard %d is migrating slots, so %s", status.Address.GetShard(), advice)
		}
	}
	return nil
}

// CheckNoMove fails if a node is part of a move.
func (t *Topology) CheckNoMove() error {
	for _, status := range t.statuses {
		if status != nil && status.Move.Phase.IsSource() {
			return fmt.Errorf("node %v is moving to %s; finish that command, or run 'cluster cancel-moves'", status.Address, status.Move.Destination.Host)
		}
	}
	return nil
}

// getStatus returns nil unless the instance of node in the configuration has answered.
func (t *Topology) getStatus(node wire.Address) *admin.Status {
	if instance := t.config.FindNode(node); instance != nil {
		if status := t.statuses[node]; status != nil && status.Address == node && status.Generation == instance.Generation {
			return status
		}
	}
	return nil
}

// findConfirmedReport returns the report of the leader of shard, or nil. A deposed leader can still claim to serve, so
// a majority must have its term. A leader with an obstacle may have lost a change of the members.
func (t *Topology) findConfirmedReport(shard keyspace.ShardID) *txn.ShardReport {
	for index := range keyspace.ReplicaCount {
		leader := t.getStatus(wire.GetNodeAddress(shard, index))
		if leader == nil || leader.Shard == nil || leader.Shard.Obstacle != "" {
			continue
		}
		for _, peer := range leader.Address.ListPeers() {
			if status := t.getStatus(peer); status != nil && status.Term == leader.Term {
				return leader.Shard
			}
		}
	}
	return nil
}

// ConfirmRemoval returns nil only if the logs show that the instance of node with generation belongs to no member: the leaders
// of all members omit its shard, or a later instance has the data of a group that they have admitted. The error wraps
// clusterfile.ErrOutdated or ErrRemovalUnconfirmed.
func (t *Topology) ConfirmRemoval(node wire.Address, generation replica.Generation) error {
	if err := t.CheckFileIsCurrent(); err != nil {
		return err
	}
	if t.GetShardCount() == 0 || t.slotMap.GetEpoch() < t.config.GetKeyspace().GetEpoch() {
		return fmt.Errorf("%w: no leader with epoch %d answers", ErrRemovalUnconfirmed, t.config.GetKeyspace().GetEpoch())
	}
	if shard := node.GetShard(); t.slotMap.HasShard(shard) {
		report, successor := t.findConfirmedReport(shard), t.getStatus(node)
		if report == nil || report.Role == protocol.RoleJoining || successor == nil || successor.Generation <= generation || !successor.HasRejoined {
			return fmt.Errorf("%w: shard %d is a member, and no later instance of node %v has its data", ErrRemovalUnconfirmed, shard, node)
		}
		return nil
	}
	for shard := range keyspace.ShardID(t.GetShardCount()) {
		if t.findConfirmedReport(shard) == nil {
			return fmt.Errorf("%w: shard %d has no serving leader", ErrRemovalUnconfirmed, shard)
		}
	}
	return nil
}

// isRecreatedGroup reports whether leader has a joining group, although another shard has given it slots. Three empty
// machines create such a group from a cluster file of the time of its growth.
func isRecreatedGroup(leader *admin.Status, samples []nodeSample) bool {
	return leader.Shard != nil && leader.Shard.Role == protocol.RoleJoining && slices.ContainsFunc(samples, func(sample nodeSample) bool {
		report := sample.status.Shard
		return report != nil && report.Map.GetEpoch() > leader.Shard.Map.GetEpoch() && report.Map.GetShardSlots(leader.Address.GetShard()).CountSlots() > 0
	})
}

func newSampledTopology(config *clusterfile.Config, samples []nodeSample) *Topology {
	statuses := make([]*admin.Status, len(samples))
	for index := range samples {
		statuses[index] = &samples[index].status
	}
	return newTopology(config, statuses)
}

// addMembership counts the members that the configuration lacks, and those that lack the latest epoch.
func (o *Overview) addMembership(topology *Topology) {
	config, statuses := topology.config, topology.statuses
	if err := topology.checkListsAllShards(); err != nil {
		_, shardCount := topology.findLatestMembership()
		o.UnlistedShardCount, o.Warnings = shardCount-config.ShardCount, append(o.Warnings, err.Error())
	}
	if index := slices.IndexFunc(statuses, func(status *admin.Status) bool {
		return status.Shard != nil && topology.slotMap.HasShard(status.Address.GetShard()) && status.Shard.Map.GetEpoch() < topology.slotMap.GetEpoch()
	}); index >= 0 {
		o.Warnings = append(o.Warnings, fmt.Sprintf("feeds, snapshots and backups wait, because shard %d has not logged the change to %d shards; "+
			"if that lasts while all shards have leaders, repeat 'cluster reshard'", statuses[index].Address.GetShard(), topology.GetShardCount()))
	}
}
