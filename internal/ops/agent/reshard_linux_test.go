package agent_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func (c *testCluster) expectOutput(expectedText, subcommand string, arguments ...string) {
	c.t.Helper()
	if output := c.requireCommand(subcommand, arguments...); !strings.Contains(output, expectedText) {
		c.t.Errorf("the output of %s is %q, expected %q", subcommand, output, expectedText)
	}
}

// interruptCommand kills the command once isDue returns true.
func (c *testCluster) interruptCommand(isDue func() bool, subcommand string, arguments ...string) {
	command := exec.CommandContext(c.t.Context(), clustertest.GetExecutable(c.t), append([]string{"cluster", subcommand, c.directory}, arguments...)...)
	requireNoError(c.t, command.Start())
	c.waitUntil(func() error {
		if !isDue() {
			return fmt.Errorf("'cluster %s' has not reached the step of its interruption", subcommand)
		}
		return nil
	})
	_ = command.Process.Kill() // It may have ended.
	_ = command.Wait()
}

func (m *machine) waitForNodeCount(c *testCluster, expectedCount int) {
	c.t.Helper()
	c.waitUntil(func() error {
		if stores, names := m.listStores(), cluster.ListRunningInstances(m.directory); len(stores) != expectedCount || len(names) != expectedCount {
			return fmt.Errorf("%s has the stores %v and the processes %v, expected %d of each", m.address, stores, names, expectedCount)
		}
		return nil
	})
}

// The writer's client has only the initial cluster file, whose shard 1 is deleted and created again.
func TestReshardingWithAgents(t *testing.T) {
	c := startManagedCluster(t, 2, 3, "--tls")
	verifyKeys := c.startWriter()
	c.expectFailure("expected 1 to 4096", "reshard", "--shards", "0")
	c.expectFailure("expected 0 to 1", "migrate", "--slots", "7", "--to", "2")
	c.expectOutput("2 shards, with 2038 to 2058 slots", "migrate", "--slots", "0-9", "--to", "1")

	// The host misses the removal, and deletes its node when its agent returns.
	c.machines[2].killAgent()
	c.expectOutput("1 shards", "reshard", "--shards", "1")
	c.machines[2].startAgent()
	for _, m := range c.machines {
		m.waitForNodeCount(c, 1)
	}

	c.interruptCommand(func() bool { return c.loadDocument().CountGroups() == 3 }, "reshard", "--shards", "3")
	for _, m := range c.machines {
		m.killAgent()
		m.startAgent()
	}
	c.expectOutput("3 shards, with 136", "reshard", "--shards", "3")
	c.waitForLayout(3, 3, 3)
	verifyKeys(false)
	if sharding := c.loadDocument().Sharding; sharding.Goal != nil || sharding.NewGroups != nil || len(sharding.RemovedNodes) > 0 {
		t.Errorf("the sharding is %+v, expected nothing unfinished", sharding)
	}
}

func TestReshardingWithoutAgents(t *testing.T) {
	c := startUnmanagedCluster(t, 2, 1)
	host := c.machines[0]
	outdated := &testCluster{t: t, directory: c.directory}
	c.directory = host.directory
	requireValue := func(key string) {
		t.Helper()
		// The initial cluster file lists a shard that no longer exists, and lacks later ones.
		if output, err := c.runBinary("get", "--cluster", outdated.directory, key); err != nil || !strings.Contains(output, "value of "+key) {
			t.Fatalf("the row of %s is %q with the error %v, expected its value", key, output, err)
		}
	}
	keys := strings.Fields("a b c d e f g h")
	for _, key := range keys {
		_, err := c.runBinary("put", "--cluster", c.directory, key, "value of "+key)
		requireNoError(t, err)
	}
	c.expectOutput("1 shards", "reshard", "--shards", "1")
	host.waitForNodeCount(c, 3)
	outdated.copyDirectory().expectOutput("1 shards", "reshard", "--shards", "1")

	// A file in place of a data directory keeps one new node from starting.
	config, err := clusterfile.Load(c.directory)
	requireNoError(t, err)
	obstacle := filepath.Join(c.directory, "data", fmt.Sprint("1.1-g", config.GetSharding().NextGeneration))
	requireNoError(t, os.WriteFile(obstacle, nil, 0o600))
	c.expectFailure("repeat 'cluster reshard --shards 2'", "reshard", "--shards", "2")
	c.expectFailure("is unfinished", "migrate", "--slots", "7", "--to", "0")
	requireNoError(t, os.Remove(obstacle))
	c.expectOutput("1 shards", "reshard", "--cancel")
	host.waitForNodeCount(c, 3)

	c.interruptCommand(func() bool {
		config, err := clusterfile.Load(c.directory)
		return err == nil && config.ShardCount == 2 && config.GetSharding().NewGroups == nil
	}, "reshard", "--shards", "2")
	c.requireCommand("down")
	c.requireCommand("up")
	c.expectOutput("2 shards, with 2048 slots each", "reshard", "--shards", "2")
	outdated.expectFailure("copy the one with which", "reshard", "--shards", "3")
	for _, key := range keys {
		requireValue(key)
	}
}

const reshardingWorkload = `
name: resharding
dataset: {trains: 20, rows_per_train: 20, routes: 5, wallets: 2000, hot_trains: 4, hot_rows_per_train: 2}
clients: {timeout: 30s}
streams:
  - {name: buyers, kind: purchase, duration: 6s, rate: 500, hot_fraction: 0.5}
faults:
  - {start: 0s, kind: reshard, shards: 3}
  - {start: 1s, duration: 1s, kind: kill, target: "zone:1"}
  - {start: 2s, kind: reshard, shards: 1}
`

func TestReshardingInWorkload(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, "workload.yaml")
	err := os.WriteFile(path, []byte(reshardingWorkload), 0o600)
	output, runErr := runPuckett(t, "run", path, "--shards", "2", "--feed-consumers", "1", "--data-directory", directory)
	if requireNoError(t, errors.Join(err, runErr)); !strings.Contains(output, "reshard --shards 1") {
		t.Errorf("the report is %q, expected the time of the last reshard", output)
	}
}
