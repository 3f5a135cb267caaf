package controller

import (
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

func TestUpgradeWaitsForTheAgentOfTheLastHost(t *testing.T) {
	const target = catalog.BuildDigest("0123456789abcdef")
	for name, c := range map[string]struct {
		firstAgent       *HostStatus
		previousBuild    catalog.BuildDigest
		isExpectedToWait bool
	}{
		"an upgraded agent":             {&HostStatus{}, "", false},
		"an agent of the earlier build": {&HostStatus{PendingBuilds: []catalog.BuildDigest{target}}, "", true},
		"a silent agent":                {nil, "", true},
		"a silent agent in a rollback":  {nil, target, false},
	} {
		m := newModel(t, 1, 3)
		m.updateDocument(func(d *catalog.Document) error { d.RequestRestart(); return nil })
		m.advanceCluster(func() bool { return true })
		document := m.loadDocument()
		document.Release = catalog.Release{TargetBuild: target, PreviousBuild: c.previousBuild}
		snapshot := m.pollCluster(document)
		for _, status := range snapshot.Agents {
			status.PendingBuilds = []catalog.BuildDigest{target}
		}
		snapshot.Agents[getHostID(0)] = c.firstAgent
		if calls := NewRestartPlanner(1)(document, &Observations{Snapshot: snapshot}, 0).Calls; (len(calls) == 0) != c.isExpectedToWait {
			t.Errorf("with %s the calls are %+v, expected a wait: %t", name, calls, c.isExpectedToWait)
		}
	}
}
