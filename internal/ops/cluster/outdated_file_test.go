package cluster_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

const outdatedText = "the cluster file is outdated"

// saveWithGoal writes the file of config with an unfinished goal, after change.
func saveWithGoal(t *testing.T, config *clusterfile.Config, shardCount int, change func(*catalog.Document)) {
	document := catalog.NewDocument(config)
	requireNoError(t, document.SetShardingGoal(&clusterfile.ShardingGoal{ShardCount: shardCount}))
	change(document)
	changed, err := document.BuildUnmanagedConfig(config, clusterfile.Resize{})
	requireNoError(t, err)
	requireNoError(t, changed.Save())
}

func TestCommandsRefuseAFileFromBeforeAGrowth(t *testing.T) {
	i := newInstallation(t, 1, 3)
	i.requireCommand("up")
	outdated := i.copyInstallation()
	verifyKeys := startWriter(t, i)
	i.requireCommand("reshard", "--shards", "2")
	grown := i.loadConfig()
	registerCleanup(t, grown)

	outdated.expectFailure(outdatedText, "add-hosts", "--hosts", "127.0.0.4")
	outdated.expectFailure(outdatedText, "remove-hosts", "--hosts", "127.0.0.1")
	outdated.expectFailure(outdatedText, "replace-host", "127.0.0.1", "127.0.0.4")
	outdated.expectFailure(outdatedText, "force-rejoin", "0.0", "--accept-data-loss")
	outdated.expectFailure(outdatedText, "reshard", "--shards", "3")
	outdated.expectFailure(outdatedText, "cancel-moves")
	outdated.expectFailure(outdatedText, "restart")

	// This is the file of an operator who has cancelled the growth, which another copy has then finished.
	saveWithGoal(t, i.config, 2, func(document *catalog.Document) {
		document.AddGroups(clusterfile.NewGroups{Term: 1}, []*catalog.Host{&document.Hosts[0], &document.Hosts[1], &document.Hosts[2]})
		document.RemoveGroups(1)
		document.Sharding.Goal = nil
	})
	for _, subcommand := range []string{"up", "status", "finalize"} {
		i.expectFailure(outdatedText, subcommand)
	}
	// No log answers at the beginning of this start.
	i.requireCommand("down")
	i.expectFailure(outdatedText, "up")

	requireNoError(t, grown.Save())
	i.requireCommand("up")
	verifyKeys()

	saveWithGoal(t, grown, 1, func(*catalog.Document) {})
	i.expectFailure("has the unfinished 'cluster reshard --shards 1'", "add-hosts", "--hosts", "127.0.0.4")
}

func TestFileOfARepeatedGrowthSupersedesNoServingShard(t *testing.T) {
	const expectedText = "adds a shard that another copy has already added"
	i := newInstallation(t, 1, 3)
	i.requireCommand("up")
	i.requireCommand("reshard", "--shards", "2")
	grown := i.loadConfig()
	registerCleanup(t, grown)
	waitForLogs := func(expectedText string, nodes ...clusterfile.Node) {
		for _, node := range nodes {
			waitUntil(newContext(t), t, func() bool {
				content, _ := os.ReadFile(filepath.Join(i.directory, "logs", node.GetName()+".log")) // The next call repeats a failure.
				return strings.Contains(string(content), expectedText)
			})
		}
	}

	// This is the file of an operator who has cancelled that growth, and has begun it again.
	saveWithGoal(t, i.config, 2, func(document *catalog.Document) {
		hosts := []*catalog.Host{&document.Hosts[0], &document.Hosts[1], &document.Hosts[2]}
		document.AddGroups(clusterfile.NewGroups{Term: 1}, hosts)
		document.RemoveGroups(1)
		document.AddGroups(clusterfile.NewGroups{Term: 1}, hosts)
	})
	i.expectFailure(expectedText, "reshard", "--shards", "2", "--timeout", "20s")
	i.expectFailure(expectedText, "up", "--timeout", "20s")
	waitForLogs("ignoring the change of the cluster file", grown.Nodes...)

	// A service manager starts a node without 'cluster up'.
	requireNoError(t, i.processes.Stop(0))
	requireNoError(t, os.Truncate(filepath.Join(i.directory, "logs", "0.0.log"), 0))
	requireNoError(t, i.processes.Start(0))
	waitUntil(newContext(t), t, func() bool { return !i.processes.IsRunning(0) })
	waitForLogs(expectedText, grown.Nodes[0])

	requireNoError(t, grown.Save())
	i.expectOutput("6 nodes are serving", "up")
}

func TestFileOfARepeatedGrowthSupersedesNoStoppedShard(t *testing.T) {
	i := newInstallation(t, 1, 3)
	i.requireCommand("up")
	verifyKeys := startWriter(t, i)
	i.requireCommand("reshard", "--shards", "2")
	verifyKeys()
	grown, outdated := i.loadConfig(), i.copyInstallation()
	registerCleanup(t, grown)
	requireNoError(t, i.processes.WithConfig(grown).Stop(3, 4, 5))

	content := i.config.CloneContent()
	config, err := clusterfile.Build(filepath.Join(outdated.directory, clusterfile.FileName), content)
	requireNoError(t, err)
	saveWithGoal(t, config, 2, func(document *catalog.Document) {
		hosts := []*catalog.Host{&document.Hosts[0], &document.Hosts[1], &document.Hosts[2]}
		document.AddGroups(clusterfile.NewGroups{Term: 1}, hosts)
		document.RemoveGroups(1)
		document.AddGroups(clusterfile.NewGroups{Term: 1}, hosts)
	})
	registerCleanup(t, outdated.loadConfig())
	outdated.expectFailure("adds a shard that another copy has already added", "reshard", "--shards", "2", "--timeout", "20s")
	outdated.expectFailure("adds a shard that another copy has already added", "up", "--timeout", "20s")
	i.expectOutput("6 nodes are serving", "up")
}

// A host keeps the file of a growth, with its new groups, until it receives another.
func TestFileOfAnAdmittedRepeatedGrowthStartsItsStoppedShard(t *testing.T) {
	i := newInstallation(t, 1, 3)
	i.requireCommand("up")
	saveWithGoal(t, i.config, 2, func(document *catalog.Document) {
		document.AddGroups(clusterfile.NewGroups{Term: 1}, []*catalog.Host{&document.Hosts[0], &document.Hosts[1], &document.Hosts[2]})
		document.RemoveGroups(1)
		document.Sharding.RemovedNodes = nil
	})
	var growing *clusterfile.Config
	supervisor := i.processes.WithConfig(i.loadConfig())
	requireNoError(t, supervisor.Reshard(newContext(t), &clusterfile.ShardingGoal{ShardCount: 2}, cluster.ReshardOptions{
		OnProgress: func(string) {}, FollowGroups: func(ctx context.Context, config *clusterfile.Config) error {
			growing = config
			registerCleanup(t, config)
			return supervisor.FollowGroupsOnLoopback(ctx, config)
		},
	}))
	if groups := growing.GetSharding().NewGroups; groups == nil || groups.Generation != 2 {
		t.Fatalf("the new groups are %+v, expected generation 2", groups)
	}
	requireNoError(t, i.processes.WithConfig(growing).Stop(3, 4, 5))
	requireNoError(t, growing.Save())
	i.expectOutput("6 nodes are serving", "up")
}

// shrinkWithAnotherCopy leaves the removed nodes running, as on hosts that have not received the file.
func (i *installation) shrinkWithAnotherCopy(shardCount int) *clusterfile.Sharding {
	return i.copyInstallation().shrinkWithoutHosts(shardCount)
}

// shrinkWithoutHosts changes only the logs and the file of i.
func (i *installation) shrinkWithoutHosts(shardCount int) *clusterfile.Sharding {
	requireNoError(i.t, i.processes.Reshard(newContext(i.t), &clusterfile.ShardingGoal{ShardCount: shardCount}, cluster.ReshardOptions{
		OnProgress: func(string) {}, FollowGroups: func(context.Context, *clusterfile.Config) error { return nil },
	}))
	return i.loadConfig().GetSharding()
}

func TestUnconfirmedShrinkBecomesTheGoal(t *testing.T) {
	i := newInstallation(t, 3, 3)
	i.requireCommand("up")
	i.shrinkWithAnotherCopy(2)
	requireNoError(t, i.processes.Stop(3, 4, 5))
	i.expectOutput("which lacked a removal of shards", "cancel-moves")
	if actual := i.loadConfig().GetSharding(); actual.GroupCount != 3 || actual.Goal == nil || actual.Goal.ShardCount != 2 {
		t.Fatalf("the sharding is %+v, expected 3 groups and the goal of 2 shards", actual)
	}
	i.requireCommand("up")
	i.expectOutput("The cluster has 2 shards", "reshard", "--shards", "2")
}

func TestGoalOfAShrinkEndsOnceTheNodesHaveItsFinalFile(t *testing.T) {
	i := newInstallation(t, 3, 3)
	i.requireCommand("up")
	early, late := i.copyInstallation(), i.copyInstallation()
	expected := i.shrinkWithAnotherCopy(2)
	requireNoError(t, i.processes.Stop(3, 4, 5))
	early.expectOutput("which lacked a removal of shards", "cancel-moves")
	if early.loadConfig().GetSharding().GetGoal() == nil {
		t.Fatal("the file has no goal, expected that of the unconfirmed shrink")
	}
	requireNoError(t, i.processes.Start(3, 4, 5))
	i.waitForNode(3, func(status admin.Status) bool { return status.IsReady })
	i.expectOutput("The cluster has 2 shards", "reshard", "--shards", "2")

	requireNoError(t, i.processes.Stop(3, 4))
	i.waitForNode(5, func(status admin.Status) bool { return status.Shard == nil })
	for name, outdated := range map[string]*installation{"the file with the goal": early, "the initial file": late} {
		waitUntil(newContext(t), t, func() bool {
			output, err := outdated.runCommand("cancel-moves")
			actual := outdated.loadConfig().GetSharding()
			t.Logf("%s has the sharding %+v after %q and the error %v, expected %+v", name, actual, output, err, expected)
			return actual != nil && actual.GroupCount == 2 && actual.Goal == nil && actual.NextGeneration == expected.NextGeneration
		})
	}
}

// growAndKeepHostCopy returns an installation with the file that a growth asks the operator to copy. It has the epoch before the growth.
func (i *installation) growAndKeepHostCopy(shardCount int) (hostCopy *installation) {
	requireNoError(i.t, i.processes.Reshard(newContext(i.t), &clusterfile.ShardingGoal{ShardCount: shardCount}, cluster.ReshardOptions{
		OnProgress: func(string) {},
		FollowGroups: func(ctx context.Context, config *clusterfile.Config) error {
			if hostCopy == nil && config.ShardCount == shardCount {
				registerCleanup(i.t, config)
				hostCopy = i.copyInstallation()
			}
			return i.processes.FollowGroupsOnLoopback(ctx, config)
		},
	}))
	return hostCopy
}

func TestFollowedShrinkHasTheNextGenerationOfTheOriginalFile(t *testing.T) {
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	initial := i.copyInstallation()
	// A cancelled growth raises next_generation without an epoch.
	saveWithGoal(t, i.config, 3, func(document *catalog.Document) { document.Sharding.NextGeneration, document.Sharding.Goal = 3, nil })
	hostCopy := i.growAndKeepHostCopy(3)
	expected := i.shrinkWithAnotherCopy(1).NextGeneration
	for name, outdated := range map[string]*installation{"the initial file": initial, "the file of the growth": hostCopy} {
		// A node of a saturated machine can miss a poll, so each attempt has its own copy.
		waitUntil(newContext(t), t, func() bool {
			attempt := outdated.copyInstallation()
			output, err := attempt.runCommand("cancel-moves")
			actual := attempt.loadConfig().GetSharding()
			t.Logf("%s has the sharding %+v after %q and the error %v, expected next_generation %d", name, actual, output, err, expected)
			return actual != nil && actual.GroupCount == 1 && actual.NextGeneration == expected
		})
	}
}

func TestFileOfAGrowthFollowsAShrinkWhileAShardHasNoLeader(t *testing.T) {
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	hostCopy := i.growAndKeepHostCopy(3)
	expected := i.shrinkWithAnotherCopy(2)
	i.waitForNode(5, func(status admin.Status) bool { return status.MembershipEpoch > 0 })
	requireNoError(t, i.processes.Stop(3, 4))
	i.waitForNode(5, func(status admin.Status) bool { return status.Shard == nil })
	waitUntil(newContext(t), t, func() bool {
		output, err := hostCopy.runCommand("cancel-moves")
		t.Logf("cancel-moves ended with %q and the error %v, expected an update of the file", output, err)
		return err == nil && hostCopy.loadConfig().GetSharding().NewGroups == nil
	})

	i.editFile(clusterfile.FileName, i.readFile(clusterfile.FileName), hostCopy.readFile(clusterfile.FileName))
	i.requireCommand("up")
	i.expectOutput("The cluster has 2 shards", "reshard", "--shards", "2")
	if actual := i.loadConfig().GetSharding(); actual.GroupCount != 2 || actual.NextGeneration != expected.NextGeneration {
		t.Errorf("the sharding is %+v, expected %+v", actual, expected)
	}
}

func TestCommandsFollowAShrinkWhoseFileIsLost(t *testing.T) {
	i := newInstallation(t, 3, 3)
	i.requireCommand("up")
	verifyKeys := startWriter(t, i)
	expected, operator := i.shrinkWithAnotherCopy(2), i.copyInstallation()

	i.expectOutput("which lacked a removal of shards", "up")
	if actual := i.loadConfig().GetSharding(); actual.Goal != nil || actual.NextGeneration != expected.NextGeneration || !actual.SlotMap.IsEqualTo(expected.SlotMap) {
		t.Errorf("the sharding is %+v, expected %+v", actual, expected)
	}
	if stores, err := filepath.Glob(filepath.Join(i.directory, "data", "*", "store")); len(stores) != 6 {
		t.Errorf("the stores are %v with the error %v, expected the 6 of the remaining shards", stores, err)
	}
	verifyKeys()

	i.requireCommand("down", "--host", "127.0.0.1")
	operator.expectOutput("Replaced 127.0.0.1", "replace-host", "127.0.0.1", "127.0.0.4")
	if actual := operator.loadConfig().GetSharding(); actual.GroupCount != 2 || len(actual.RemovedNodes) > 0 {
		t.Errorf("the sharding is %+v, expected 2 groups, and no deletion of a group that does not answer", actual)
	}
}

func TestUpWithAFileFromBeforeAShrinkAndAGrowthStartsTheOtherShards(t *testing.T) {
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	i.requireCommand("reshard", "--shards", "1")
	i.requireCommand("reshard", "--shards", "2")
	registerCleanup(t, i.loadConfig())
	i.requireCommand("down", "--host", "127.0.0.1")
	// The running nodes would record the later generations beside the file in their directory.
	outdated := &installation{t: t, directory: t.TempDir()}
	content, err := i.config.Encode()
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(outdated.directory, clusterfile.FileName), content, 0o600), os.Mkdir(filepath.Join(outdated.directory, "data"), 0o700)))
	for _, name := range []string{"0.0", i.loadConfig().Nodes[3].GetName()} {
		requireNoError(t, os.Rename(filepath.Join(i.directory, "data", name), filepath.Join(outdated.directory, "data", name)))
	}
	outdated = openInstallation(t, outdated.directory)
	outdated.expectFailure(outdatedText, "up", "--host", "127.0.0.1")
	if !outdated.processes.IsRunning(0) {
		t.Error("node 0.0 is not running, expected its start")
	}
}

func TestClientFollowsAShrinkAlthoughOtherNodesHaveTheRemovedPorts(t *testing.T) {
	i := newInstallation(t, 2, 3)
	i.requireCommand("up")
	i.requireCommand("reshard", "--shards", "1")
	other := &installation{t: t, directory: t.TempDir()}
	other.requireCommand("init", "--shards", "1", "--hosts", firstHosts, "--base-port", strconv.Itoa(i.config.Nodes[3].HTTPPort))
	openInstallation(t, other.directory).requireCommand("up")

	outdated := &installation{t: t, directory: t.TempDir()}
	content, err := i.config.Encode()
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(outdated.directory, clusterfile.FileName), content, 0o600)))
	key := "key"
	for i.config.GetKeyspace().GetShard(key) != 1 {
		key += "1"
	}
	_, err = openClient(t, outdated.loadConfig()).Read(newContext(t), key)
	requireNoError(t, err)
}
