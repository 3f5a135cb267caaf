package cluster_test

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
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
