package cluster_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func addGroupOnEachHost(document *catalog.Document) {
	document.AddGroups(clusterfile.NewGroups{Term: 1}, []*catalog.Host{&document.Hosts[0], &document.Hosts[1], &document.Hosts[2]})
}

func TestKnownIssueFileOfARepeatedGrowthPassesWithoutALeader(t *testing.T) {
	i := newInstallation(t, 1, 3)
	i.requireCommand("up")
	i.requireCommand("reshard", "--shards", "2")
	grown, outdated := i.loadConfig(), i.copyInstallation()
	registerCleanup(t, grown)
	requireNoError(t, i.processes.WithConfig(grown).Stop(1, 2, 3, 4, 5))

	config, err := clusterfile.Build(filepath.Join(outdated.directory, clusterfile.FileName), i.config.CloneContent())
	requireNoError(t, err)
	saveWithGoal(t, config, 2, func(document *catalog.Document) {
		addGroupOnEachHost(document)
		document.RemoveGroups(1)
		addGroupOnEachHost(document)
	})
	var violation error
	if _, err := newSupervisor(t, outdated.loadConfig()).CheckTopology(newContext(t)); !errors.Is(err, clusterfile.ErrSupersedesMember) {
		requireNoError(t, err)
		violation = errors.New("the file with another generation of the admitted shard 1 passes, expected ErrSupersedesMember")
	}
	knownbug.ExpectFailure(t, "An outdated cluster file can start an empty group", violation)
}

func TestKnownIssueShrinksAfterACancelledGrowthGiveALowNextGeneration(t *testing.T) {
	i := newInstallation(t, 3, 3)
	i.requireCommand("up")
	operator, hostCopy := i.copyInstallation(), i.copyInstallation()
	saveWithGoal(t, hostCopy.loadConfig(), 4, addGroupOnEachHost)
	saveWithGoal(t, operator.loadConfig(), 4, func(document *catalog.Document) {
		addGroupOnEachHost(document)
		document.RemoveGroups(3)
		document.Sharding.Goal = nil
	})
	operator = openInstallation(t, operator.directory)
	operator.shrinkWithoutHosts(2)
	expected := operator.shrinkWithoutHosts(1).NextGeneration
	followed := hostCopy.waitForFollowedShrink(1)
	var violation error
	if followed.NextGeneration != expected {
		violation = fmt.Errorf("the updated file has next_generation %d, expected %d", followed.NextGeneration, expected)
	}
	knownbug.ExpectFailure(t, "A file that lacks a shrink is not always updated correctly", violation)
}

// waitForFollowedShrink repeats a command in copies of i, because a node of a saturated machine can miss a poll.
func (i *installation) waitForFollowedShrink(groupCount int) (followed *clusterfile.Sharding) {
	waitUntil(newContext(i.t), i.t, func() bool {
		attempt := i.copyInstallation()
		output, err := attempt.runCommand("cancel-moves")
		followed = attempt.loadConfig().GetSharding()
		i.t.Logf("cancel-moves ended with %q and the error %v, expected a file with %d groups", output, err, groupCount)
		return followed != nil && followed.GroupCount == groupCount
	})
	return followed
}

func TestKnownIssueFileOfAGrowthDoesNotFollowAShrinkDuringAnOutage(t *testing.T) {
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	hostCopy := i.growAndKeepHostCopy(3)
	i.shrinkWithAnotherCopy(2)
	requireNoError(t, i.processes.Stop(3, 4, 5))
	var violation error
	// A command that no leader answers in time passes without a change of the file.
	waitUntil(newContext(t), t, func() bool {
		output, err := hostCopy.runCommand("cancel-moves")
		if err != nil && strings.Contains(output+err.Error(), outdatedText) {
			violation = fmt.Errorf("the command failed with %w, expected an update of the file", err)
		}
		return violation != nil || hostCopy.loadConfig().GetSharding().NewGroups == nil
	})
	knownbug.ExpectFailure(t, "A file that lacks a shrink is not always updated correctly", violation)
}
