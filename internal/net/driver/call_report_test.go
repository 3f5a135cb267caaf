package driver

import (
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// refusalTotals is a wire.Sender that sums the refusals of the call reports, by shard.
type refusalTotals map[keyspace.ShardID]uint64

func (totals refusalTotals) Send(_ wire.Address, payload []byte) {
	var report wire.CallReport
	if wire.Kind(payload[0]) == wire.KindCallReport && report.Decode(payload) == nil {
		for index := range report.Shards {
			totals[report.Shards[index].Shard] += report.Shards[index].RefusedCount
		}
	}
}

func TestConcurrentRefusalsAreReportedOnceAtTheirShard(t *testing.T) {
	const shardCount, goroutineCount, refusalCount = 3, 8, 10_000
	totals := refusalTotals{}
	loop := &Loop{}
	loop.setShardCount(shardCount)
	loop.session = session.New(session.Config{Keyspace: keyspace.NewInitialMap(shardCount), Sender: totals, Clock: loop.getTime})
	sendReport := func() {
		// A session reports only to a node that has responded.
		response := wire.Response{Method: wire.MethodProbe, Leader: wire.NoLeader}
		loop.session.HandleMessage(0, response.Append(nil))
		loop.sendCallReport()
	}
	var group sync.WaitGroup
	for index := range goroutineCount {
		group.Go(func() {
			for range refusalCount {
				loop.CountRefusal(keyspace.ShardID(1+index%2), time.Second)
			}
		})
	}
	for range 100 {
		sendReport()
	}
	group.Wait()
	sendReport()
	if expected := (refusalTotals{1: goroutineCount / 2 * refusalCount, 2: goroutineCount / 2 * refusalCount}); !maps.Equal(totals, expected) {
		t.Errorf("reported refusals by shard are %v, expected %v", totals, expected)
	}
}
