package bulk

import (
	"context"
	"sync"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// commitFunc stores one batch of a shard. operations are valid only during the call.
type commitFunc func(ctx context.Context, shard keyspace.ShardID, operations []kv.Operation) error

// batch owns the keys and values of its operations.
type batch struct {
	operations []kv.Operation
	data       []byte
}

// pipeline passes the batches of its writers to maxInFlightCount workers per shard.
type pipeline struct {
	ctx           context.Context
	workers       *errgroup.Group
	client        *client.Client
	batchRowCount int
	queues        []chan *batch
	freeBatches   sync.Pool
}

// startPipeline starts the workers. The first error of commit stops them all. Call Close.
func startPipeline(ctx context.Context, c *client.Client, batchRowCount int, commit commitFunc) *pipeline {
	p := &pipeline{client: c, batchRowCount: batchRowCount}
	p.workers, p.ctx = errgroup.WithContext(ctx)
	p.freeBatches.New = func() any { return &batch{} }
	for shard := range keyspace.ShardID(c.GetShardCount()) {
		queue := make(chan *batch, 1)
		p.queues = append(p.queues, queue)
		for range maxInFlightCount {
			p.workers.Go(func() error { return p.commitBatches(shard, queue, commit) })
		}
	}
	return p
}

func (p *pipeline) commitBatches(shard keyspace.ShardID, queue <-chan *batch, commit commitFunc) error {
	for b := range queue {
		if err := commit(p.ctx, shard, b.operations); err != nil {
			return err
		}
		b.operations, b.data = b.operations[:0], b.data[:0]
		p.freeBatches.Put(b)
	}
	return nil
}

// Close waits for the flushed batches, and returns the first error. No writer may be in use.
func (p *pipeline) Close() error {
	for _, queue := range p.queues {
		close(queue)
	}
	return p.workers.Wait()
}

// Writer groups operations into batches. It is not safe for concurrent use.
type Writer struct {
	pipeline *pipeline
	batches  []*batch
}

// newWriter returns a writer for one goroutine.
func (p *pipeline) newWriter() *Writer {
	return &Writer{pipeline: p, batches: make([]*batch, len(p.queues))}
}

// Write copies operation into its shard's batch. It blocks while the queue of that shard is full.
func (w *Writer) Write(operation kv.Operation) error {
	shard := keyspace.ShardID(w.pipeline.client.GetShard(operation.Key))
	if w.batches[shard] == nil {
		w.batches[shard], _ = w.pipeline.freeBatches.Get().(*batch)
	}
	b := w.batches[shard]
	keyStart, valueStart := len(b.data), len(b.data)+len(operation.Key)
	b.data = append(append(b.data, operation.Key...), operation.Value...)
	operation.Key, operation.Value = unsafe.String(unsafe.SliceData(b.data[keyStart:]), len(operation.Key)), b.data[valueStart:]
	b.operations = append(b.operations, operation)
	if len(b.operations) < w.pipeline.batchRowCount && len(b.data) < maxBatchBytes {
		return nil
	}
	return w.flushShard(shard)
}

// Flush passes every incomplete batch to the workers. It does not wait for their commits.
func (w *Writer) Flush() error {
	for shard := range keyspace.ShardID(len(w.batches)) {
		if err := w.flushShard(shard); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) flushShard(shard keyspace.ShardID) error {
	b := w.batches[shard]
	if b == nil {
		return nil
	}
	w.batches[shard] = nil
	select {
	case w.pipeline.queues[shard] <- b:
		return nil
	case <-w.pipeline.ctx.Done():
		return context.Cause(w.pipeline.ctx)
	}
}
