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

// getWakeInterval returns flow.GetWakeInterval for this machine.
func (n *node) getWakeInterval() time.Duration {
	return flow.GetWakeInterval(max(CountHostNodes(n.Cluster, n.Self)/keyspace.ReplicaCount, 1), runtime.NumCPU())
}
