package cluster_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

func TestGrowthWithAnOccupiedPortPreventsNeitherAStartNorItsCancellation(t *testing.T) {
	i := newInstallation(t, 1, 3)
	i.requireCommand("up")
	first := &i.config.Nodes[0]
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", net.JoinHostPort(first.Host, strconv.Itoa(first.HTTPPort+clusterfile.PortsPerNode)))
	requireNoError(t, err)
	defer listener.Close()
	// The command would wait for the port.
	errStopped := errors.New("stopped before the start of the new nodes")
	err = i.processes.Reshard(newContext(t), &clusterfile.ShardingGoal{ShardCount: 2}, cluster.ReshardOptions{
		OnProgress: func(string) {},
		FollowGroups: func(_ context.Context, config *clusterfile.Config) error {
			if config.ShardCount == 2 {
				return errStopped
			}
			return nil
		},
	})
	if !errors.Is(err, errStopped) {
		t.Fatalf("the growth ended with %v, expected %v", err, errStopped)
	}
	i.requireCommand("down")
	i.expectFailure("the nodes of the added shards were not started", "up")
	i.expectAllRunning()
	i.expectOutput("The cluster has 1 shards", "reshard", "--cancel")
}

func TestInterruptedGrowthActivatesTheShardThatItHasAdmitted(t *testing.T) {
	i := newInstallation(t, 1, 3)
	i.requireCommand("up")
	ctx, interrupt := context.WithCancel(newContext(t))
	defer interrupt()
	var status string
	err := i.processes.Reshard(ctx, &clusterfile.ShardingGoal{ShardCount: 2}, cluster.ReshardOptions{
		FollowGroups: func(ctx context.Context, config *clusterfile.Config) error {
			registerCleanup(t, config)
			return i.processes.FollowGroupsOnLoopback(ctx, config)
		},
		OnProgress: func(progress string) {
			if strings.Contains(progress, "changing the shard count") && ctx.Err() == nil {
				status, _ = i.runCommand("status") // A warning is no failure of the command.
				if strings.Contains(status, "shard 1 has not logged the change to 2 shards") {
					interrupt()
				}
			}
		},
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the growth ended with %v after the status %q, expected a warning and context.Canceled", err, status)
	}
	waitUntil(newContext(t), t, func() bool {
		for _, node := range i.processes.GetConfig().GetLastShardNodes() {
			if status, _ := i.processes.GetStatus(t.Context(), node); status.Shard != nil {
				return status.Shard.Role == protocol.RoleActive
			}
		}
		return false
	})
}

func TestNodeOfAnAddedShardRefusesTheLogOfARemovedOne(t *testing.T) {
	i := newInstallation(t, 2, 3)
	i.runAndStop()
	removedFiles := t.TempDir()
	requireNoError(t, os.CopyFS(removedFiles, os.DirFS(i.config.Nodes[5].DataDirectory)))
	i.requireCommand("up")
	i.requireCommand("reshard", "--shards", "1")
	directory := filepath.Join(i.directory, "data", clusterfile.FormatInstanceName(5, i.loadConfig().GetSharding().NextGeneration))
	requireNoError(t, os.CopyFS(directory, os.DirFS(removedFiles)))
	i.expectFailure(directory+" has the log of a removed shard", "reshard", "--shards", "2", "--timeout", "1m")
	requireNoError(t, os.RemoveAll(directory))
	i.expectOutput("The cluster has 2 shards", "reshard", "--shards", "2")
}
