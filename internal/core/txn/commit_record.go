package txn

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/kv"
)

// A recordCommit refers to an intent or prepare record, so that a transaction's ID and values are logged once.
// Every replica derives rows from that record: the result of each step for which isValueStep is true, in
// order, and the outcome row of an intent. Any other change is in a row record. Those end the batch, and have
// the final state of their rows, so they correctly overwrite a derived row.

// isValueStep reports whether a successful operation leaves a bytes row with operation.Value.
func isValueStep(operation *kv.Operation) bool {
	return operation.Kind == kv.OperationPut || operation.Kind.IsHoldKind() && operation.Kind != kv.OperationExtendHold
}

// commitRecord logs a recordCommit for the intent or prepare record at index.
func (log *batchLog) commitRecord(index recordIndex, timestamp uint64) {
	log.open.data = codec.AppendUint(codec.AppendUint(append(log.open.data, byte(recordCommit)), uint64(index)), timestamp)
	log.scheduleBatch(lazyFlushDelay)
}

// commitScratch is the memory in which applyCommit decodes a record.
type commitScratch struct {
	intent intentRecord
	branch lock.Request
}

// applyCommit forgets a prepare record, and turns an intent into a decision.
func (s *replicatedState) applyCommit(r *codec.Reader, rows rowstore.Rows) {
	index, timestamp := r.ReadUint(), r.ReadUint()
	if index >= uint64(len(s.records)) {
		r.Fail()
		return
	}
	switch content, intent := &s.records[index], &s.commitScratch.intent; content.kind {
	case recordPrepare:
		body := codec.NewReader(content.body)
		if readPrepareHeader(&body); !s.putValues(&body, timestamp, rows) {
			r.Fail()
		}
		*content = record{kind: recordForget}
	case recordIntent:
		body := codec.NewReader(content.body)
		intent.readFrom(&body)
		if branch := codec.NewReader(intent.branchRequest); body.Finish() != nil || !s.putValues(&branch, timestamp, rows) {
			r.Fail()
			return
		}
		intent.outcome.Timestamp = timestamp
		s.rowScratch = format.AppendOutcome(s.rowScratch[:0], &intent.outcome)
		rows.Put(s.commitScratch.branch.OutcomeKey, s.rowScratch)
		content.kind, content.commitTimestamp = recordDecision, timestamp
	default:
		r.Fail()
	}
}

// putValues writes the value steps of the branch request that r reads. It returns false if that is malformed.
func (s *replicatedState) putValues(r *codec.Reader, timestamp uint64, rows rowstore.Rows) bool {
	branch := &s.commitScratch.branch
	branch.Steps, branch.Reads = branch.Steps[:0], branch.Reads[:0]
	if readBranchRequest(r, branch, nil); r.Finish() != nil {
		return false
	}
	for index := range branch.Steps {
		if step := &branch.Steps[index]; isValueStep(&step.Operation) {
			s.putValue(rows, step.Key, step.Value, timestamp)
		}
	}
	// The steps would retain the memory of their batch.
	clear(branch.Steps)
	clear(branch.Reads)
	return true
}

// getBody returns the body that content.kind describes.
func (content *record) getBody() []byte {
	if content.commitTimestamp == 0 {
		return content.body
	}
	r, intent, result := codec.NewReader(content.body), intentRecord{}, decisionResult{timestamp: content.commitTimestamp, isCommitted: true}
	intent.readFrom(&r)
	body := result.appendTo(intent.id.appendTo(nil))
	for _, shard := range intent.participants {
		body = codec.AppendUint(body, uint64(shard))
	}
	return body
}
