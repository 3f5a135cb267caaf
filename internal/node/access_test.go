package node_test

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expectRefusal runs node 0.0 of config, which must exit with an error that contains expectedText.
func expectRefusal(t *testing.T, config *clusterfile.Config, expectedText string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "node", "--cluster", config.Path, "--id", "0.0")
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), expectedText) {
		t.Errorf("error %v with output %q, expected a failure that contains %q", err, output, expectedText)
	}
}

func TestSecondProcessOnDirectoryIsRefused(t *testing.T) {
	expectRefusal(t, clustertest.Start(t, 1).GetConfig(), "another process is using it")
}

func TestForeignDirectoryIsRefusedByName(t *testing.T) {
	var configs [2]*clusterfile.Config
	for index := range configs {
		created, err := cluster.CreateTemporary(t.TempDir(), clusterfile.Layout{ShardCount: 1}, cluster.Options{})
		requireSuccess(t, err)
		t.Cleanup(func() { requireSuccess(t, created.Close()) })
		configs[index] = created.GetConfig()
	}
	own, other := configs[0], configs[1]
	for expectedOwner, directory := range map[string]string{
		"node 0.1 of cluster " + own.ClusterID.String():   own.Nodes[1].DataDirectory,
		"node 0.0 of cluster " + other.ClusterID.String(): other.Nodes[0].DataDirectory,
	} {
		requireSuccess(t, os.RemoveAll(own.Nodes[0].DataDirectory))
		requireSuccess(t, os.Rename(directory, own.Nodes[0].DataDirectory))
		expectRefusal(t, own, "belongs to "+expectedOwner)
	}
}

func TestFaultInjectionIsUnreachableWithoutItsFlag(t *testing.T) {
	options := cluster.Options{Executable: clustertest.GetExecutable(t)}
	started, err := cluster.StartTemporary(t.Context(), t.TempDir(), clusterfile.Layout{ShardCount: 1}, options)
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, started.Close()) })
	node := started.GetClient(0)
	_, powerError := node.CutPower(t.Context())
	for _, err := range []error{node.SetFaults(t.Context(), admin.Faults{}), node.ResetConnections(t.Context()), powerError} {
		if !errors.Is(err, admin.ErrFaultInjectionDisabled) {
			t.Errorf("error %v, expected %v", err, admin.ErrFaultInjectionDisabled)
		}
	}
}
