package node

import "runtime"

const (
	// catchUpBytesPerCore is the rate that a host's nodes divide for each of its cores. If a third of them
	// catch up together, that takes about a sixth of the CPU time. See journal/catch-up.md.
	catchUpBytesPerCore = 16 << 20
	// minCatchUpBytesPerSecond lets a snapshot chunk arrive within the retransmission timeout.
	minCatchUpBytesPerSecond = 1 << 20
)

// applyDefaultCatchUpRate sets catch_up_bytes_per_second, unless the cluster file does.
func (n *node) applyDefaultCatchUpRate() {
	if options := &n.tuning.Replica; options.CatchUpBytesPerSecond == 0 {
		options.CatchUpBytesPerSecond = max(catchUpBytesPerCore*runtime.NumCPU()/countHostNodes(n.Cluster, n.Self), minCatchUpBytesPerSecond)
	}
}
