package health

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
