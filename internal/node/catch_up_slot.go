package node

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// The default catch-up rate allows for the return of a whole zone, but most starts are those of one node. So the first
// nodes of a machine that start get a multiple of it, until they are ready. A slot is the name of an abstract Unix socket, which
// the kernel releases with its process. Nobody waits for one, so a paused holder only leaves the others their usual rate.
// See journal/catch-up.md.
const (
	fastStartSlotCount = 2
	maxFastStartFactor = 8
	readyCheckInterval = 250 * time.Millisecond
)

// getFastStartFactor gives all slots together at most the rate of a third of the shareCount nodes that divide the machine's.
func getFastStartFactor(shareCount int) int {
	return min(max(shareCount/keyspace.ReplicaCount/fastStartSlotCount, 1), maxFastStartFactor)
}

// acquireFastStartSlot returns nil if no slot is free. release may be called repeatedly.
func acquireFastStartSlot(clusterID string) (release func()) {
	for slot := 0; slot < fastStartSlotCount && runtime.GOOS == "linux"; slot++ {
		if socket, err := net.ListenPacket("unixgram", fmt.Sprintf("@puckett-start-%s-%d", clusterID, slot)); err == nil {
			return sync.OnceFunc(func() { _ = socket.Close() }) // It has no output.
		}
	}
	return nil
}

// acquireStartRate returns the catch-up rate of a start, which applies until releaseSlot.
func (n *node) acquireStartRate() (bytesPerSecond int, releaseSlot func()) {
	bytesPerSecond = n.tuning.Replica.CatchUpBytesPerSecond
	factor := getFastStartFactor(countRateShares(n.Cluster, n.Self, n.FollowsRetirement))
	// A configured rate is a limit, and replacements have their own share.
	if factor > 1 && bytesPerSecond == n.computeDefaultCatchUpRate() && !n.FollowsRetirement {
		if releaseSlot = acquireFastStartSlot(n.Cluster.ClusterID.String()); releaseSlot != nil {
			return factor * bytesPerSecond, releaseSlot
		}
	}
	return bytesPerSecond, func() {}
}

// endFastStart restores the usual rate once the replica of loop is ready. startRate and releaseSlot are from acquireStartRate.
func (n *node) endFastStart(ctx context.Context, loop *eventLoop, startRate int, releaseSlot func()) {
	defer releaseSlot()
	usualRate := n.tuning.Replica.CatchUpBytesPerSecond
	for isEnded := startRate == usualRate; !isEnded && retry.Sleep(ctx, readyCheckInterval) == nil; {
		var err error
		isEnded, err = callOnLoop(ctx, n, func(current *eventLoop) bool {
			isReady := current == loop && loop.Replica.GetStatus(loop.getTime()).IsReady
			if isReady {
				loop.Replica.SetCatchUpRate(usualRate)
			}
			return isReady || current != loop
		})
		isEnded = isEnded || err != nil
	}
}
