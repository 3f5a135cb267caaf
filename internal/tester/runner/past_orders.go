package runner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/base/histogram"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

const (
	// pastOrdersKey holds the number of past orders that earlier runs have loaded.
	pastOrdersKey = controlPrefix + "past-orders"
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
	result, err := r.client.Read(ctx, pastOrdersKey)
	if err != nil || result.Rows[0].Counter >= count {
		return err
	}
	startTime, firstIndex := time.Now(), result.Rows[0].Counter
	advanceBar, stopBar := r.StartProgressBar("loading past orders", int(count-firstIndex))
	var nextIndex atomic.Int64
	nextIndex.Store(firstIndex)
	group, groupContext := errgroup.WithContext(ctx)
	for range min(pastOrderCallsPerShard*r.plan.Keyspace.GetShardCount(), maxPastOrderCallCount) {
		group.Go(func() error {
			generator := r.plan.NewGenerator(r.rendezvous.number)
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
	var probers errgroup.Group
	probing, stopProbing := context.WithCancel(ctx)
	for prober := range pastOrderProberCount {
		probers.Go(func() (err error) {
			generator := r.plan.NewGenerator(r.rendezvous.number)
			random := r.plan.NewRandom(workload.PurposeRefunds, ^uint64(prober+pastOrderProberCount*int(r.rendezvous.number)))
			for err == nil && retry.Sleep(probing, pastOrderProbeInterval) == nil {
				err = r.probePastOrder(ctx, generator, random.Int64N(r.plan.Dataset.PastOrderCount), &latencies)
			}
			return err
		})
	}
	err := action(ctx)
	stopProbing()
	err = errors.Join(err, probers.Wait())
	describeLatencies := func(l *histogram.Latency) string {
		return fmt.Sprintf("%d with p50 %v and p99 %v", l.GetCount(), l.GetQuantile(0.5).Round(time.Millisecond), l.GetQuantile(0.99).Round(time.Millisecond))
	}
	r.addNote(fmt.Sprintf("retries of past orders: %s; reads: %s", describeLatencies(&latencies.retries), describeLatencies(&latencies.reads)))
	return err
}

// probePastOrder returns an error for a wrong answer. A fault may leave a call without any.
func (r *run) probePastOrder(ctx context.Context, generator *workload.Generator, index int64, latencies *pastOrderLatencies) error {
	ctx, cancel := context.WithTimeout(ctx, r.plan.Clients.Timeout)
	defer cancel()
	transactionID, put := generator.BuildPastOrder(index)
	startTime := time.Now()
	if outcome, err := r.bulkClient.Commit(ctx, transactionID, put); outcome.Status.IsFinal() {
		if err != nil || outcome.Status != kv.StatusCommitted || !outcome.IsDuplicate {
			return errors.Join(fmt.Errorf("the retry of past order %s has the outcome %+v, expected a committed duplicate", transactionID, outcome), err)
		}
		latencies.recordLatency(&latencies.retries, startTime)
	}
	startTime = time.Now()
	if result, err := r.bulkClient.Read(ctx, put.Key); err == nil {
		if actual := result.Rows[0].Value; !bytes.Equal(actual, put.Value) {
			return fmt.Errorf("past order %s is %q, expected %q", put.Key, actual, put.Value)
		}
		latencies.recordLatency(&latencies.reads, startTime)
	}
	return nil
}

func (r *run) countPastOrders(entries []kv.Entry) (count int64) {
	if r.plan.Dataset.PastOrderCount == 0 {
		return 0
	}
	for index := range entries {
		if workload.IsPastOrderKey(entries[index].Key) {
			count++
		}
	}
	return count
}
