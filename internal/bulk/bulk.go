// Package bulk writes many rows quickly. It groups operations by shard into large single-shard
// commits, each with a transaction ID that hashes to that shard, and keeps a few in flight per shard.
// A load is atomic only per batch.
package bulk

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

const (
	defaultBatchRowCount = 2000
	maxBatchBytes        = 512 << 10
	// maxInFlightCount is the number of unanswered batches per shard.
	maxInFlightCount = 3
	// batchTimeout limits the retries of one batch.
	batchTimeout = time.Minute
	retryDelay   = 100 * time.Millisecond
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
}

// Loader commits batches with bounded concurrency. It is safe for concurrent use.
type Loader struct {
	client   *client.Client
	shardMap keyspace.Map
	// idPrefixes holds, for each shard, the start of an ID that the shard owns.
	idPrefixes       []string
	batchCount       atomic.Uint64
	mutex            sync.Mutex
	highestTimestamp uint64
}

// NewLoader returns a Loader whose transaction IDs contain idPrefix and never repeat.
func NewLoader(c *client.Client, idPrefix string) *Loader {
	loader := &Loader{client: c, shardMap: keyspace.Map{ShardCount: c.GetShardCount()}, idPrefixes: make([]string, c.GetShardCount())}
	runID := rand.Text()[:16]
	// The text of an ID up to its first '}' selects its shard.
	for number, missingCount := 0, len(loader.idPrefixes); missingCount > 0; number++ {
		tag := fmt.Sprintf("{bulk%d}", number)
		if shard := loader.shardMap.GetTransactionShard(tag); loader.idPrefixes[shard] == "" {
			loader.idPrefixes[shard] = tag + idPrefix + runID + "-"
			missingCount--
		}
	}
	return loader
}

// CommitBatch commits operations, whose keys should belong to shard, and retries until the outcome
// is final. The outcome is committed or rejected.
func (l *Loader) CommitBatch(ctx context.Context, shard keyspace.ShardID, operations []kv.Operation) (kv.Outcome, error) {
	transactionID := fmt.Sprintf("%s%d", l.idPrefixes[shard], l.batchCount.Add(1))
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	for {
		outcome, err := l.client.Commit(ctx, transactionID, operations...)
		switch {
		case err != nil:
			return outcome, err
		case outcome.Status == kv.StatusCommitted, outcome.Status == kv.StatusRejected:
			l.recordTimestamp(outcome.Timestamp)
			return outcome, nil
		case ctx.Err() != nil, outcome.Status == kv.StatusAborted:
			return outcome, fmt.Errorf("batch %q for shard %d ended %v (refusal: %v)", transactionID, shard, outcome.Status, outcome.Refusal)
		}
		time.Sleep(retryDelay)
	}
}

func (l *Loader) recordTimestamp(timestamp uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.highestTimestamp = max(l.highestTimestamp, timestamp)
}

// Load calls produce once for each producer, concurrently, and commits what they write. Batches may
// commit in any order, so each key should be written once. It returns the highest commit timestamp.
func Load(ctx context.Context, c *client.Client, options Options, produce func(producerIndex int, w *Writer) error) (highestTimestamp uint64, err error) {
	loader := NewLoader(c, options.IDPrefix)
	commit := func(ctx context.Context, shard keyspace.ShardID, operations []kv.Operation) error {
		outcome, err := loader.CommitBatch(ctx, shard, operations)
		if err == nil && outcome.Status == kv.StatusRejected {
			return fmt.Errorf("write of key %q was rejected: %v", outcome.Failure.Key, outcome.Failure.Reason)
		}
		if err == nil && options.OnProgress != nil {
			options.OnProgress(len(operations))
		}
		return err
	}
	pipeline := StartPipeline(ctx, c.GetShardCount(), cmp.Or(options.BatchRowCount, defaultBatchRowCount), commit)
	var producers errgroup.Group
	for producerIndex := range max(options.ProducerCount, 1) {
		producers.Go(func() error {
			writer := pipeline.NewWriter()
			if err := produce(producerIndex, writer); err != nil {
				return err
			}
			return writer.Flush()
		})
	}
	producerErr := producers.Wait()
	if err := cmp.Or(pipeline.Close(), producerErr); err != nil {
		return 0, err
	}
	return loader.highestTimestamp, nil
}
