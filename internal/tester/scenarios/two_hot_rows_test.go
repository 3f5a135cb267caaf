package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/kv"
)

// Journeys read and buy two hot rows. A purchase of one row needs only healthy shards while the other's is cut off.
func TestPartitionOfOneHotRowLeavesAnotherOnSale(t *testing.T) {
	const partitionCount = 20
	var violation error
	runOnce(t, newDefaultConfig(3), func(f *fixture) {
		legs, wallet := []string{f.createStock(0, 1_000_000), f.createStock(1, 1_000_000)}, f.createWallet(2)
		journeys := f.startClosedLoop(6, func() *call {
			return newPurchase(f.NewTransactionID(2), wallet, legs...).startInteractive(f.client, 0, false)
		})
		for index := 0; index < partitionCount && violation == nil; index++ {
			journeys.measureCommits(time.Second)
			partition := f.IsolateNodes(getAddresses(f.GetGroup(keyspace.ShardID(index % 2))...)...)
			f.RunFor(3 * time.Second)
			healthyLeg := legs[1-index%2]
			single := newPurchase(f.NewTransactionID(2), wallet, healthyLeg).startCommit(f.AddClient(0))
			if f.requireStatus(single, kv.StatusCommitted, kv.StatusRefused).Refusal == kv.RefusalInDoubt {
				violation = fmt.Errorf("in partition %d, the purchase of %s is refused as in doubt", index+1, healthyLeg)
			}
			partition.Remove()
			f.RunFor(2 * time.Second)
		}
		journeys.stopCalls()
	})
	knownbug.ExpectFailure(t, "A partition of one hot row's shard can stop the sales of another", violation)
}
