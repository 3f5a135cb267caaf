package runner

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/ops/bulk"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

// getBulkParallelism returns the number of producers and of SDK loops for the load and the final scan.
func getBulkParallelism() int { return min(max(1, runtime.GOMAXPROCS(0)/2), 12) }

// loadDataset writes the initial rows, and records them in the history.
func (r *run) loadDataset(ctx context.Context) error {
	start, layout := time.Now(), r.plan.Layout
	rowCount, producerCount := layout.GetRowCount()+layout.GetSeatRowCount(), getBulkParallelism()
	writeRows := func(producerIndex int, writer *bulk.Writer) error {
		var builder rail.Builder
		first, end := rowCount*int64(producerIndex)/int64(producerCount), rowCount*int64(producerIndex+1)/int64(producerCount)
		for index := first; index < end; index++ {
			builder.Reset()
			key, row := layout.GetInitialRow(&builder, index)
			operation := kv.PutCounter(key, row.Counter, row.Min, row.Max)
			if row.Kind == kv.RowBytes {
				operation = kv.Put(key, row.Value)
			}
			if err := writer.Write(operation); err != nil {
				return err
			}
		}
		return nil
	}
	var mutex sync.Mutex
	recordTimestamp := func(timestamp uint64) {
		mutex.Lock()
		defer mutex.Unlock()
		r.history.Metadata.LoadTimestamp = max(r.history.Metadata.LoadTimestamp, timestamp)
	}
	advanceBar, stopBar := r.StartProgressBar("loading", int(rowCount))
	err := bulk.Load(ctx, r.bulkClient, bulk.Options{ProducerCount: producerCount, OnProgress: advanceBar, OnCommit: recordTimestamp}, writeRows)
	stopBar()
	if err != nil {
		return fmt.Errorf("load the dataset: %w", err)
	}
	r.report.RowCount, r.report.LoadSeconds = rowCount, time.Since(start).Seconds()
	r.logger.Printf("loaded %d rows in %.1f s", rowCount, r.report.LoadSeconds)
	return recordInitialState(r.history, layout)
}

// keyRange is a set of loaded keys with one initial value, in the form of History.AddInitialRange.
type keyRange struct {
	keyFormat string
	counts    []int
	value     int64
}

func getKeyRanges(dataset *workload.Dataset) []keyRange {
	return []keyRange{
		{rail.StockPrefix + "%d/%d", []int{int(dataset.TrainCount), int(dataset.RowsPerTrain)}, dataset.SeatsPerRow},
		{rail.WalletPrefix + "%d", []int{int(dataset.WalletCount)}, dataset.WalletBalance},
		{rail.RoutePrefix + "%d", []int{int(dataset.RouteCount)}, 0},
	}
}

func recordInitialState(recorded *history.History, layout *workload.Layout) error {
	recorder := recorded.NewRecorder()
	for _, key := range layout.GetHotKeys() {
		recorder.RecordInitialRow(key, workload.NewCounter(layout.HotSeatsPerRow))
	}
	var builder rail.Builder
	for index := range layout.GetSeatRowCount() {
		builder.Reset()
		recorder.RecordInitialRow(layout.GetInitialRow(&builder, layout.GetRowCount()+index))
	}
	var err error
	for _, keys := range getKeyRanges(&layout.Dataset) {
		err = errors.Join(err, recorded.AddInitialRange(workload.NewCounter(keys.value), keys.keyFormat, keys.counts...))
	}
	return err
}

// loadedKeys maps the keys of a dataset to the indexes below its row count.
type loadedKeys []*history.KeyPattern

func newLoadedKeys(dataset *workload.Dataset) loadedKeys {
	var patterns loadedKeys
	for _, keys := range getKeyRanges(dataset) {
		pattern, err := history.ParseKeyPattern(keys.keyFormat, keys.counts)
		if err != nil {
			panic(fmt.Sprintf("key range of a validated dataset: %v", err))
		}
		patterns = append(patterns, pattern)
	}
	return patterns
}

func (l loadedKeys) findIndex(key string) (int, bool) {
	offset := 0
	for _, pattern := range l {
		if index, found := pattern.FindIndex(key); found {
			return offset + index, true
		}
		offset += pattern.KeyCount
	}
	return 0, false
}

// newKeyClassifier returns a function that reports whether the name of a key determines its writer (isKnown),
// and whether that is this run (isOwn).
func (r *run) newKeyClassifier() func(key string) (isOwn, isKnown bool) {
	number := r.rendezvous.number
	loaded, listPrefix := newLoadedKeys(&r.plan.Dataset), number.GetListPrefix()
	return func(key string) (isOwn, isKnown bool) {
		if r.plan.Layout.HasSeatRow(key) {
			return true, true
		}
		tag, found := keyspace.GetTag(key)
		isHold := history.IsHoldKey(key)
		if isHold {
			tag, found = keyspace.GetHoldID(key), true
		}
		if found {
			id, isID := workload.ParseTransactionID(tag)
			// A stray hold shows in the counter that it changes.
			return isID && id.GetRun() == number, isHold || isID && (id.GetRun() <= number || id.IsPast())
		}
		_, isLoaded := loaded.findIndex(key)
		isOwn = isLoaded || strings.HasPrefix(key, listPrefix)
		return isOwn, isOwn || strings.HasPrefix(key, controlPrefix)
	}
}

// scanPreexistingKeys sets r.preexistingKeys to the existing keys whose name does not determine their writer,
// such as those of a larger dataset of an earlier run.
func (r *run) scanPreexistingKeys(ctx context.Context) error {
	r.preexistingKeys = map[string]bool{}
	if r.rendezvous.number == 0 {
		return nil
	}
	classifyKey := r.newKeyClassifier()
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxScanCount)
	for shard := range r.plan.Keyspace.GetShardCount() {
		group.Go(func() error {
			return r.scanShard(ctx, shard, "", func(entries []kv.Entry) {
				for index := range entries {
					if _, isKnown := classifyKey(entries[index].Key); !isKnown {
						mutex.Lock()
						r.preexistingKeys[strings.Clone(entries[index].Key)] = true
						mutex.Unlock()
					}
				}
			})
		})
	}
	return group.Wait()
}

// newKeyFilter returns a function that reports whether a key belongs to the run's history.
// That includes a key that appeared during the run, so that a stray row is noticed.
func (r *run) newKeyFilter() func(key string) bool {
	classifyKey := r.newKeyClassifier()
	return func(key string) bool {
		if r.rendezvous.number == 0 {
			return !strings.HasPrefix(key, controlPrefix) && (r.plan.Dataset.PastOrderCount == 0 || !workload.IsPastOrderKey(key))
		}
		isOwn, isKnown := classifyKey(key)
		return isOwn || !isKnown && r.preexistingKeys != nil && !r.preexistingKeys[key]
	}
}

func getAssets(key string, row kv.Row) (assets history.Assets) {
	assets.Seats, assets.Money = rail.GetRowTotals(key, row)
	return assets
}

func isCoachKey(key string) bool { return strings.HasPrefix(key, rail.CoachPrefix) }
