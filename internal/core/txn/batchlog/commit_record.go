package batchlog

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// A protocol.RecordCommit refers to an intent or prepare record, so that a transaction's ID and values are logged once.
// Every replica derives rows from that record: the result of each step for which protocol.IsValueStep is true, in
// order, and the outcome row of an intent. Any other change is in a row record. Those end the batch, and have
// the final state of their rows, so they correctly overwrite a derived row.

// CommitRecord logs a protocol.RecordCommit for the intent or prepare record at index.
func (log *Log) CommitRecord(index protocol.RecordIndex, timestamp uint64) {
	log.open.data = codec.AppendUint(codec.AppendUint(append(log.open.data, byte(protocol.RecordCommit)), uint64(index)), timestamp)
	log.ScheduleBatch(LazyFlushDelay)
}

// commitScratch is the memory in which applyCommit decodes a record.
type commitScratch struct {
	intent protocol.IntentRecord
	branch lock.Request
}

// applyCommit forgets a prepare record, and turns an intent into a decision.
func (s *State) applyCommit(r *codec.Reader, rows rowstore.Rows) {
	index, timestamp := r.ReadUint(), r.ReadUint()
	if index >= uint64(len(s.records)) {
		r.Fail()
		return
	}
	switch content, intent := &s.records[index], &s.commitScratch.intent; content.Kind {
	case protocol.RecordPrepare:
		body := codec.NewReader(content.Body)
		if protocol.ReadPrepareHeader(&body); !s.putValues(&body, timestamp, rows) {
			r.Fail()
		}
		*content = Record{Kind: protocol.RecordForget}
	case protocol.RecordIntent:
		body := codec.NewReader(content.Body)
		intent.ReadFrom(&body)
		if branch := codec.NewReader(intent.BranchRequest); body.Finish() != nil || !s.putValues(&branch, timestamp, rows) {
			r.Fail()
			return
		}
		if !mutation.IsActive("commit-record-keeps-vote-timestamp") {
			intent.Outcome.Timestamp = timestamp
		}
		s.rowScratch = format.AppendOutcome(s.rowScratch[:0], &intent.Outcome)
		rows.Put(s.commitScratch.branch.OutcomeKey, s.rowScratch)
		content.Kind, content.commitTimestamp = protocol.RecordDecision, timestamp
		if mutation.IsActive("commit-record-leaves-no-decision") {
			content.Kind, content.commitTimestamp = protocol.RecordForget, 0
		}
	default:
		r.Fail()
	}
}

// putValues writes the value steps of the branch request that r reads. It returns false if that is malformed.
func (s *State) putValues(r *codec.Reader, timestamp uint64, rows rowstore.Rows) bool {
	branch := &s.commitScratch.branch
	branch.Steps, branch.Reads = branch.Steps[:0], branch.Reads[:0]
	if protocol.ReadBranchRequest(r, branch, nil); r.Finish() != nil {
		return false
	}
	for index := range branch.Steps {
		if step := &branch.Steps[index]; protocol.IsValueStep(&step.Operation) {
			s.putValue(rows, step.Key, step.Value, timestamp)
		}
	}
	// The steps would retain the memory of their batch.
	clear(branch.Steps)
	clear(branch.Reads)
	return true
}

// GetBody returns the body that content.Kind describes.
func (content *Record) GetBody() []byte {
	if content.commitTimestamp == 0 {
		return content.Body
	}
	r, intent, result := codec.NewReader(content.Body), protocol.IntentRecord{}, protocol.DecisionResult{Timestamp: content.commitTimestamp, IsCommitted: true}
	intent.ReadFrom(&r)
	body := result.AppendTo(intent.ID.AppendTo(nil))
	for _, shard := range intent.Participants {
		body = codec.AppendUint(body, uint64(shard))
	}
	return body
}
