package runner

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/tester/workload"
)

// firstSeparateHost is the address of host 0. The others follow it.
var firstSeparateHost = netip.MustParseAddr("127.0.1.1")

// getLayout returns Layout with the hosts that HostCount or specification ask for.
func (o *TemporaryOptions) getLayout(specification *workload.Workload) (clusterfile.Layout, error) {
	layout, hostCount := o.Layout, cmp.Or(o.HostCount, specification.GetMinHostCount())
	if nodeCount := layout.ShardCount * keyspace.ReplicaCount; hostCount != 1 && (hostCount < 0 || hostCount > nodeCount || hostCount%keyspace.ReplicaCount != 0) {
		return layout, fmt.Errorf("%d hosts, expected 1 or a multiple of %d up to the %d nodes", hostCount, keyspace.ReplicaCount, nodeCount)
	}
	if hostCount > 1 {
		layout.Hosts, layout.ForceTLS, layout.Tuning = nil, true, map[string]string{"separate_hosts": "true"}
		maps.Copy(layout.Tuning, o.Layout.Tuning)
		for address := firstSeparateHost; len(layout.Hosts) < hostCount; address = address.Next() {
			layout.Hosts = append(layout.Hosts, address.String())
		}
	}
	return layout, checkHostCount(specification, max(len(layout.Hosts), 1))
}

func checkHostCount(specification *workload.Workload, hostCount int) error {
	if minCount := specification.GetMinHostCount(); hostCount < minCount {
		return fmt.Errorf("the workload's faults or network.zone_round_trip need %d hosts, but the cluster has %d", minCount, hostCount)
	}
	return nil
}
