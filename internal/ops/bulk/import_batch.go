package bulk

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/ops/rowfile"
	"github.com/puckett-rail/puckett/kv"
)

var errFileChanged = errors.New("the file changed during the import")

// importBatch is the records of one transaction.
type importBatch struct {
	shard keyspace.ShardID
	// name is unique among the batches of a shard.
	name    string
	records []rowfile.Record
}

func (s *importState) formatAttemptID(b *importBatch, attempt int) string {
	return fmt.Sprintf("%s%s-%d", s.tags[b.shard], b.name, attempt)
}

// formatSplitMarker returns the ID of the transaction which records that the halves of b replace it.
func (s *importState) formatSplitMarker(b *importBatch) string {
	return s.tags[b.shard] + b.name + "-split"
}

func (b *importBatch) visitHalves(visit func(*importBatch) error) error {
	middle := len(b.records) / 2
	if err := visit(&importBatch{shard: b.shard, name: b.name + "a", records: b.records[:middle]}); err != nil {
		return err
	}
	return visit(&importBatch{shard: b.shard, name: b.name + "b", records: b.records[middle:]})
}

// visitUnfinishedParts calls visit for b, or for those of its halves, that the interrupted import has not committed.
// It passes the others to onFinished, with the timestamps of their commits.
func (i *importer) visitUnfinishedParts(ctx context.Context, b *importBatch, visit func(*importBatch) error, onFinished func(*importBatch, uint64) error) error {
	if i.result.Kind != ImportResume {
		return visit(b)
	}
	for attempt, hasEnded := 0, true; hasEnded; attempt++ {
		outcome, err := i.readOutcome(ctx, i.formatAttemptID(b, attempt))
		if err != nil {
			return err
		}
		if outcome.Status == kv.StatusCommitted {
			return onFinished(b, outcome.Timestamp)
		}
		hasEnded = outcome.Status.IsFinal()
	}
	if outcome, err := i.readOutcome(ctx, i.formatSplitMarker(b)); err != nil {
		return err
	} else if outcome.Status != kv.StatusCommitted {
		return visit(b)
	}
	return b.visitHalves(func(half *importBatch) error { return i.visitUnfinishedParts(ctx, half, visit, onFinished) })
}

// visitBatches calls visit concurrently for the batches of source, which are the same in every call.
func visitBatches(ctx context.Context, source *Source, shardCount int, batchPrefix string, visit func(context.Context, *importBatch) error) error {
	var chunkCount atomic.Int64
	err := source.visitChunks(ctx, chunkWorkerCount, func(ctx context.Context, reader *rowfile.Reader, chunk rowfile.Chunk) error {
		if xxhash.Sum64(chunk.GetText()) != source.chunkHashes[chunk.Index] {
			return errFileChanged
		}
		chunkCount.Add(1)
		return visitChunkBatches(ctx, reader, chunk, shardCount, batchPrefix, visit)
	})
	if err == nil && chunkCount.Load() != int64(len(source.chunkHashes)) {
		return errFileChanged
	}
	return err
}

func visitChunkBatches(ctx context.Context, reader *rowfile.Reader, chunk rowfile.Chunk, shardCount int, batchPrefix string, visit func(context.Context, *importBatch) error) error {
	shardRecords := make([][]rowfile.Record, shardCount)
	err := reader.ParseChunk(chunk, func(record *rowfile.Record) error {
		shard := keyspace.NewInitialMap(shardCount).GetShard(record.Operation.Key)
		shardRecords[shard] = append(shardRecords[shard], *record)
		return nil
	})
	if err != nil {
		return err
	}
	shards, ctx := errgroup.WithContext(ctx)
	for shard, records := range shardRecords {
		shards.Go(func() error {
			for start := 0; start < len(records); {
				end := start + getBatchLength(records[start:])
				name := fmt.Sprintf("%s-%d-%d", batchPrefix, chunk.Index, start)
				if err := visit(ctx, &importBatch{shard: keyspace.ShardID(shard), name: name, records: records[start:end]}); err != nil {
					return err
				}
				start = end
			}
			return nil
		})
	}
	return shards.Wait()
}

// getBatchLength returns how many of records fit in one batch.
func getBatchLength(records []rowfile.Record) int {
	length, byteCount := 0, 0
	for length < min(len(records), defaultBatchRowCount) && byteCount < maxBatchBytes {
		byteCount += len(records[length].Operation.Key) + len(records[length].Operation.Value)
		length++
	}
	return length
}
