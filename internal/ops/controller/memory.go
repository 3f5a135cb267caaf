package controller

import (
	"fmt"

	"github.com/puckett-rail/puckett/internal/node"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// lowerMemoryBudgets tells the nodes of a machine that receives others their new share of its memory. That interrupts no
// replica, so neither a pause nor the state of a shard delays it. The result has what each host with such a node waits for.
func (p *planner) lowerMemoryBudgets() (memoryWaits map[catalog.HostID]string) {
	memoryWaits = map[catalog.HostID]string{}
	nodeCounts := p.countMachineNodes()
	for _, id := range p.ListReplicas() {
		host, status := p.GetReplica(id).Instance.HostID, p.getStatus(id)
		switch {
		case id.Group != catalog.DataGroup || status == nil || !node.HasExcessMemory(status.SharingNodeCount, nodeCounts[host]):
		case status.LowersMemoryInPlace:
			memoryWaits[host] = fmt.Sprintf("waiting until node %v has lowered its memory budget", id)
			p.addCall(Call{Kind: CallShareMemory, Target: p.GetInstanceID(id), NodeCount: nodeCounts[host]})
		default:
			memoryWaits[host] = fmt.Sprintf("node %v runs an earlier build, which lowers its memory budget only at a restart; finish the upgrade", id)
		}
	}
	return memoryWaits
}

// countMachineNodes returns for each host the result of node.CountHostNodes, with the destinations of replacements.
func (p *planner) countMachineNodes() map[catalog.HostID]int {
	machines, machineCounts := map[catalog.HostID]string{}, map[string]int{}
	for _, host := range p.Hosts {
		machines[host.ID] = node.GetMachineName(host.Address)
	}
	for _, entry := range p.Data.Replicas {
		source := machines[entry.Instance.HostID]
		machineCounts[source]++
		if destination, found := machines[entry.Operation.Destination.HostID]; found && destination != source {
			machineCounts[destination]++
		}
	}
	nodeCounts := map[catalog.HostID]int{}
	for host, machine := range machines {
		nodeCounts[host] = machineCounts[machine]
	}
	return nodeCounts
}
