package runner

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/histogram"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// pastOrdersKey holds the number of past orders that earlier runs have loaded.
	pastOrdersKey = controlPrefix + "past-orders"
	// pastOrderParametersKey holds the workload.PastOrderParameters of the first run that had past orders.
	pastOrderParametersKey = pastOrdersKey + "/parameters"
	// The load has pastOrderCallsPerShard commits in progress for each shard, and at most maxPastOrderCallCount.
	pastOrderCallsPerShard, maxPastOrderCallCount = 4000, 32_000
	// Each of pastOrderProberCount goroutines checks one past order in each pastOrderProbeInterval.
	pastOrderProberCount, pastOrderProbeInterval = 10, 50 * time.Millisecond
)

// loadPastOrders commits those of the dataset's past orders that the cluster lacks, each in its own transaction.
func (r *run) loadPastOrders(ctx context.Context) error {
	count := r.plan.Dataset.PastOrderCount
	if count == 0 {
		return nil
	}
	result, err := r.client.Read(ctx, pastOrdersKey, pastOrderParametersKey)
	if err != nil {
		return err
	}
	startTime, firstIndex := time.Now(), result.Rows[0].Counter
	r.pastOrderCount = max(firstIndex, count)
	if r.pastOrderPlan, err = r.preparePastOrderPlan(ctx, result.Rows[1], firstIndex); err != nil || firstIndex >= count {
		return err
	}
	advanceBar, stopBar := r.StartProgressBar("loading past orders", int(count-firstIndex))
	var nextIndex atomic.Int64
	nextIndex.Store(firstIndex)
	group, groupContext := errgroup.WithContext(ctx)
	for range min(pastOrderCallsPerShard*r.plan.Keyspace.GetShardCount(), maxPastOrderCallCount) {
		group.Go(func() error {
			generator := r.pastOrderPlan.NewGenerator(r.rendezvous.number)
			for index := nextIndex.Add(1) - 1; index < count; index = nextIndex.Add(1) - 1 {
				if err := r.commitPastOrder(groupContext, generator, index); err != nil {
					return err
				}
				advanceBar(1)
			}
			return nil
		})
	}
	err = group.Wait()
	if stopBar(); err != nil {
		return err
	}
	r.logger.Printf("loaded %d past orders in %.1f s", count-firstIndex, time.Since(startTime).Seconds())
	return r.rendezvous.commitOperations(ctx, kv.PutCounter(pastOrdersKey, count, 0, count))
}

// preparePastOrderPlan returns the plan for the parameters in stored. If that row is absent, it stores those of the workload.
func (r *run) preparePastOrderPlan(ctx context.Context, stored kv.Row, loadedCount int64) (*workload.Plan, error) {
	if !stored.Exists() {
		return r.plan, r.storePastOrderParameters(ctx, loadedCount)
	}
	var parameters workload.PastOrderParameters
	if err := json.Unmarshal(stored.Value, &parameters); err != nil {
		return nil, fmt.Errorf("decode %s: %w", pastOrderParametersKey, err)
	}
	if parameters.OrderBytes != r.plan.Dataset.OrderBytes || parameters.HasRandomIDs != r.plan.Clients.HasRandomIDs {
		r.addNote(fmt.Sprintf("the past orders have the order_bytes %d and random_ids %t of an earlier run", parameters.OrderBytes, parameters.HasRandomIDs))
	}
	return workload.NewPastOrderPlan(parameters)
}

// storePastOrderParameters fails if the loadedCount orders of an earlier release, which stored none, have other parameters.
func (r *run) storePastOrderParameters(ctx context.Context, loadedCount int64) error {
	if loadedCount > 0 {
		_, put := r.plan.NewGenerator(r.rendezvous.number).BuildPastOrder(0)
		result, err := r.client.Read(ctx, put.Key)
		if err != nil {
			return err
		}
		if actual := result.Rows[0].Value; !bytes.Equal(actual, put.Value) {
			return fmt.Errorf("past order %s is %q, expected %q: use the seed and dataset that loaded it, or a new cluster", put.Key, actual, put.Value)
		}
	}
	encoded, err := json.Marshal(r.plan.GetPastOrderParameters())
	if err != nil {
		return err
	}
	return r.rendezvous.commitOperations(ctx, kv.Put(pastOrderParametersKey, encoded))
}

func (r *run) commitPastOrder(ctx context.Context, generator *workload.Generator, index int64) error {
	transactionID, put := generator.BuildPastOrder(index)
	for deadline := time.Now().Add(finalReadTimeout); ; {
		outcome, err := r.bulkClient.Commit(ctx, transactionID, put)
		if err != nil || outcome.Status == kv.StatusCommitted {
			return err
		}
		if outcome.Status.IsFinal() || time.Now().After(deadline) {
			return fmt.Errorf("transaction %s has the status %v, expected %v", transactionID, outcome.Status, kv.StatusCommitted)
		}
		if err := retry.Sleep(ctx, idlePollInterval); err != nil {
			return err
		}
	}
}

// pastOrderLatencies has those of the answered probes.
type pastOrderLatencies struct {
	mutex          sync.Mutex
	retries, reads histogram.Latency
}

func (l *pastOrderLatencies) recordLatency(latencies *histogram.Latency, startTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latencies.RecordDuration(time.Since(startTime))
}

// runWithPastOrders calls action while it repeats the transactions of random past orders, and reads them.
func (r *run) runWithPastOrders(ctx context.Context, action func(context.Context) error) error {
	if r.plan.Dataset.PastOrderCount == 0 {
		return action(ctx)
	}
	var latencies pastOrderLatencies
	var probers sync.WaitGroup
	probing, stopProbing := context.WithCancel(ctx)
	for prober := range pastOrderProberCount {
		probers.Go(func() {
			generator := r.pastOrderPlan.NewGenerator(r.rendezvous.number)
			random := r.plan.NewRandom(workload.PurposeRefunds, ^uint64(prober+pastOrderProberCount*int(r.rendezvous.number)))
			for retry.Sleep(probing, pastOrderProbeInterval) == nil {
				r.probePastOrder(ctx, generator, random.Int64N(r.plan.Dataset.PastOrderCount), &latencies)
			}
		})
	}
	err := action(ctx)
	stopProbing()
	probers.Wait()
	describeLatencies := func(l *histogram.Latency) string {
		return fmt.Sprintf("%d with p50 %v and p99 %v", l.GetCount(), l.GetQuantile(0.5).Round(time.Millisecond), l.GetQuantile(0.99).Round(time.Millisecond))
	}
	r.addNote(fmt.Sprintf("retries of past orders: %s; reads: %s", describeLatencies(&latencies.retries), describeLatencies(&latencies.reads)))
	return err
}

// probePastOrder reports a wrong answer. A fault may leave a call without any.
func (r *run) probePastOrder(ctx context.Context, generator *workload.Generator, index int64, latencies *pastOrderLatencies) {
	ctx, cancel := context.WithTimeout(ctx, r.plan.Clients.Timeout)
	defer cancel()
	transactionID, put := generator.BuildPastOrder(index)
	startTime := time.Now()
	if outcome, err := r.bulkClient.Commit(ctx, transactionID, put); outcome.Status.IsFinal() {
		if err != nil || outcome.Status != kv.StatusCommitted || !outcome.IsDuplicate {
			r.reportPastOrder(history.KindCommit, "the retry of past order %s has the outcome %+v and the error %v, expected a committed duplicate", transactionID, outcome, err)
		}
		latencies.recordLatency(&latencies.retries, startTime)
	}
	startTime = time.Now()
	if result, err := r.bulkClient.Read(ctx, put.Key); err == nil {
		if actual := result.Rows[0].Value; !bytes.Equal(actual, put.Value) {
			r.reportPastOrder(history.KindRead, "past order %s is %q, expected %q", put.Key, actual, put.Value)
		}
		latencies.recordLatency(&latencies.reads, startTime)
	}
}

func (r *run) reportPastOrder(kind history.Kind, format string, arguments ...any) {
	r.history.AddPastOrderViolation(history.PastOrderViolation{Kind: kind, Summary: fmt.Sprintf(format, arguments...)})
}

// checkPastOrders compares those among the final entries, and returns how many of them r.pastOrderCount includes.
// An interrupted load may have left others.
func (r *run) checkPastOrders(entries []kv.Entry) (count int64) {
	if r.pastOrderPlan == nil {
		return 0
	}
	generator := r.pastOrderPlan.NewGenerator(r.rendezvous.number)
	for position := range entries {
		entry := &entries[position]
		index, isPastOrder := workload.ParsePastOrderKey(entry.Key)
		if !isPastOrder {
			continue
		}
		if _, put := generator.BuildPastOrder(index); entry.Key != put.Key || !bytes.Equal(entry.Row.Value, put.Value) {
			r.reportPastOrder(history.KindFinalRow, "the final past order is %s=%q, expected %s=%q", entry.Key, entry.Row.Value, put.Key, put.Value)
		}
		if index < r.pastOrderCount {
			count++
		}
	}
	return count
}
