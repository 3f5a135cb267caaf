package health

import "time"

// GetRecentRoundTrip returns the least RecentFloor of the group's links, or 0 if none is known. It follows a jump of the
// network's delay a second before GetLeastFloor. A pause of one replica does not raise it, because one link excludes that replica.
func (g *Group) GetRecentRoundTrip() (roundTrip time.Duration) {
	for index := range g.Members {
		for _, latency := range g.Members[index].Observed {
			if latency.IsKnown && (roundTrip == 0 || latency.RecentFloor < roundTrip) {
				roundTrip = latency.RecentFloor
			}
		}
	}
	return roundTrip
}
