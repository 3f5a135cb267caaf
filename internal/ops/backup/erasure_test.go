package backup_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// checkErased fails if a file below one of directories contains text. It skips files that disappear meanwhile.
func checkErased(text string, directories ...string) (violation error) {
	for _, directory := range directories {
		violation = errors.Join(violation, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(text)) {
				return fmt.Errorf("%s contains the value", path)
			}
			return nil
		}))
	}
	return violation
}

func TestDeletedValueLeavesEveryCopyOfARestoredDirectory(t *testing.T) {
	secret, hosts := rand.Text(), []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}
	source := clustertest.Start(t, 1).GetConfig()
	clienttest.Commit(t, clienttest.Open(t, source.Path), kv.Put("passport", []byte(secret)), kv.SetCounter("kept", 7))
	ports, err := cluster.ReservePorts(len(hosts) * clusterfile.PortsPerNode)
	requireNoError(t, err)
	t.Cleanup(ports.Release)
	layout := clusterfile.Layout{Hosts: hosts, BasePort: ports.BasePort, Tuning: map[string]string{"erasure_time": "3s"}}
	restored, err := createBackup(t, source).Restore(t.Context(), t.TempDir(), backup.RestoreOptions{Layout: layout})
	requireNoError(t, err)

	var hostDirectories []string
	var starts errgroup.Group
	for _, node := range restored.GetAllNodes() {
		directory, nodes := t.TempDir(), []wire.Address{node}
		requireNoError(t, os.CopyFS(directory, os.DirFS(restored.GetDirectory())))
		config, err := clusterfile.Load(directory)
		requireNoError(t, err)
		// One of the two unused copies is behind a symbolic link, which is relative on the first host.
		linkPath, target := config.Nodes[(int(node)+1)%len(hosts)].DataDirectory, filepath.Join(directory, "volume")
		requireNoError(t, os.Rename(linkPath, target))
		if node == 0 {
			target = "../volume/"
		}
		requireNoError(t, os.Symlink(target, linkPath))
		supervisor, err := cluster.NewSupervisor(config, cluster.Options{Executable: clustertest.GetExecutable(t)})
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, errors.Join(supervisor.Kill(node), supervisor.RemoveMarkers(node))) })
		hostDirectories = append(hostDirectories, directory)
		if checkErased(secret, config.Nodes[node].DataDirectory) == nil {
			t.Fatalf("node %v has no file with the value before its deletion", node)
		}
		starts.Go(func() error { _, err := supervisor.StartHostNodes(t.Context(), nodes); return err })
	}
	requireNoError(t, starts.Wait())

	clienttest.Commit(t, clienttest.Open(t, restored.Path), kv.Delete("passport"))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	requireNoError(t, retry.RunUntilSuccess(ctx, 100*time.Millisecond, func() error { return checkErased(secret, hostDirectories...) }))
	clienttest.RequireCounter(t, clienttest.Open(t, restored.Path), "kept", 7)
}
