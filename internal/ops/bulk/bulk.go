// Package bulk loads, imports and exports many rows quickly. It groups operations by shard into large single-shard
// commits, each with a transaction ID that hashes to that shard, and keeps a few in flight per shard.
// A load is atomic only per batch.
package bulk

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

const (
	defaultBatchRowCount = 2000
	maxBatchBytes        = 512 << 10
	// maxInFlightCount is the number of outstanding batches per shard.
	maxInFlightCount = 3
)

// Options configures Load. The zero value selects the defaults.
type Options struct {
	// IDPrefix starts every transaction ID, after its {tag}. A random suffix follows it.
	IDPrefix string
	// ProducerCount is the number of concurrent calls of the produce function.
	ProducerCount int
	// BatchRowCount is the number of operations per commit.
	BatchRowCount int
	// OnProgress receives the operation count of each committed batch, from any goroutine.
	OnProgress func(rowCount int)
	// OnCommit receives the timestamp of each committed batch, from any goroutine.
	OnCommit func(timestamp uint64)
}

// Load calls produce once for each producer, concurrently, and commits what they write. Batches may
// commit in any order, so each key should be written once.
func Load(ctx context.Context, c *client.Client, options Options, produce func(producerIndex int, w *Writer) error) error {
	committer, runID := newCommitter(c), options.IDPrefix+rand.Text()[:16]
	var batchCount atomic.Uint64
	commit := func(ctx context.Context, shard keyspace.ShardID, operations []kv.Operation) error {
		outcome, err := committer.commitBatch(ctx, shard, fmt.Sprintf("%s-%d", runID, batchCount.Add(1)), operations)
		if err != nil {
			return err
		}
		if outcome.Status == kv.StatusRejected {
			return fmt.Errorf("write of key %q was rejected: %v", outcome.Failure.Key, outcome.Failure.Reason)
		}
		if options.OnCommit != nil {
			options.OnCommit(outcome.Timestamp)
		}
		if options.OnProgress != nil {
			options.OnProgress(len(operations))
		}
		return nil
	}
	pipeline := startPipeline(ctx, c, cmp.Or(options.BatchRowCount, defaultBatchRowCount), commit)
	var producers errgroup.Group
	for producerIndex := range max(options.ProducerCount, 1) {
		producers.Go(func() error {
			writer := pipeline.newWriter()
			if err := produce(producerIndex, writer); err != nil {
				return err
			}
			return writer.Flush()
		})
	}
	producerErr := producers.Wait()
	return cmp.Or(pipeline.Close(), producerErr)
}
