package health

import "github.com/puckett-rail/puckett/internal/base/mutation"

// crowdedLeaderCores replaces busyLeaderCores on a host whose other processes leave a leader no more.
const crowdedLeaderCores = 0.4

// isLeaderBusy reports whether the leader is slow because of its own work, and would get no more CPU time on the host of target.
// A transfer would then only stop an overloaded shard for a second or two.
func (g *Group) isLeaderBusy(target int) bool {
	member := &g.Members[target]
	areHostsFull := g.Load.CoreCount > 0 && g.Load.getUnusedPercent() <= equalHostPercent && member.HasHostLoad && member.SparePercent <= equalHostPercent
	return g.Load.UsedCores >= busyLeaderCores || areHostsFull && g.Load.UsedCores >= crowdedLeaderCores && !mutation.IsActive("busy-leader-moves-between-full-hosts")
}

// GetCPUShortagePercent is 0 unless a member's host is saturated, and 100 if one has no spare CPU time.
// Every replica applies each entry, so the busiest host limits a shard's background writes.
func (g *Group) GetCPUShortagePercent() (shortagePercent int) {
	for index := range g.Members {
		if member := &g.Members[index]; member.isSaturated() {
			shortagePercent = max(shortagePercent, 100*(saturatedPercent-member.SparePercent)/saturatedPercent)
		}
	}
	return shortagePercent
}
