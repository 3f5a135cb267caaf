package node

import (
	"cmp"
	"runtime"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// remoteProposalsInFlight is the default of max_proposals_in_flight in a cluster of several machines.
const remoteProposalsInFlight = 8

// applyDefaultBatching lets commits overlap between machines, where they wait mostly for the network.
func (n *node) applyDefaultBatching() {
	if CountHostNodes(n.Cluster, n.Self) < len(n.Cluster.Nodes) || n.tuning.Transport.HasSeparateHosts {
		n.tuning.Replica.MaxProposalsInFlight = cmp.Or(n.tuning.Replica.MaxProposalsInFlight, remoteProposalsInFlight)
	}
}

// getWakeInterval returns flow.GetWakeInterval for this machine. With a leader zone, all nodes of one of several machines may lead.
func (n *node) getWakeInterval() time.Duration {
	leaderCount := CountHostNodes(n.Cluster, n.Self)
	if n.getLeaderZone() == nil || leaderCount >= len(n.Cluster.Nodes) {
		leaderCount /= keyspace.ReplicaCount
	}
	return flow.GetWakeInterval(max(leaderCount, 1), runtime.NumCPU())
}

// getLeaderZone returns nil unless leader_zone names a zone.
func (n *node) getLeaderZone() *int {
	if zone, isSet := n.tuning.Replica.LeaderZone.GetZone(); isSet {
		return &zone
	}
	return nil
}
