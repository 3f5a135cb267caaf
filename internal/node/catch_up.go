package node

import (
	"context"
	"runtime"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/replica"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

const (
	// catchUpBytesPerCore is the rate that a host's nodes divide for each of its cores. If a third of them
	// catch up together, that takes about a tenth of the CPU time. See journal/catch-up.md.
	catchUpBytesPerCore = 8 << 20
	// replacementsPerHost is the default of copies_per_host. Twice as many replacements run, and about half of them transfer.
	replacementsPerHost = 2
	// minCatchUpBytesPerSecond lets a state transfer chunk arrive within the retransmission timeout.
	minCatchUpBytesPerSecond = 1 << 20

	// recoveryRateFactor multiplies the catch-up rate for the scan of the log, which applies nothing.
	recoveryRateFactor = 4
	// emptyStartBytes sets the period over which the nodes with empty disks join. At the rate of the scan,
	// it takes 1 s for each node that shares a core.
	emptyStartBytes = recoveryRateFactor * catchUpBytesPerCore

	peerCheckInterval = 500 * time.Millisecond
	// peerCheckTimeout is the delay that a silent peer adds to a start.
	peerCheckTimeout = 500 * time.Millisecond
)

// applyDefaultCatchUpRate sets catch_up_bytes_per_second, unless the cluster file does.
func (n *node) applyDefaultCatchUpRate() {
	if options := &n.tuning.Replica; options.CatchUpBytesPerSecond == 0 {
		options.CatchUpBytesPerSecond = n.computeDefaultCatchUpRate()
	}
}

func (n *node) computeDefaultCatchUpRate() int {
	return max(catchUpBytesPerCore*runtime.NumCPU()/countRateShares(n.Cluster, n.Self, n.FollowsRetirement), minCatchUpBytesPerSecond)
}

// countRateShares returns the divisor of the machine's catch-up rate for self. Only a few replacements copy at once, so
// together they get what a third of the machine's nodes would. All loopback addresses are one machine.
func countRateShares(cluster *clusterfile.Config, self wire.Address, isReplacement bool) int {
	shareCount, zoneHosts := CountHostNodes(cluster, self), map[string]bool{cluster.Nodes[self].Host: true}
	if !isReplacement {
		return shareCount
	}
	for _, other := range cluster.Nodes {
		if other.Address.GetReplica() == self.GetReplica() && clusterfile.IsLoopback(other.Host) {
			zoneHosts[other.Host] = true
		}
	}
	return min(shareCount, keyspace.ReplicaCount*replacementsPerHost*len(zoneHosts))
}

// recoveryPacer limits the rate at which a starting node reads its log, for as long as its shard serves
// without it. The nodes of a zone would otherwise take the whole disk from the others' log syncs.
type recoveryPacer struct {
	bytesPerSecond int
	shard          keyspace.ShardID
	// checkPeers returns nil if both peers are ready.
	checkPeers func(ctx context.Context) error
	// isUrgent is true once a check has failed.
	isUrgent                bool
	checkTime, nextReadTime time.Time
}

func (n *node) newRecoveryPacer() *recoveryPacer {
	return &recoveryPacer{
		bytesPerSecond: recoveryRateFactor * n.startRate, shard: n.Self.GetShard(), checkPeers: n.checkPeersReady,
	}
}

func (n *node) checkPeersReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, peerCheckTimeout)
	defer cancel()
	observer := monitor.New(n.Cluster, &n.credentials.Credentials)
	defer observer.CloseConnections()
	for _, peer := range n.Self.ListPeers() {
		if err := observer.CheckServing(ctx, peer); err != nil {
			return err
		}
	}
	return nil
}

// waitForStartSlot delays a node with an empty disk while its shard serves. Its leader must start a new
// term for it, which aborts transactions, so the shards of a zone should not do that together.
func (p *recoveryPacer) waitForStartSlot(ctx context.Context) {
	if p.checkPeers(ctx) == nil {
		_ = retry.Sleep(ctx, replica.GetStartOffset(p.shard, emptyStartBytes, p.bytesPerSecond)) // The event loop sees the end of ctx.
	}
}

// paceRead returns when byteCount more bytes may be read. Each shard takes from 0.5 to 1.5 times as long
// as bytesPerSecond specifies, because the nodes of a zone have logs of one size and should not join together.
func (p *recoveryPacer) paceRead(ctx context.Context, byteCount int) {
	if !p.isUrgent && time.Since(p.checkTime) >= peerCheckInterval {
		p.isUrgent, p.checkTime = p.checkPeers(ctx) != nil, time.Now()
	}
	if !p.isUrgent {
		_ = retry.Sleep(ctx, time.Until(p.nextReadTime)) // After ctx ends, the next check fails.
		p.nextReadTime = time.Now().Add(time.Duration(byteCount)*time.Second/time.Duration(2*p.bytesPerSecond) +
			replica.GetStartOffset(p.shard, byteCount, p.bytesPerSecond))
	}
}
