package controller

import (
	"fmt"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func TestKnownIssueShrinkClosesTheLowestPortOfAHost(t *testing.T) {
	m := newModel(t, 4, 3)
	added := m.addHost(0)
	m.expectConvergence()
	m.updateDocument(func(d *catalog.Document) error { return d.DrainHosts([]string{string(getHostID(0))}) })
	m.expectConvergence()
	getLowestPort := func() (lowestPort int) {
		for _, entry := range m.loadDocument().Data.Replicas {
			if port := entry.Instance.HTTPPort; entry.Instance.HostID == added && (lowestPort == 0 || port < lowestPort) {
				lowestPort = port
			}
		}
		return lowestPort
	}
	seedPort := getLowestPort()
	if seedPort == 0 {
		t.Fatalf("host %s has no replica", added)
	}
	m.setGoal(clusterfile.ShardingGoal{ShardCount: 1})
	m.expectShardCount(1)
	var violation error
	if port := getLowestPort(); port != seedPort {
		violation = fmt.Errorf("the lowest HTTP port of %s is %d, expected %d", added, port, seedPort)
	}
	knownbug.ExpectFailure(t, "A shrink can close seed ports", violation)
}

func TestKnownIssueRemovalThatIsCancelledBeforeFinalizationKeepsItsSpare(t *testing.T) {
	m, spare := cancelRemovalToSpare(t, format.Version6, false)
	m.expectConvergence()
	var violation error
	if zone := m.loadDocument().FindHost(spare).Zone; zone != catalog.NoZone {
		violation = fmt.Errorf("the spare is in zone %d, expected no zone", zone)
	}
	knownbug.ExpectFailure(t, "A cancelled removal can keep its spare in a zone", violation)
}
