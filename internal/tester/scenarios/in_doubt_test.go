package scenarios

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/tester/knownbug"
	"github.com/puckett-rail/puckett/internal/tester/simcluster"
	"github.com/puckett-rail/puckett/kv"
)

// commitInDoubt commits operations through shard 0, which is cut off before a participant learns the decision.
func (f *fixture) commitInDoubt(operations ...kv.Operation) {
	decisions := f.DropMessages(matchDecisions)
	f.commitOperations(0, operations...)
	f.IsolateNodes(getAddresses(f.GetGroup(0)...)...)
	f.RunFor(3 * time.Second)
	decisions.Remove()
}

func TestCutOffCoordinatorLeavesHealthyRowsWritable(t *testing.T) {
	runOnce(t, newDefaultConfig(3), func(f *fixture) {
		key, stock := f.NewKey("row/", 1), f.createCounter("units/", 1, 10)
		f.commitInDoubt(kv.Put(key, nil), kv.Add(stock, -1))
		f.commitOperations(1, kv.Add(stock, -9))
		var violation error
		if f.requireStatus(f.client.Commit(f.NewTransactionID(1), kv.Put(key, nil)), kv.StatusCommitted, kv.StatusRefused).Refusal == kv.RefusalInDoubt {
			violation = fmt.Errorf("the put of %s is refused as in doubt", key)
		}
		knownbug.ExpectFailure(t, "A cut-off coordinator strands prepared rows on healthy shards", violation)
	})
}

// requireScanEndsInDoubt expects a page of rowCount rows up to lastKey, and then a refusal as in doubt.
func (f *fixture) requireScanEndsInDoubt(prefix string, rowCount int, lastKey string) {
	isDone, options := false, session.Options{Timeout: waitTimeout / 2}
	var page session.ScanPage
	var scanErr error
	f.client.GetSession().Scan(options, session.ScanRequest{Prefix: prefix}, func(result session.ScanPage, err error) { page, scanErr, isDone = result, err, true })
	f.waitUntil("the scan returns", func() bool { return isDone })
	f.requireTrue(scanErr == nil && len(page.Entries) == rowCount && page.NextStartAfter == lastKey, "the page is %+v with error %v, expected %d rows and a continuation", page, scanErr, rowCount)

	next := f.client.Scan(session.ScanRequest{Prefix: prefix, StartAfter: page.NextStartAfter})
	f.AwaitCalls(next)
	refusal, isRefused := errors.AsType[*session.RefusedError](next.Err)
	f.requireTrue(isRefused && refusal.Reason == kv.RefusalInDoubt, "the next page ended with error %v, expected a refusal as in doubt", next.Err)
}

func TestScanReturnsTheRowsBelowAnInDoubtWriter(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		// The tag selects shard 1.
		prefix := "{" + f.NewKey("tag", 1) + "}"
		f.commitOperations(1, kv.Put(prefix+"a", nil), kv.Put(prefix+"b", nil), kv.Put(prefix+"d", nil))
		f.commitInDoubt(kv.Put(prefix+"e", nil), kv.Put(prefix+"c", nil))
		f.requireScanEndsInDoubt(prefix, 2, prefix+"b")
	})
}

func TestScanReturnsOtherShardsRowsBelowAnInDoubtWriter(t *testing.T) {
	runScenario(t, newDefaultConfig(3), func(f *fixture) {
		lowKey, inDoubtKey, highKey := f.NewKey("row/a", 2), f.NewKey("row/b", 1), f.NewKey("row/c", 2)
		f.commitOperations(2, kv.Put(lowKey, nil), kv.Put(highKey, nil))
		decisions := f.DropMessages(matchDecisions)
		f.commitOperations(0, kv.Put(inDoubtKey, nil))
		// The client still reaches the coordinator's shard, which the scan needs.
		partition := f.DropMessages(func(message *simcluster.Message) bool {
			return !message.From.IsClient() && !message.To.IsClient() && (message.From.GetShard() == 0) != (message.To.GetShard() == 0)
		})
		f.RunFor(3 * time.Second)
		f.requireScanEndsInDoubt("row/", 1, lowKey)
		decisions.Remove()
		partition.Remove()
	})
}
