package hold

import (
	"maps"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/kv"
)

// An expiry that needs a silent shard is parked until that shard answers, because its retries would take the turns of the other
// holds. The peer table probes a silent shard even without work. A parked timer has a due time that is never reached, and
// that identifies one outage of one shard.

// minParkingTime exceeds every real due time.
const minParkingTime = 100 * 365 * 24 * time.Hour

// parkingState has the due times of the parked timers.
type parkingState struct {
	parkingTimes map[keyspace.ShardID]time.Duration
	outageCount  int64
	// parkingRouting is the routing of the last resumeParkedTimers. After a change, a parked expiry may need other shards.
	parkingRouting *env.Routing
}

// findSilentShard returns a shard of the expiry's reversal that does not answer.
func (h *expansion) findSilentShard() (shard keyspace.ShardID, found bool) {
	if h.expiry.isCanceled || len(h.foundHolds) == 0 || mutation.IsActive("blocked-expiry-is-not-parked") {
		return 0, false
	}
	for _, reversal := range h.foundHolds[0].Reversal {
		if shard = h.expirer.Shards.GetShard(reversal.Key); reversal.Kind.IsValid() && h.expirer.peers.GetRefusal(shard) != kv.RefusalNone {
			return shard, true
		}
	}
	return 0, false
}

func (e *Expirer) parkTimer(timer *holdTimer, shard keyspace.ShardID) {
	if _, isParking := e.parkingTimes[shard]; !isParking {
		e.outageCount++
		e.parkingTimes[shard] = minParkingTime + time.Duration(e.outageCount)*expiryInterval
	}
	e.scheduleTimer(timer, e.parkingTimes[shard])
}

// resumeParkedTimers makes the timers due whose shard answers again.
func (e *Expirer) resumeParkedTimers() {
	hasNewRouting := e.parkingRouting != e.Routing
	if e.parkingRouting = e.Routing; len(e.parkingTimes) == 0 || mutation.IsActive("parked-expiry-is-forgotten") {
		return
	}
	for _, shard := range slices.Sorted(maps.Keys(e.parkingTimes)) {
		if hasNewRouting || e.peers.GetRefusal(shard) == kv.RefusalNone {
			for bucket := range e.listBuckets(e.parkingTimes[shard]) {
				e.markBucketDue(bucket)
			}
			delete(e.parkingTimes, shard)
		}
	}
}

func (e *Expirer) countParkedTimers() (count int) {
	for _, parkingTime := range e.parkingTimes {
		for bucket := range e.listBuckets(parkingTime) {
			count += len(bucket.timers)
		}
	}
	return count
}
