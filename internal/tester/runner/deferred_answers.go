package runner

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

// Recording an answer takes as much CPU time as generating its request, and the generator shares its cores with the nodes. So
// for most purchases a worker keeps only the request's number, the times and the outcome until the streams have ended.
// See journal/purchase-cost.md.

// deferredChunkBytes is the size of a chunk of answers, and maxDeferredAnswerBytes that of a typical one at most.
const deferredChunkBytes, maxDeferredAnswerBytes = 256 << 10, 256

// deferAnswer reports whether recordDeferredAnswers is going to add the answer to the history and the statistics.
func (w *worker) deferAnswer(c *call) (isDeferred bool) {
	kind := c.request.Stream.Kind
	isPlainPurchase := (kind == workload.KindPurchase || kind == workload.KindSeatPurchase) && !c.request.IsInteractive()
	if !isPlainPurchase || c.role != roleScheduled || c.err != nil || !isAnswered(c.outcome.Status) || c.outcome.IsDuplicate || !w.mayDeferAnswers {
		return false
	}
	if count := len(w.deferredChunks); count == 0 || len(w.deferredChunks[count-1]) > deferredChunkBytes-maxDeferredAnswerBytes {
		w.deferredChunks = append(w.deferredChunks, make([]byte, 0, deferredChunkBytes))
	}
	chunk := &w.deferredChunks[len(w.deferredChunks)-1]
	data := codec.AppendInt(codec.AppendUint(*chunk, uint64(c.request.Number)), int64(c.dueTime))
	data = codec.AppendInt(codec.AppendInt(data, int64(c.interval.Invoked-c.dueTime)), int64(c.interval.Completed-c.interval.Invoked))
	if *chunk = format.AppendOutcome(codec.AppendCount(data, c.outcome.AttemptCount), &c.outcome); c.outcome.Status == kv.StatusCommitted {
		w.statistics.commitCount++
	}
	return true
}

// recordDeferredChunk generates the requests of chunk again.
func (w *worker) recordDeferredChunk(chunk []byte) error {
	c, r := newCall(w), codec.NewReader(chunk)
	for r.HasMore() {
		number := workload.RequestNumber(r.ReadUint())
		c.dueTime = time.Duration(r.ReadInt())
		c.interval.Invoked = c.dueTime + time.Duration(r.ReadInt())
		c.interval.Completed = c.interval.Invoked + time.Duration(r.ReadInt())
		c.outcome = kv.Outcome{AttemptCount: int(r.ReadUint())}
		format.ReadOutcome(&r, &c.outcome)
		if err := w.generator.GenerateRequest(w.clock.getRequestKey(number, c.dueTime), &c.request); err != nil {
			return err
		}
		w.shards = w.shards[:0]
		w.recordTransaction(c, false)
		w.countAnswer(c)
	}
	return r.Finish()
}

// recordDeferredAnswers uses all cores, once workers have stopped. The statistics of the answers are in the workers that it returns.
func recordDeferredAnswers(workers []*worker, recorded *history.History) ([]*worker, error) {
	var chunks [][]byte
	for _, current := range workers {
		chunks, current.deferredChunks = append(chunks, current.deferredChunks...), nil
	}
	// Each recorder and each set of statistics takes some megabytes.
	const chunksPerRecorder = 16
	recorders := make([]*worker, min(runtime.GOMAXPROCS(0), (len(chunks)+chunksPerRecorder-1)/chunksPerRecorder))
	failures := make([]error, len(recorders))
	var takenCount atomic.Int64
	var group sync.WaitGroup
	for index := range recorders {
		recorders[index] = newWorker(workers[0].load, workload.Partition{Count: 1}, recorded.NewRecorder())
		group.Go(func() {
			for next := takenCount.Add(1) - 1; next < int64(len(chunks)) && failures[index] == nil; next = takenCount.Add(1) - 1 {
				failures[index], chunks[next] = recorders[index].recordDeferredChunk(chunks[next]), nil
			}
		})
	}
	group.Wait()
	return recorders, errors.Join(failures...)
}
