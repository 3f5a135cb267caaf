package runner

import (
	"runtime"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/report"
	"github.com/puckett-rail/puckett/internal/tester/workload"
	"github.com/puckett-rail/puckett/kv"
)

// A history does not say which stream a call belongs to, so its streams are the two classes of call.
const transactionStreamIndex, readStreamIndex = 0, 1

// maxTimelineDuration bounds the memory of a timeline.
const maxTimelineDuration = 7 * 24 * time.Hour

var historyStreamNames = [...]string{transactionStreamIndex: "transactions", readStreamIndex: "reads"}

// MeasureHistory returns the figures of the recorded calls. Latency runs from a call's invocation. A history
// has no attempts, shards or reachability, so those figures are 0.
func MeasureHistory(recorded *history.History) map[string]*report.Stream {
	parts := make([]statistics, runtime.GOMAXPROCS(0))
	var group sync.WaitGroup
	for partIndex := range parts {
		part := &parts[partIndex]
		part.timeout, part.streams = recorded.Metadata.Timeout, make([]streamStatistics, len(historyStreamNames))
		group.Go(func() {
			var record history.Record
			for chunkIndex := partIndex; chunkIndex < recorded.GetChunkCount(); chunkIndex += len(parts) {
				recorded.VisitChunk(chunkIndex, history.CallKinds&^history.QueryKinds, &record, func() { part.addRecord(&record) })
			}
		})
	}
	group.Wait()
	for index := range parts[1:] {
		parts[0].mergeStatistics(&parts[index+1])
	}
	streams := map[string]*report.Stream{}
	for index, name := range historyStreamNames {
		if stream := parts[0].streams[index].buildStreamReport(&workload.Stream{}); stream.Offered > 0 {
			stream.MeanAttempts, stream.MaxAttempts = 0, 0
			streams[name] = stream
		}
	}
	return streams
}

func (s *statistics) addRecord(record *history.Record) {
	switch {
	case record.Kind == history.KindBounds && record.IsIdle:
		// These reads follow the run.
	case record.Invoked < 0, record.Completed < record.Invoked, record.Completed > maxTimelineDuration,
		record.Outcome.Status > kv.StatusPending, record.Outcome.Refusal > kv.RefusalInDoubt:
		// Only a file that no run wrote has such values.
	case history.TransactionKinds.Contains(record.Kind):
		s.streams[transactionStreamIndex].addOutcome(record.Invoked, record.Completed, &record.Outcome, s.timeout, false)
	default:
		s.streams[readStreamIndex].addOutcome(record.Invoked, record.Completed, &kv.Outcome{Status: kv.StatusCommitted}, s.timeout, false)
	}
}
