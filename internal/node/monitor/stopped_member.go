package monitor

import (
	"context"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// checkSupersedesNoStoppedMember asks the leader of shard 0 for the generation of the first added shard, if that has slots and no
// replica of it answers as a member. The leader knows the generation of a group with which it has exchanged slots.
func (m *Monitor) checkSupersedesNoStoppedMember(ctx context.Context, t *Topology) error {
	sharding := t.config.GetSharding()
	if sharding == nil || sharding.NewGroups == nil || sharding.NewGroups.Generation <= 1 {
		return nil
	}
	added, epoch := sharding.NewGroups, sharding.SlotMap.GetEpoch()
	report := t.findConfirmedReport(0)
	if report == nil || report.Map.GetEpoch() <= epoch || !report.Map.HasShard(added.FirstShard) || report.Map.GetShardSlots(added.FirstShard).CountSlots() == 0 ||
		slices.ContainsFunc(t.statuses, func(status *admin.Status) bool {
			return status != nil && status.Address.GetShard() == added.FirstShard && status.MembershipEpoch > epoch
		}) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	leader := t.findReporter(report)
	known, _ := m.newClient(t.config.Nodes[leader].HTTPAddress).GetPlacement(ctx) // After an error it is empty, which is no evidence.
	entries := slices.DeleteFunc(known.Entries, func(entry placement.Entry) bool { return entry.Node.GetShard() != added.FirstShard })
	if len(entries) == keyspace.ReplicaCount && !slices.ContainsFunc(entries, func(entry placement.Entry) bool { return entry.Generation >= added.Generation }) {
		return clusterfile.ErrSupersedesMember
	}
	return nil
}
