package node

import (
	"cmp"
	"time"

	"github.com/puckett-rail/puckett/internal/core/eventloop"
	"github.com/puckett-rail/puckett/internal/net/transport"
)

const (
	// referenceNodeCount is the most nodes whose syncs one disk serves at the default pace.
	referenceNodeCount = 144
	// relayIntervalPerHost limits a relay to 8,000 packets a second to the relays of other hosts.
	relayIntervalPerHost = 125 * time.Microsecond
	// remoteProposalsInFlight keeps the interval between entries for a commit that takes four times as long.
	remoteProposalsInFlight = 4
)

func (n *node) applyDefaultBatching() {
	n.tuning.deriveBatching(len(n.Cluster.Nodes), len(n.Cluster.GetHosts()), CountHostNodes(n.Cluster, n.Self))
}

// deriveBatching sets the switches for batching that the cluster file omits. See journal/cluster-size.md.
func (t *Tuning) deriveBatching(nodeCount, hostCount, hostNodeCount int) {
	// All intervals grow with the nodes of a host, so that its syncs, packets and wake-ups do not.
	scaleInterval := func(interval time.Duration) time.Duration {
		return interval * time.Duration(max(hostNodeCount, referenceNodeCount)) / referenceNodeCount
	}
	t.Pacing.MaxPace = cmp.Or(t.Pacing.MaxPace, scaleInterval(eventloop.DefaultMaxPace))
	t.Pacing.PacePerShard = cmp.Or(t.Pacing.PacePerShard, scaleInterval(eventloop.DefaultPacePerShard))
	relayInterval := max(scaleInterval(transport.DefaultRelayInterval), time.Duration(hostCount)*relayIntervalPerHost)
	t.Transport.RelayInterval = cmp.Or(t.Transport.RelayInterval, min(relayInterval, transport.MaxRelayInterval))
	// Between machines a commit waits mostly for the network, so that several can overlap.
	if hostNodeCount < nodeCount {
		t.Replica.MaxProposalsInFlight = cmp.Or(t.Replica.MaxProposalsInFlight, remoteProposalsInFlight)
	}
}
