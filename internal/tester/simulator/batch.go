package simulator

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// Batch selects consecutive seeds.
type Batch struct {
	FirstSeed, RunCount uint64
	// WorkerCount is the number of parallel runs. 0 means GOMAXPROCS.
	WorkerCount int
	// MaxFailureCount stops the batch early. 0 means 1.
	MaxFailureCount int
	// OnResult, if set, is called after each run, from one goroutine at a time.
	OnResult func(Result)
}

// RunSeeds runs a batch until it ends or ctx does, and returns its failures in order of seed.
func RunSeeds(ctx context.Context, batch Batch) (totals Totals, failures []Result) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var (
		startedCount atomic.Uint64
		mutex        sync.Mutex
		workers      sync.WaitGroup
	)
	addResult := func(result Result) {
		mutex.Lock()
		defer mutex.Unlock()
		totals.addTotals(result.Totals)
		if result.Err != nil {
			failures = append(failures, result)
		}
		if len(failures) >= max(batch.MaxFailureCount, 1) {
			stop()
		}
		if batch.OnResult != nil {
			batch.OnResult(result)
		}
	}
	for range cmp.Or(batch.WorkerCount, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for ctx.Err() == nil {
				offset := startedCount.Add(1) - 1
				if offset >= batch.RunCount {
					return
				}
				addResult(Run(batch.FirstSeed+offset, nil))
			}
		})
	}
	workers.Wait()
	slices.SortFunc(failures, func(a, b Result) int { return cmp.Compare(a.Seed, b.Seed) })
	return totals, failures
}
