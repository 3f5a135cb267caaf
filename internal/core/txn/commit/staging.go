package commit

import (
	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/txn/batchlog"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// beginStaging returns false if the transaction can start at once. The lease of an advisory lock could
// expire meanwhile.
func (t *transaction) beginStaging() bool {
	c := t.coordinator
	if !c.stager.MayStage(len(t.payload)) || c.features.AdvisoryLocks.HasFetches(t.owner) {
		return false
	}
	var values []protocol.StagedValue
	remainingBytes := len(t.payload)
	for index := range t.operations {
		if operation := &t.operations[index]; c.stager.IsStageable(operation) {
			remainingBytes -= len(operation.Value)
			if t.keyShards[index] == c.Shard {
				values = append(values, protocol.StagedValue{Key: operation.Key, Value: operation.Value, Position: index})
			}
		}
	}
	if remainingBytes <= len(t.payload)/2 {
		t.ticket.MarkStaged()
	}
	t.staged = c.stager.BeginStaging(values, func() {
		t.ticket.SetStartTime(c.Now)
		t.beginAttempt(1)
	}, func() {
		c.SendNotLeader(t.replyTo)
		t.sendNotLeaderToResentCopy()
	})
	return t.staged != nil
}

// beginStaging is transaction.beginStaging for a branch.
func (b *branch) beginStaging() bool {
	p := b.participant
	if !p.stager.MayStage(len(b.request)) || p.features.AdvisoryLocks.HasFetches(b.locks.Owner) {
		return false
	}
	var values []protocol.StagedValue
	for position := range b.locks.Steps {
		if step := &b.locks.Steps[position]; p.stager.IsStageable(&step.Operation) {
			values = append(values, protocol.StagedValue{Key: step.Key, Value: step.Value, Position: position})
		}
	}
	b.staged = p.stager.BeginStaging(values, b.loadRows, nil)
	return b.staged != nil
}

// releaseUnusedValues forgets the value records of earlier terms that no restored branch has.
func (p *participant) releaseUnusedValues(records []batchlog.Record) {
	isUsed := map[protocol.RecordIndex]bool{}
	for _, b := range p.restoredBranches {
		if b.staged != nil {
			for _, staged := range b.staged.GetValues() {
				isUsed[staged.RecordIndex] = !mutation.IsActive("new-leader-forgets-staged-values")
			}
		}
	}
	for index, content := range records {
		if content.Kind == protocol.RecordValue && !isUsed[protocol.RecordIndex(index)] {
			p.log.ForgetRecord(protocol.RecordIndex(index))
		}
	}
}
