package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
	"github.com/puckett-rail/puckett/rail"
)

const (
	// readyTimeout limits the wait for all replicas to catch up, and idleTimeout the following wait
	// for their locks to be released. What remains then is a violation.
	readyTimeout     = 3 * time.Minute
	idleTimeout      = 15 * time.Second
	idlePollInterval = 50 * time.Millisecond
	// unreachableTimeout replaces readyTimeout for a node that does not answer and that the run does not restart.
	unreachableTimeout = 15 * time.Second
	// finalReadTimeout limits one page, bounds read or digest with all its retries.
	finalReadTimeout = time.Minute
	// A digest reads all rows of its shard, so it gets digestTimePerPastOrder more for each. It needs about a quarter of that.
	digestTimePerPastOrder = 10 * time.Microsecond
	// coldBoundsCount is the number of loaded rows, besides the hot ones, whose idle bounds are read.
	coldBoundsCount  = 20_000
	boundsBatchCount = 1000
	// maxScanCount limits the shards that are scanned at a time, and so the memory of their pages.
	maxScanCount = 64
)

// recordFinalState waits until the cluster is idle, and records its bounds, rows and replica audits.
func (r *run) recordFinalState(ctx context.Context) error {
	start := time.Now()
	statuses := r.waitUntilIdle(ctx)
	r.report.LeaderChanges = r.terms.countNewTerms(statuses)
	if shardCount := len(statuses) / keyspace.ReplicaCount; shardCount != r.history.Metadata.ShardCount {
		r.history.Metadata.FinalShardCount = shardCount
	}
	if err := r.recordIdleBounds(ctx); err != nil {
		return fmt.Errorf("read the final bounds: %w", err)
	}
	rowCount, err := r.recordFinalRows(ctx)
	if err != nil {
		return fmt.Errorf("scan the final rows: %w", err)
	}
	r.history.MarkFinalStateComplete()
	r.logger.Printf("read %d final rows in %.1f s", rowCount, time.Since(start).Seconds())
	if err := r.recordFinalOutcomes(ctx); err != nil {
		return err
	}
	start = time.Now()
	var group errgroup.Group
	for replicas := range slices.Chunk(statuses, keyspace.ReplicaCount) {
		ready := slices.DeleteFunc(replicas, func(status admin.Status) bool { return !status.IsReady })
		group.Go(func() error { return r.auditShard(ctx, ready) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("read the replica digests: %w", err)
	}
	r.logger.Printf("read the replica digests in %.1f s", time.Since(start).Seconds())
	return nil
}

// waitUntilIdle returns the status of every node once all are ready, and either none holds
// transaction state or idleTimeout has passed. A node that misses its timeout is returned as not
// ready. It gets no audit, so the verdict is at best inconclusive, but all other checks run.
func (r *run) waitUntilIdle(ctx context.Context) (statuses []admin.Status) {
	start := time.Now()
	var readyTime time.Time
	var readinessErr error
	// It fails only with ctx, and then so do the reads that follow.
	_ = retry.RunUntilSuccess(ctx, idlePollInterval, func() error {
		statuses, readinessErr = r.readStatuses(ctx)
		timeout := readyTimeout
		if index := slices.IndexFunc(statuses, func(status admin.Status) bool { return status.Process.PID != 0 && !status.IsReady }); index >= 0 {
			readinessErr = fmt.Errorf("node %v is not ready: %s", statuses[index].Address, statuses[index].Reason)
		} else if r.ClusterFile != "" && len(r.plan.Faults) == 0 {
			timeout = unreachableTimeout
		}
		if readinessErr != nil && time.Since(start) < timeout {
			return readinessErr
		}
		if readyTime.IsZero() {
			readyTime = time.Now()
		}
		if slices.ContainsFunc(statuses, holdsTransactionState) && time.Since(readyTime) < idleTimeout {
			return errors.New("transactions are still undecided")
		}
		return nil
	})
	if readinessErr != nil {
		r.addNote("the final state is read without some replicas: " + readinessErr.Error())
	}
	return statuses
}

func getLockCount(status *admin.Status) int {
	return status.Txn.LockCount + status.Txn.WaiterCount + status.Txn.ActiveCount + status.Txn.QueuedCount
}

func holdsTransactionState(status admin.Status) bool {
	return getLockCount(&status)+status.Txn.PreparedCount+status.Txn.DecisionCount > 0
}

// retryFinalRead repeats a read that is refused, as it may be during a leadership transfer.
func retryFinalRead(ctx context.Context, read func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, finalReadTimeout)
	defer cancel()
	return retry.RunUntilSuccess(ctx, idlePollInterval, func() error { return read(ctx) })
}

// recordIdleBounds reads the bounds of the hot rows and of evenly spaced other rows. They must be exact.
func (r *run) recordIdleBounds(ctx context.Context) error {
	layout, recorder := r.plan.Layout, r.history.NewRecorder()
	keys := layout.GetHotKeys()
	var builder rail.Builder
	for index := layout.GetRowCount() - 1; index >= 0; index -= 1 + layout.GetRowCount()/coldBoundsCount {
		key, _ := layout.GetInitialRow(&builder, index)
		keys = append(keys, key)
	}
	for batch := range slices.Chunk(keys, boundsBatchCount) {
		err := retryFinalRead(ctx, func(ctx context.Context) (err error) {
			read := history.BoundsRead{Interval: history.Interval{Invoked: r.clock.getElapsed()}, Keys: batch, IsIdle: true}
			if read.Bounds, err = r.client.GetBounds(ctx, batch...); err == nil {
				read.Completed = r.clock.getElapsed()
				recorder.RecordBounds(&read)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// recordFinalRows scans all shards in parallel, and returns the number of rows that it recorded.
func (r *run) recordFinalRows(ctx context.Context) (int64, error) {
	advanceBar, stopBar := r.StartProgressBar("reading the final state", -1)
	defer stopBar()
	isRecorded := r.newKeyFilter()
	var rowCount, pastOrderCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxScanCount)
	for shard := range r.plan.Keyspace.GetShardCount() {
		group.Go(func() error {
			recorder := r.history.NewRecorder()
			return r.scanShard(ctx, shard, "", func(entries []kv.Entry) {
				advanceBar(len(entries))
				pastOrderCount.Add(r.checkPastOrders(entries))
				entries = slices.DeleteFunc(entries, func(entry kv.Entry) bool { return !isRecorded(entry.Key) })
				for index := range entries {
					recorder.RecordFinalRow(entries[index].Key, entries[index].Row)
				}
				rowCount.Add(int64(len(entries)))
			})
		})
	}
	err := group.Wait()
	if actual := pastOrderCount.Load(); err == nil && actual != r.pastOrderCount {
		r.reportPastOrder(history.KindFinalRow, "the final state has %d past orders, expected %d", actual, r.pastOrderCount)
	}
	return rowCount.Load(), err
}

func (r *run) scanShard(ctx context.Context, shard int, prefix string, visitPage func([]kv.Entry)) error {
	request := client.ScanRequest{Prefix: prefix, Limit: kv.MaxScanRowCount}
	for {
		var page client.ScanPage
		err := retryFinalRead(ctx, func(ctx context.Context) (err error) {
			page, err = r.bulkClient.ScanShard(ctx, shard, request)
			return err
		})
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
		visitPage(page.Entries)
		if request.StartAfter = page.NextStartAfter; request.StartAfter == "" {
			return nil
		}
	}
}

// auditShard records the audits of one shard's replicas, with digests at equal applied indexes.
func (r *run) auditShard(ctx context.Context, statuses []admin.Status) error {
	var nodes []wire.Address
	for index := range statuses {
		nodes = append(nodes, statuses[index].Address)
	}
	var digests []admin.Digest
	pastOrderCount := r.plan.Dataset.PastOrderCount / int64(r.plan.Keyspace.GetShardCount())
	ctx, cancel := context.WithTimeout(ctx, finalReadTimeout+time.Duration(pastOrderCount)*digestTimePerPastOrder)
	defer cancel()
	err := retry.RunUntilSuccess(ctx, idlePollInterval, func() (err error) {
		digests, err = collectFromNodes(nodes, func(node wire.Address) (admin.Digest, error) { return r.supervisor.GetClient(node).GetDigest(ctx) })
		if err != nil {
			r.supervisor.RefreshPlacement(ctx)
		}
		// An entry may have changed no row, so only differing digests need equal indexes.
		isIncomparable := func(digest admin.Digest) bool {
			return digest.Hash != digests[0].Hash && digest.AppliedIndex != digests[0].AppliedIndex
		}
		if err == nil && slices.ContainsFunc(digests, isIncomparable) {
			return fmt.Errorf("nodes %v have different applied indexes: %+v", nodes, digests)
		}
		return err
	})
	if err != nil {
		return err
	}
	for index, node := range nodes {
		status := &statuses[index]
		r.history.AddAudit(history.Audit{
			Shard: int(node.GetShard()), Replica: node.GetReplica(), AppliedIndex: digests[index].AppliedIndex,
			Digest:    strconv.FormatUint(digests[index].Hash, 16),
			LockCount: getLockCount(status), PreparedCount: status.Txn.PreparedCount, DecisionCount: status.Txn.DecisionCount,
		})
	}
	return nil
}
