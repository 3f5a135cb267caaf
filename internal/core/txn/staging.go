package txn

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/core/flow"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

// valuesPerChunk is the ratio of flow.MinChunkBytes to the smallest value that is staged.
const valuesPerChunk = 512

// valueStager logs the large values of a bulk transaction ahead of it, a chunk at a time, so that no
// small transaction waits behind a large log entry. The transaction's own records and rows then only
// refer to those value records. See journal/client-isolation.md.
//
// A transaction is staged before it asks for any lock, so to the protocol the wait is a network delay.
// A value record has no effect until a row refers to it, and a new leader forgets those without a prepare.
type valueStager struct {
	*environment
	log   *batchLog
	pacer *flow.BulkPacer

	// queue has the requests with values that are not logged yet, in arrival order.
	queue []*stagedRequest
	// chunkBatch, unless it is 0, has the last chunk, which was logged at chunkTime.
	chunkBatch               uint64
	chunkTime, nextChunkTime time.Duration
}

// stagedRequest has the large values that one transaction puts on this shard.
type stagedRequest struct {
	values []stagedValue
	// loggedCount is the number of values that have a record.
	loggedCount int
	// onStaged runs after the last value is logged. onStepDown, which may be nil, runs instead if the term ends first.
	onStaged, onStepDown func()
}

type stagedValue struct {
	key   string
	value []byte
	// position is the index of the put among the steps of a branch.
	position    int
	recordIndex recordIndex
}

func (o *Options) getMinChunkBytes() int { return cmp.Or(o.StagedChunkBytes, flow.MinChunkBytes) }

// isStageable reports whether an operation has a value that is worth a record of its own.
func (o *Options) isStageable(operation *kv.Operation) bool {
	return operation.Kind == kv.OperationPut && len(operation.Value) > o.getMinChunkBytes()/valuesPerChunk
}

// mayStage reports whether a request of byteCount is large, and would delay small transactions.
func (s *valueStager) mayStage(byteCount int) bool {
	return byteCount > s.options.getMinChunkBytes() && s.pacer.IsPacing(s.now)
}

func (s *valueStager) addValue(request *stagedRequest, operation *kv.Operation, position int) {
	if s.options.isStageable(operation) {
		request.values = append(request.values, stagedValue{key: operation.Key, value: operation.Value, position: position})
	}
}

// beginStaging queues request and returns it, unless it has no value.
func (s *valueStager) beginStaging(request *stagedRequest) *stagedRequest {
	if len(request.values) == 0 {
		return nil
	}
	s.queue = append(s.queue, request)
	return request
}

// advanceStaging logs the next chunk if it is due.
func (s *valueStager) advanceStaging() {
	if s.chunkBatch != 0 && s.log.isApplied(s.chunkBatch) {
		s.chunkBatch, s.nextChunkTime = 0, s.now+s.pacer.GetChunkPause(s.now, s.now-s.chunkTime)
	}
	if s.now < s.getNextChunkTime() {
		return
	}
	s.chunkBatch, s.chunkTime = s.log.open.sequence, s.now
	s.log.scheduleBatch(0)
	for byteCount := cmp.Or(s.options.StagedChunkBytes, s.pacer.GetChunkBytes()); byteCount > 0 && len(s.queue) > 0; {
		request := s.queue[0]
		staged := &request.values[request.loggedCount]
		staged.recordIndex = s.log.addRecord(recordValue, staged.value)
		byteCount -= len(staged.value)
		if request.loggedCount++; request.loggedCount == len(request.values) {
			s.queue = slices.Delete(s.queue, 0, 1)
			request.onStaged()
		}
	}
}

// getNextChunkTime returns never while a chunk is in the log, whose progress causes the next call.
func (s *valueStager) getNextChunkTime() time.Duration {
	if len(s.queue) == 0 || s.chunkBatch != 0 {
		return never
	}
	return s.nextChunkTime
}

// releaseRequest ends request in any state. The rows of the open batch may still refer to its values.
func (s *valueStager) releaseRequest(request *stagedRequest) {
	s.queue = slices.DeleteFunc(s.queue, func(other *stagedRequest) bool { return other == request })
	s.log.releaseValues(request.values[:request.loggedCount]...)
}

func (s *valueStager) stepDown() {
	for _, request := range s.queue {
		if request.onStepDown != nil {
			request.onStepDown()
		}
	}
}

// releaseValues forgets value records after the rows of the open batch.
func (log *batchLog) releaseValues(values ...stagedValue) {
	log.open.releasedValues = append(log.open.releasedValues, values...)
	log.scheduleBatch(lazyFlushDelay)
}

// stagedValueIndex finds the released values of one batch by their key.
type stagedValueIndex map[string]*stagedValue

func newStagedValueIndex(values []stagedValue) (index stagedValueIndex) {
	if len(values) > 0 {
		index = make(stagedValueIndex, len(values))
	}
	for position := range values {
		index[values[position].key] = &values[position]
	}
	return index
}

// findValue returns a record with the value of row, or nil.
func (index stagedValueIndex) findValue(key string, row *kv.Row) *stagedValue {
	if len(index) == 0 {
		return nil
	}
	if staged := index[key]; staged != nil && bytes.Equal(staged.value, row.Value) {
		return staged
	}
	return nil
}

// beginStaging returns false if the transaction can start at once. The lease of an advisory lock could
// expire meanwhile.
func (t *transaction) beginStaging() bool {
	c := t.coordinator
	if !c.stager.mayStage(len(t.payload)) || len(c.reader.ownerFetches[t.owner]) > 0 {
		return false
	}
	request := &stagedRequest{onStepDown: func() { c.sendNotLeader(t.replyTo) }, onStaged: func() {
		t.ticket.startTime = c.now
		t.beginAttempt()
	}}
	remainingBytes := len(t.payload)
	for index := range t.operations {
		if operation := &t.operations[index]; c.options.isStageable(operation) {
			remainingBytes -= len(operation.Value)
			if t.keyShards[index] == c.shard {
				c.stager.addValue(request, operation, index)
			}
		}
	}
	t.ticket.isStaged = remainingBytes <= len(t.payload)/2
	t.staged = c.stager.beginStaging(request)
	return t.staged != nil
}

// beginStaging is transaction.beginStaging for a branch.
func (b *branch) beginStaging() bool {
	p := b.participant
	if !p.stager.mayStage(len(b.request)) || len(p.reader.ownerFetches[b.locks.Owner]) > 0 {
		return false
	}
	request := &stagedRequest{onStaged: b.loadRows}
	for position := range b.locks.Steps {
		p.stager.addValue(request, &b.locks.Steps[position].Operation, position)
	}
	b.staged = p.stager.beginStaging(request)
	return b.staged != nil
}

// attachValues gives the steps of a restored branch the values of its records.
func (s *stagedRequest) attachValues(steps []lock.Step, records []record) {
	for index := range s.values {
		staged := &s.values[index]
		if int(staged.recordIndex) >= len(records) || records[staged.recordIndex].kind != recordValue {
			panic(fmt.Sprintf("prepare record refers to record %d, which is not a value", staged.recordIndex))
		}
		staged.key, staged.value = steps[staged.position].Key, records[staged.recordIndex].body
		steps[staged.position].Value = staged.value
	}
	s.loggedCount = len(s.values)
}

// releaseUnusedValues forgets the value records of earlier terms that no restored branch has.
func (p *participant) releaseUnusedValues(records []record) {
	isUsed := map[recordIndex]bool{}
	for _, b := range p.restoredBranches {
		if b.staged != nil {
			for _, staged := range b.staged.values {
				isUsed[staged.recordIndex] = true
			}
		}
	}
	for index, content := range records {
		if content.kind == recordValue && !isUsed[recordIndex(index)] {
			p.log.forgetRecord(recordIndex(index))
		}
	}
}
