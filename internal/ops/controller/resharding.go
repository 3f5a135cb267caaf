package controller

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/reshard"
	"github.com/puckett-rail/puckett/internal/core/txn"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/placement"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// This file carries out the steps of package reshard. The document has only the goal and the groups, and the shards have all progress.

// By default each host may have migrationsPerHost migrations, or one for every groupsPerMigration groups if that is more.
const migrationsPerHost, groupsPerMigration = 2, 6

// ReshardingProgress describes the unfinished goal.
type ReshardingProgress struct {
	// Goal is the result of clusterfile.ShardingGoal.String.
	Goal               string `json:"goal"`
	Status             string `json:"status"`
	RemainingSlotCount int    `json:"remaining_slot_count"`
	// IsChangingMembers is that of reshard.Step.
	IsChangingMembers bool `json:"-"`
}

// String returns the status and the remaining slots.
func (p *ReshardingProgress) String() string {
	if p.RemainingSlotCount == 0 {
		return p.Status
	}
	return fmt.Sprintf("%s; %d slots remain", p.Status, p.RemainingSlotCount)
}

// PlanResharding is the part of Plan that pursues the document's goal, for a cluster without agents.
func PlanResharding(document *catalog.Document, observations *Observations, now time.Duration) Decision {
	p := &planner{Document: document.Clone(), original: document, Observations: observations, now: now}
	p.countLoads()
	p.advanceResharding(p.lowerMemoryBudgets())
	return p.finishDecision()
}

// errShardNotReady ends without an operator after a start or an election.
var errShardNotReady = errors.New("the cluster is not ready")

// checkShardingGoal fails if the cluster cannot pursue goal.
func checkShardingGoal(document *catalog.Document, snapshot Snapshot, goal *clusterfile.ShardingGoal) error {
	p := &planner{Document: document, Observations: &Observations{Snapshot: snapshot}}
	reports, leaders := p.collectShardReports()
	if err := p.checkFollowsLogs(reports); err != nil {
		return err
	}
	for shard, report := range reports {
		switch status := p.Nodes[leaders[shard]]; {
		case status == nil && document.Sharding.GetGoal() == nil:
			return fmt.Errorf("%w: shard %d has no serving leader", errShardNotReady, shard)
		case status != nil && report == nil && status.ActiveFormat.Supports(format.FeatureMigrations):
			return fmt.Errorf("%w: shard %d has not logged format %d, which all three replicas must have activated; start them, or repeat 'cluster finalize'", errShardNotReady, shard, status.ActiveFormat)
		case status != nil && report == nil:
			return fmt.Errorf("shard %d has format %d, expected at least %d; finish the upgrade with 'cluster finalize'", shard, status.Txn.FormatVersion, format.FeatureMigrations)
		}
	}
	_, err := reshard.PlanStep(p.convertGoal(goal), reports)
	return err
}

// checkFollowsLogs fails if another copy of a cluster file has changed the shard count. A catalog has no copies.
func (p *planner) checkFollowsLogs(reports []*txn.ShardReport) error {
	for _, report := range reports {
		if report != nil && !p.IsManaged() {
			if err := p.Sharding.CheckFollowsLog(report.Map); err != nil {
				return err
			}
		}
	}
	return nil
}

// collectShardReports returns the report and the instance of the leader of each group. Both are zero if it has none.
func (p *planner) collectShardReports() (reports []*txn.ShardReport, leaders []catalog.InstanceID) {
	reports, leaders = make([]*txn.ShardReport, p.CountGroups()), make([]catalog.InstanceID, p.CountGroups())
	for address := range wire.Address(len(p.Data.Replicas)) {
		shard, status := address.GetShard(), p.getStatus(getDataID(address))
		// A deposed leader can still claim to serve.
		if other := p.Nodes[leaders[shard]]; status != nil && status.IsServing && (other == nil || status.Term > other.Term) {
			reports[shard], leaders[shard] = status.Shard, p.GetInstanceID(getDataID(address))
		}
	}
	return reports, leaders
}

func (p *planner) convertGoal(goal *clusterfile.ShardingGoal) reshard.Goal {
	if goal.IsCancelled {
		return reshard.Goal{}
	}
	return reshard.Goal{
		ShardCount: goal.ShardCount, Slots: goal.Slots, Target: goal.Target,
		MaxMigrationCount: cmp.Or(goal.MaxMigrationCount, max(migrationsPerHost*len(p.ListAddresses()), p.CountGroups()/groupsPerMigration)),
	}
}

// advanceResharding takes the result of lowerMemoryBudgets.
func (p *planner) advanceResharding(memoryWaits map[catalog.HostID]string) {
	goal := p.Sharding.GetGoal()
	if goal == nil {
		return
	}
	progress := &ReshardingProgress{Goal: goal.String()}
	p.decision.Resharding = progress
	reports, leaders := p.collectShardReports()
	var step reshard.Step
	err := p.checkFollowsLogs(reports)
	if err == nil && p.Sharding.NewGroups != nil {
		progress.Status = p.advanceNewGroups(reports, memoryWaits)
		return
	} else if err == nil {
		step, err = reshard.PlanStep(p.convertGoal(goal), reports)
	}
	if err == nil && step.Map.GetShardCount() > 0 && step.Map.GetShardCount() <= p.CountGroups() {
		var merged keyspace.Map
		if merged, _, err = p.Sharding.SlotMap.MergeWith(step.Map); err == nil {
			p.Sharding.SlotMap = merged
		}
	}
	if err != nil {
		progress.Status = err.Error()
		p.raiseAlert("'cluster %v' cannot continue: %v", goal, err)
		return
	}
	progress.Status, progress.RemainingSlotCount, progress.IsChangingMembers = step.Status, step.RemainingSlotCount, step.IsChangingMembers
	for _, command := range step.Commands {
		p.addCall(Call{Kind: CallExecuteShardCommand, Target: leaders[command.Shard], ShardCommand: &command})
	}
	switch {
	case step.NewGroupCount > 0:
		progress.Status = cmp.Or(p.addGroups(step.NewGroupCount, step.NewGroupState), progress.Status)
	case step.ObsoleteGroupCount > 0:
		p.removeGroups(p.CountGroups() - step.ObsoleteGroupCount)
	case step.IsDone:
		p.Sharding.Goal, p.Sharding.WasCancelled, p.decision.Resharding = nil, goal.IsCancelled, nil
	}
}

// advanceNewGroups returns what the added groups wait for. Package reshard sees them only once no node may create its directory
// any more. Until then no shard has heard of them, so a cancellation just deletes them, even if one of their hosts is dead.
// So does the loss of a host, because a group that has never run cannot exclude its replica. The next step adds them on other hosts.
func (p *planner) advanceNewGroups(reports []*txn.ShardReport, memoryWaits map[catalog.HostID]string) string {
	firstShard := int(p.Sharding.NewGroups.FirstShard)
	// A recovered catalog, or another copy of a cluster file, can lack the end of this step.
	mayKnowGroups := func(report *txn.ShardReport) bool { return report == nil || report.Map.GetShardCount() > firstShard }
	if (p.Sharding.Goal.IsCancelled || p.hasLostNewNode(firstShard)) && !slices.ContainsFunc(reports[:firstShard], mayKnowGroups) {
		p.removeGroups(firstShard)
		return "deleting the new groups"
	}
	var memoryWait string
	for address := firstShard * keyspace.ReplicaCount; address < len(p.Data.Replicas); address++ {
		id := getDataID(wire.Address(address))
		host := p.FindHost(p.GetReplica(id).Instance.HostID)
		if reason := p.explainUnready(id); reason != "" {
			return fmt.Sprintf("starting the new nodes on %s; %s", host.Address, reason)
		}
		memoryWait = cmp.Or(memoryWait, memoryWaits[host.ID])
	}
	if memoryWait == "" {
		p.Sharding.NewGroups = nil
	}
	return cmp.Or(memoryWait, "the new groups have started")
}

// hasLostNewNode reports whether a node of the groups from firstShard on is due for a replacement, and its agent does not answer either.
func (p *planner) hasLostNewNode(firstShard int) bool {
	return p.IsManaged() && !p.Settings.IsPaused && slices.ContainsFunc(p.ListReplicas(), func(id catalog.ReplicaID) bool {
		host := p.FindHost(p.GetReplica(id).Instance.HostID)
		return id.Group == catalog.DataGroup && int(id.Address.GetShard()) >= firstShard && host.State != catalog.HostMaintenance && p.Agents[host.ID] == nil &&
			hasLasted(p.silenceTimes, p.GetInstanceID(id), max(p.Settings.ReplaceAfter, silentPeerTimeout), p.now)
	})
}

// removeGroups waits for the next round if this one has changed their replicas, because it may list only committed instances for deletion.
func (p *planner) removeGroups(groupCount int) {
	if first := groupCount * keyspace.ReplicaCount; reflect.DeepEqual(p.Data.Replicas[first:], p.original.Data.Replicas[first:]) {
		p.RemoveGroups(groupCount)
	}
}

// addGroups returns "", or why no host can receive a node. It balances the nodes and the preferred leaders of each zone.
func (p *planner) addGroups(groupCount int, state *txn.InitialState) string {
	firstAddress := len(p.Data.Replicas)
	hosts := make([]*catalog.Host, groupCount*keyspace.ReplicaCount)
	spread := newSpread(p.Document, p.CountGroups()+groupCount)
	offsets := make([]int, len(hosts))
	for offset := range offsets {
		offsets[offset] = offset
	}
	getID := func(offset int) catalog.ReplicaID { return getDataID(wire.Address(firstAddress + offset)) }
	slices.SortStableFunc(offsets, func(a, b int) int { return countPreferredLeader(getID(b)) - countPreferredLeader(getID(a)) })
	defer p.countLoads()
	for _, offset := range offsets {
		id := getID(offset)
		hostIndex := p.selectNewNodeHost(id, spread)
		if hostIndex < 0 {
			return fmt.Sprintf("zone %d has no active host with a running agent and capacity for node %v; add a host", id.Address.GetReplica(), id)
		}
		hosts[offset] = &p.Hosts[hostIndex]
		spread.AssignNode(id.Address, hostIndex)
		p.loads[hosts[offset].ID].addNode(id, 1)
	}
	p.AddGroups(clusterfile.NewGroups{Term: state.GetTerm(), Metadata: clusterfile.BinaryText(state.EncodeMetadata(0))}, hosts)
	return ""
}

// selectNewNodeHost returns an index of p.Hosts, or -1.
func (p *planner) selectNewNodeHost(id catalog.ReplicaID, spread *placement.Spread) int {
	var candidates []int
	for index, host := range p.Hosts {
		// The only host of a cluster has no zone.
		isInZone := host.Zone == id.Address.GetReplica() || p.CheckHasZones() != nil
		if isInZone && p.isBelowMaxNodeCount(&host) && p.canStore(&host, reservedBytesPerNode) {
			candidates = append(candidates, index)
		}
	}
	if len(candidates) == 0 {
		return -1
	}
	return slices.MinFunc(candidates, func(a, b int) int {
		return cmp.Or(compareLoads(id, p.loads[p.Hosts[a].ID], p.loads[p.Hosts[b].ID]), spread.CountFollowers(id.Address, a)-spread.CountFollowers(id.Address, b))
	})
}

// forgetRemovedNodes drops those that their agent has deleted.
func (p *planner) forgetRemovedNodes() {
	if p.Sharding == nil {
		return
	}
	p.Sharding.RemovedNodes = slices.DeleteFunc(p.Sharding.RemovedNodes, func(node clusterfile.RemovedNode) bool {
		return slices.ContainsFunc(p.Hosts, func(host catalog.Host) bool {
			status := p.Agents[host.ID]
			return host.Address == node.Host && status != nil && slices.Contains(status.DeletedInstances, catalog.InstanceID{ReplicaID: getDataID(node.Address), Generation: node.Generation})
		})
	})
}
