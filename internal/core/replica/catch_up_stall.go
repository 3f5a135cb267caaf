package replica

import (
	"math"
	"time"
)

// noCatchUpIndex is logRetention.catchUpIndex if no follower is catching up.
const noCatchUpIndex = math.MaxUint64

// catchUpProgress changes whenever a follower's catch-up advances or restarts.
type catchUpProgress struct {
	matchIndex      uint64
	stateTransferID stateTransferID
	sentBytes       int
}

// stallDetector finds a follower that responds but does not catch up, as with a full disk. The entries
// and tables that the leader keeps for it have deleted data, which Options.MaxRetainedLogAge must limit.
type stallDetector struct {
	progress     catchUpProgress
	progressTime time.Duration
	isStalled    bool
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
	// A paced follower pauses for up to maxStartOffset.
	timeout := max(f.options.MaxRetainedLogAge, maxStartOffset+f.getStateTransferTimeout())
	f.stall.isStalled = f.now-f.stall.progressTime >= timeout
	if f.stall.isStalled && transfers.current != nil {
		f.logger.Warn("state transfer stalled", "follower", f.replica, "index", transfers.lastIndex)
		transfers.abortStateTransfer()
	}
}

// getCatchUpIndex returns the index above which the follower needs the entries to catch up, or noCatchUpIndex.
func (f *follower) getCatchUpIndex() uint64 {
	if !f.isCatchingUp() || f.stall.isStalled && f.stateTransfers.current == nil {
		return noCatchUpIndex
	}
	return max(f.matchIndex, f.stateTransfers.lastIndex)
}

func (p followerPair) getCatchUpIndex() uint64 {
	return min(p[0].getCatchUpIndex(), p[1].getCatchUpIndex())
}
