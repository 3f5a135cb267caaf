package nemesis

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/history"
)

// Timeline records how the faults limit connectivity over time. An injection enters it before it
// acts and leaves it after it is undone, so the answer for any past interval is final. It is safe
// for concurrent use.
type Timeline struct {
	shardCount int
	// epochs is in order of time, and replaced on each change. Before the first, all is connected.
	epochs atomic.Pointer[[]epoch]

	// slotMap is the latest of the cluster file.
	slotMap atomic.Pointer[keyspace.Map]

	mutex  sync.Mutex
	active []*injection
	// confirmedPeriods has the time for which each completed injection certainly acted on all its nodes.
	confirmedPeriods map[*injection]history.Interval
}

// epoch is a period with one set of injections. It lasts until the start of the next.
type epoch struct {
	start        time.Duration
	injections   []*injection
	connectivity *connectivity
}

// NewTimeline returns a timeline without faults.
func NewTimeline(shardCount int) *Timeline {
	timeline := &Timeline{shardCount: shardCount, confirmedPeriods: map[*injection]history.Interval{}}
	timeline.epochs.Store(&[]epoch{})
	timeline.slotMap.Store(new(keyspace.NewInitialMap(shardCount)))
	return timeline
}

// GetMaxShardCount returns a number above every shard of the run.
func (t *Timeline) GetMaxShardCount() int { return t.shardCount }

// GetSlotMap returns the current owners of the slots. It learns of a migration shortly after its end.
func (t *Timeline) GetSlotMap() keyspace.Map { return *t.slotMap.Load() }

// addInjection returns the time from which the injection counts.
func (t *Timeline) addInjection(added *injection, getElapsed func() time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.active = append(t.active, added)
	return t.startEpoch(getElapsed)
}

func (t *Timeline) removeInjection(removed *injection, getElapsed func() time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.active = slices.DeleteFunc(t.active, func(other *injection) bool { return other == removed })
	t.startEpoch(getElapsed)
}

func (t *Timeline) startEpoch(getElapsed func() time.Duration) time.Duration {
	added := epoch{injections: slices.Clone(t.active), connectivity: computeConnectivity(t.shardCount, t.active), start: getElapsed()}
	epochs := append(slices.Clip(*t.epochs.Load()), added)
	t.epochs.Store(&epochs)
	return added.start
}

// IsReachable reports whether, from start to end, each of shards had a majority that could
// communicate with clients and with those of the other shards.
func (t *Timeline) IsReachable(shards []keyspace.ShardID, start, end time.Duration) bool {
	for _, period := range slices.Backward(*t.epochs.Load()) {
		if period.start <= end && !period.connectivity.isReachable(shards) {
			return false
		}
		if period.start <= start {
			break
		}
	}
	return true
}
