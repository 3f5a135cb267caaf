package batchlog

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
	"github.com/puckett-rail/puckett/kv"
)

// valuesPerChunk is the ratio of flow.MinChunkBytes to the smallest value that is staged.
const valuesPerChunk = 512

// Stager logs the large values of a bulk transaction ahead of it, a chunk at a time, so that no
// small transaction waits behind a large log entry. The transaction's own records and rows then only
// refer to those value records. See journal/client-isolation.md.
//
// A transaction is staged before it asks for any lock, so to the protocol the wait is a network delay.
// A value record has no effect until a row refers to it, and a new leader forgets those without a prepare.
type Stager struct {
	*env.Environment
	log   *Log
	pacer *flow.BulkPacer

	// queue has the requests with values that are not logged yet, in arrival order.
	queue []*StagedRequest
	// chunkBatch, unless it is 0, has the last chunk, which was logged at chunkTime.
	chunkBatch               uint64
	chunkTime, nextChunkTime time.Duration
}

// NewStager returns a stager whose chunks follow pacer.
func NewStager(e *env.Environment, log *Log, pacer *flow.BulkPacer) *Stager {
	return &Stager{Environment: e, log: log, pacer: pacer}
}

// StagedRequest has the large values that one transaction puts on this shard.
type StagedRequest struct {
	values []protocol.StagedValue
	// loggedCount is the number of values that have a record.
	loggedCount          int
	onStaged, onStepDown func()
}

func (s *Stager) getMinChunkBytes() int {
	return cmp.Or(s.Options.StagedChunkBytes, flow.MinChunkBytes)
}

// IsStageable reports whether an operation has a value that is worth a record of its own.
func (s *Stager) IsStageable(operation *kv.Operation) bool {
	return operation.Kind == kv.OperationPut && !operation.StoresSelections && len(operation.Value) > s.getMinChunkBytes()/valuesPerChunk
}

// MayStage reports whether a request of byteCount is large, and would delay small transactions.
func (s *Stager) MayStage(byteCount int) bool {
	return byteCount > s.getMinChunkBytes() && s.pacer.IsPacing(s.Now)
}

// BeginStaging queues values and returns their request, or nil if there are none. onStaged runs after the last value
// is logged. onStepDown, which may be nil, runs instead if the term ends first.
func (s *Stager) BeginStaging(values []protocol.StagedValue, onStaged, onStepDown func()) *StagedRequest {
	if len(values) == 0 {
		return nil
	}
	request := &StagedRequest{values: values, onStaged: onStaged, onStepDown: onStepDown}
	s.queue = append(s.queue, request)
	return request
}

// AdvanceStaging logs the next chunk if it is due.
func (s *Stager) AdvanceStaging() {
	if s.chunkBatch != 0 && s.log.IsApplied(s.chunkBatch) {
		s.chunkBatch, s.nextChunkTime = 0, s.Now+s.pacer.GetChunkPause(s.Now, s.Now-s.chunkTime)
	}
	if s.Now < s.GetNextChunkTime() {
		return
	}
	s.chunkBatch, s.chunkTime = s.log.GetOpenSequence(), s.Now
	s.log.ScheduleBatch(0)
	for byteCount := cmp.Or(s.Options.StagedChunkBytes, s.pacer.GetChunkBytes()); byteCount > 0 && len(s.queue) > 0; {
		request := s.queue[0]
		staged := &request.values[request.loggedCount]
		staged.RecordIndex = s.log.AddRecord(protocol.RecordValue, staged.Value)
		byteCount -= len(staged.Value)
		if request.loggedCount++; request.loggedCount == len(request.values) {
			s.queue = slices.Delete(s.queue, 0, 1)
			request.onStaged()
		}
	}
}

// GetNextChunkTime returns never while a chunk is in the log, whose progress causes the next call.
func (s *Stager) GetNextChunkTime() time.Duration {
	if len(s.queue) == 0 || s.chunkBatch != 0 {
		return env.Never
	}
	return s.nextChunkTime
}

// ReleaseRequest ends request in any state. The rows of the open batch may still refer to its values.
func (s *Stager) ReleaseRequest(request *StagedRequest) {
	s.queue = slices.DeleteFunc(s.queue, func(other *StagedRequest) bool { return other == request })
	s.log.releaseValues(request.values[:request.loggedCount]...)
}

// StepDown ends the queued requests.
func (s *Stager) StepDown() {
	for _, request := range s.queue {
		if request.onStepDown != nil {
			request.onStepDown()
		}
	}
}

// releaseValues forgets value records after the rows of the open batch.
func (log *Log) releaseValues(values ...protocol.StagedValue) {
	log.open.releasedValues = append(log.open.releasedValues, values...)
	log.ScheduleBatch(LazyFlushDelay)
}

// stagedValueIndex finds the released values of one batch by their key.
type stagedValueIndex map[string]*protocol.StagedValue

func newStagedValueIndex(values []protocol.StagedValue) (index stagedValueIndex) {
	if len(values) > 0 {
		index = make(stagedValueIndex, len(values))
	}
	for position := range values {
		index[values[position].Key] = &values[position]
	}
	return index
}

// findValue returns a record with the value of row, or nil.
func (index stagedValueIndex) findValue(key string, row *kv.Row) *protocol.StagedValue {
	// A protocol.RecordPutStagedRow has no delta count or creation timestamp.
	if len(index) == 0 || row.HasHadBitOperation() && !mutation.IsActive("staged-row-loses-its-creation") {
		return nil
	}
	if staged := index[key]; staged != nil && (bytes.Equal(staged.Value, row.Value) || mutation.IsActive("staged-value-replaces-later-write") && len(row.Value) > 0) {
		return staged
	}
	return nil
}

// GetValues returns the values in the order of their steps.
func (request *StagedRequest) GetValues() []protocol.StagedValue { return request.values }

// RestoreStagedRequest gives the steps of a restored branch the values that its prepare record refers to.
func RestoreStagedRequest(values []protocol.StagedValue, steps []lock.Step, records []Record) *StagedRequest {
	for index := range values {
		staged := &values[index]
		if int(staged.RecordIndex) >= len(records) || records[staged.RecordIndex].Kind != protocol.RecordValue {
			panic(fmt.Sprintf("prepare record refers to record %d, which is not a value", staged.RecordIndex))
		}
		staged.Key, staged.Value = steps[staged.Position].Key, records[staged.RecordIndex].Body
		steps[staged.Position].Value = staged.Value
	}
	return &StagedRequest{values: values, loggedCount: len(values)}
}
