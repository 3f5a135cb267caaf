package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/health"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// The slot has 16 pages, and its target has no transactions, like a new shard.
func TestHandoverIsPacedByTheBusiestHostOfItsTarget(t *testing.T) {
	c := newHandoverConfig(2)
	c.Transaction.StagedChunkBytes = 0
	for sparePercent, limits := range map[int][2]time.Duration{50: {0, 500 * time.Millisecond}, 0: {1500 * time.Millisecond, 2500 * time.Millisecond}} {
		runSeeds(t, c, 1, func(f *fixture) {
			tag := f.NewKey("row/", 0)
			for index := range 32 {
				f.commitOperations(0, kv.Put(fmt.Sprintf("{%s}%d", tag, index), make([]byte, 64<<10)))
			}
			follower := f.GetGroup(1)[(f.FindLeader(1).Address.GetReplica()+1)%keyspace.ReplicaCount]
			follower.Replica.SetHostLoad(follower.GetClock(), health.HostLoad{SparePercent: sparePercent, CoreCount: 8})
			f.RunFor(time.Second)
			startTime := f.GetTime()
			f.handOverKeys(1, tag)
			duration := f.GetTime() - startTime
			f.requireTrue(duration >= limits[0] && duration < limits[1], "with SparePercent %d the migration took %v, expected %v to %v", sparePercent, duration, limits[0], limits[1])
		})
	}
}
