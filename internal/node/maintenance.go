package node

import (
	"context"
	"runtime"
	"time"
)

const maintenanceInterval = time.Second

// runMaintenance adjusts the processor count, and follows peers that the cluster file moves to another
// machine, until ctx ends. Other changes of that file need a restart.
func (n *node) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	scaler, cluster := newProcessorScaler(), n.Cluster
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		processorCount := scaler.computeProcessorCount(n.getUptime(), readCPUTime())
		if loop, err := n.getLoop(); err == nil && loop.transport.HasRelay() {
			processorCount++
		}
		runtime.GOMAXPROCS(processorCount)
		if reloaded := cluster.Reload(); reloaded != cluster {
			cluster = reloaded
			n.setPeerAddresses(cluster.GetBinaryAddresses())
		}
	}
}

func (n *node) setPeerAddresses(addresses []string) {
	n.mutex.Lock()
	n.peerAddresses = addresses
	err := n.configureTransport()
	n.mutex.Unlock()
	if err != nil {
		n.Logger.Warn("cannot use the peer addresses of the changed cluster file", "error", err)
		return
	}
	n.Logger.Info("reloaded the peer addresses", "file", n.Cluster.Path)
}
