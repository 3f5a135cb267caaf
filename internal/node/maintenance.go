package node

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/clusterfile"
)

const maintenanceInterval = time.Second

// maintain adjusts the processor count and follows the cluster file, until ctx ends.
func (n *node) maintain(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	scaler := newProcessorScaler()
	var loadedFile os.FileInfo
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		runtime.GOMAXPROCS(scaler.chooseCount(n.getUptime(), readCPUTime()))
		if file, err := os.Stat(n.Cluster.Path); err == nil && !isSameVersion(file, loadedFile) {
			loadedFile = file
			if err := n.reloadPeerAddresses(); err != nil {
				n.Logger.Warn("ignoring the changed cluster file", "error", err)
			}
		}
	}
}

func isSameVersion(file, other os.FileInfo) bool {
	return other != nil && os.SameFile(file, other) && file.ModTime().Equal(other.ModTime()) && file.Size() == other.Size()
}

// reloadPeerAddresses follows nodes that moved to another machine. Other changes need a restart.
func (n *node) reloadPeerAddresses() error {
	cluster, err := clusterfile.Load(n.Cluster.Path)
	if err != nil {
		return err
	}
	if cluster.ClusterID != n.Cluster.ClusterID || cluster.ShardCount != n.Cluster.ShardCount {
		return fmt.Errorf("%s describes cluster %v with %d shards, expected cluster %v with %d",
			cluster.Path, cluster.ClusterID, cluster.ShardCount, n.Cluster.ClusterID, n.Cluster.ShardCount)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	addresses := cluster.GetBinaryAddresses()
	if slices.Equal(addresses, n.peerAddresses) {
		return nil
	}
	n.Logger.Info("peer addresses changed", "file", cluster.Path)
	n.peerAddresses = addresses
	return n.configureTransport()
}
