package replica

import (
	"math"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
)

// noCatchUpIndex is logRetention.catchUpIndex if no follower is catching up.
const noCatchUpIndex = math.MaxUint64

// catchUpProgress changes whenever a follower's catch-up advances or restarts.
type catchUpProgress struct {
	matchIndex      uint64
	stateTransferID streamID
	sentBytes       int
}

// stallDetector finds a follower that responds but does not catch up, as with a full disk. The entries
// and tables that the leader keeps for it have deleted data, which Options.MaxRetainedLogAge must limit.
type stallDetector struct {
	progress     catchUpProgress
	progressTime time.Duration
	isStalled    bool
	// stalledIndex is that of a delivered state transfer whose installation has outlasted the timeout, or 0.
	stalledIndex uint64
	// lateInstallCount is the number of such installations that have completed during this catch-up. Each doubles the timeout.
	lateInstallCount int
}

// checkCatchUpProgress runs at every heartbeat. It aborts a stalled state transfer, so the next one reads a newer checkpoint.
func (f *follower) checkCatchUpProgress() {
	if f.options.MaxRetainedLogAge == 0 {
		return
	}
	transfers := &f.stateTransfers
	progress := catchUpProgress{f.matchIndex, transfers.lastID, transfers.sentBytes}
	if progress != f.stall.progress || !f.isCatchingUp() || transfers.current != nil && transfers.current.isReading {
		f.stall.progress, f.stall.progressTime = progress, f.now
	}
	if f.stall.stalledIndex > 0 && f.matchIndex >= f.stall.stalledIndex {
		f.stall.stalledIndex = 0
		if !mutation.IsActive("late-installation-keeps-stall-timeout") {
			f.stall.lateInstallCount++
		}
	}
	if !f.isCatchingUp() && f.matchIndex > transfers.lastIndex {
		f.stall.lateInstallCount = 0
	}
	// A paced follower pauses for up to maxStartOffset.
	timeout := max(f.options.MaxRetainedLogAge, maxStartOffset+f.getStateTransferTimeout()) << f.stall.lateInstallCount
	f.stall.isStalled = f.now-f.stall.progressTime >= timeout
	switch {
	case !f.stall.isStalled || transfers.current == nil || mutation.IsActive("stalled-state-transfer-continues"):
	case transfers.current.isDelivered():
		// It retains no table, and a new transfer would discard what the follower has staged.
		f.stall.stalledIndex = transfers.lastIndex
	default:
		f.logger.Warn("state transfer stalled", "follower", f.replica, "index", transfers.lastIndex)
		transfers.abortStateTransfer()
	}
}

// getCatchUpIndex returns the index above which the follower needs the entries to catch up, or noCatchUpIndex.
func (f *follower) getCatchUpIndex() uint64 {
	if !f.isCatchingUp() || f.stall.isStalled && f.stall.progress.stateTransferID == f.stateTransfers.lastID {
		return noCatchUpIndex
	}
	return max(f.matchIndex, f.stateTransfers.lastIndex)
}

func (p followerPair) getCatchUpIndex() uint64 {
	return min(p[0].getCatchUpIndex(), p[1].getCatchUpIndex())
}
