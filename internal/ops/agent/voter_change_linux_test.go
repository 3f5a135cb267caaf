package agent_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/agent"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// updateOnce makes one attempt of a change.
func (c *testCluster) updateOnce(change func(*catalog.Document) error) error {
	managed := c.openManagedCluster()
	managed.QuorumTimeout = time.Nanosecond
	_, err := managed.Update(c.t.Context(), change)
	return err
}

// interruptVoterChange stores a change that leaves the first three of six voters. Only machines 1 and 2 receive it, which are a
// quorum of the new voters. The others are a quorum of the previous ones, and stay cut off until restoreAgents.
func (c *testCluster) interruptVoterChange() (previous *catalog.Document, restoreAgents func()) {
	c.waitForLayout(1, 1, 1, 1, 1, 1)
	previous = c.loadDocument()
	var restoreFunctions []func()
	for _, index := range []int{0, 3, 4, 5} {
		restoreFunctions = append(restoreFunctions, c.startMockAgent(c.machines[index], func(status *agent.Status, _ bool) { status.Version, status.Report = previous.Version, nil }))
	}
	c.waitUntil(func() error {
		err := c.updateOnce(func(document *catalog.Document) error { return document.DrainHosts(previous.ListAddresses()[3:]) })
		if version := c.machines[1].loadCachedDocument().Version; version == previous.Version {
			return fmt.Errorf("the version is %v after a change with the error %w, expected a later one", version, err)
		}
		return nil
	})
	return previous, func() {
		for _, restoreAgent := range restoreFunctions {
			restoreAgent()
		}
	}
}

// checkChangeIsKept fails unless recovered has the confirmed copies_per_host=7.
func checkChangeIsKept(recovered *catalog.Document) error {
	if actual := recovered.Settings.CopiesPerHost; actual != 7 {
		return fmt.Errorf("copies_per_host is %d after the recovery, expected the confirmed 7", actual)
	}
	return nil
}

// The cluster is not finalized, and its nodes are of the previous release.
func TestInterruptedChangeOfVotersLosesNoLaterChange(t *testing.T) {
	c := startPreviousReleaseCluster(t, 2, 6)
	c.upgradeAgents()
	previous, restoreAgents := c.interruptVoterChange()
	// The previous release can still read the catalog.
	_, err := runExecutable(t, clustertest.BuildPreviousExecutable(t), "cluster", "set", c.directory, fmt.Sprint("copies_per_host=", previous.Settings.CopiesPerHost))
	requireNoError(t, err)
	_, err = agent.RequestRecovery(c.openManagedCluster(), t.Context(), c.loadDocument(), previous.Hosts[1:3], nil)
	expectError(t, err, "the others have no majority")

	changeErr := c.updateOnce(func(document *catalog.Document) error {
		document.Settings.CopiesPerHost = 7
		return nil
	})
	losePowerAtOnce(c.machines[1], c.machines[2])
	restoreAgents()
	others := slices.Concat(c.machines[:1], c.machines[3:])
	otherSide := &testCluster{t: t, directory: others[0].directory}
	otherSide.waitForAgents(others...)
	recovered, err := agent.RequestRecovery(otherSide.openManagedCluster(), t.Context(), previous, slices.Concat(previous.Hosts[:1], previous.Hosts[3:]), nil)
	if requireNoError(t, err); changeErr == nil {
		requireNoError(t, checkChangeIsKept(recovered))
	}
}

func TestCompletedChangeOfVotersNeedsOnlyTheNewOnes(t *testing.T) {
	c := startManagedCluster(t, 2, 6)
	previous, restoreAgents := c.interruptVoterChange()
	response, err := http.Get("http://" + previous.Hosts[1].GetAgentAddress() + "/agent/cache")
	requireNoError(t, err)
	content, err := io.ReadAll(response.Body)
	if requireNoError(t, errors.Join(err, response.Body.Close())); !json.Valid(content) {
		t.Errorf("the response to another program is %s, expected one JSON value", content)
	}
	expectError(t, c.updateOnce(func(*catalog.Document) error { return nil }), "the others have no majority")
	restoreAgents()
	c.waitUntil(func() error {
		if voterSets := c.loadDocument().PreviousVoters; len(voterSets) > 0 {
			return fmt.Errorf("the previous voters are %v, expected none", voterSets)
		}
		return nil
	})
	for _, m := range slices.Concat(c.machines[:1], c.machines[3:]) {
		m.killAgent()
	}
	c.requireCommand("set", "copies_per_host=7")
}

func TestCommandCompletesItsChangeOfVoters(t *testing.T) {
	c := startManagedCluster(t, 2, 6)
	c.waitForLayout(1, 1, 1, 1, 1, 1)
	managed := c.openManagedCluster()
	_, err := managed.Update(t.Context(), func(document *catalog.Document) error { return document.DrainHosts(document.ListAddresses()[3:]) })
	requireNoError(t, err)
	stored, err := managed.Load(t.Context())
	if requireNoError(t, err); len(stored.PreviousVoters) > 0 {
		t.Errorf("after the change the previous voters are %v, expected none", stored.PreviousVoters)
	}
}

// A later recovery may reach only hosts that have not received the recovered document.
func TestRecoveryOnASpareNeedsTheVotersOfTheLostCatalog(t *testing.T) {
	c := startManagedCluster(t, 1, 3)
	c.joinMachine("--spare")
	previous := c.loadDocument()
	c.machines[2].killAgent()
	recovered, err := c.openManagedCluster().BuildRecoveredDocument(t.Context())
	requireNoError(t, err)
	for members := range 1 << len(c.machines) {
		isMember := func(host *catalog.Host) bool {
			return members>>slices.Index(previous.ListAddresses(), host.Address)&1 == 1
		}
		if catalog.HasJointQuorum(recovered.ListVoterSets(), isMember) && catalog.HasQuorum(previous.ListVoters(), func(host *catalog.Host) bool { return !isMember(host) }) {
			t.Errorf("the hosts %04b confirm a change of the recovered catalog, and the others can recover its predecessor", members)
		}
	}
}
