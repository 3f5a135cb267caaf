package nemesis

import (
	"errors"
	"fmt"
	"os"

	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/transport"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// isLinkFault reports whether the fault slows the links between its target and the other nodes and clients.
// A delay of any target but a host acts on the messages within the target too.
func (i *injection) isLinkFault() bool {
	return i.Kind == workload.FaultPacketLoss || i.Kind == workload.FaultBandwidth || i.Kind == workload.FaultDelay && i.Target.Kind == workload.TargetHost
}

func (i *injection) getLinkFault(node wire.Address) transport.LinkFault {
	return transport.LinkFault{
		Nodes: i.targets[node].cutPeers, IncludesClients: true, Delay: i.Delay, Jitter: i.Jitter,
		LossFraction: i.LossFraction, BytesPerSecond: i.BytesPerSecond, BandwidthFile: i.bandwidthFile,
	}
}

// createBandwidthFile returns the path of a new transport.LinkFault.BandwidthFile.
func createBandwidthFile() (string, error) {
	file, err := os.CreateTemp("", "puckett-bandwidth-")
	if err == nil {
		_, err = file.Write(make([]byte, transport.BandwidthFileBytes))
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return "", fmt.Errorf("create the bandwidth file: %w", err)
	}
	return file.Name(), nil
}

// getNetworkFaults returns what node must inject for the latency of network.
func (n *Nemesis) getNetworkFaults(node wire.Address, network workload.Network) transport.Faults {
	faults := transport.Faults{RoundTrip: network.RoundTrip, Jitter: network.Jitter}
	if network.ZoneRoundTrip <= network.RoundTrip {
		return faults
	}
	// Each node delays what it sends to other zones. Clients inject nothing, so it delays both directions for them.
	otherZones := transport.LinkFault{IsOutboundOnly: true, Delay: (network.ZoneRoundTrip - network.RoundTrip) / 2}
	for _, peer := range n.nodes {
		if peer.address.GetReplica() != node.GetReplica() {
			otherZones.Nodes = append(otherZones.Nodes, peer.address)
		}
	}
	if faults.Links = append(faults.Links, otherZones); node.GetReplica() != n.Plan.Clients.Zone {
		faults.Links = append(faults.Links, transport.LinkFault{IncludesClients: true, Delay: otherZones.Delay})
	}
	return faults
}
