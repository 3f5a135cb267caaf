package checker

import (
	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/kv"
)

// A range of counters cannot describe the rows that a bit operation, an add_first or a conditional addition accepts.
// Such an access is modelled: to move it, the scheduler decodes its step again and runs the model.

// accessDetail is the part of an access that only the queues with a modelled access have.
type accessDetail struct {
	// change is that of a modelled accessDelta, or the whole content after an accessExclusive.
	change bitChange
	// template is the row before a modelled access, apart from its counter and content.
	template *history.Row
}

// setModelled classifies the operations on key, if they are modelled. before and after are the rows around their step.
func (a *access) setModelled(operations []history.Operation, key string, before, after *history.Row) bool {
	isModelled, directions := false, 0
	for index := range operations {
		switch operation := &operations[index]; {
		case operation.Key != key:
		case operation.Kind.GetAccess() != kv.AccessDelta || before.Kind == kv.RowAbsent:
			return false
		default:
			isModelled = isModelled || before.Kind == kv.RowBytes || operation.Kind != kv.OperationAdd || operation.HasResultBounds
			directions |= 1 << getOperationDirection(operation)
		}
	}
	if !isModelled {
		return false
	}
	if a.kind = accessRejectedDelta; after.Version.DeltaCount != before.Version.DeltaCount {
		a.kind, a.number = accessDelta, after.Counter-before.Counter
	}
	a.setFlag(flagModelled, true)
	a.setFlag(flagDecrease, directions == 1<<directionDecrease)
	a.setFlag(flagMixed, directions != 1<<directionDecrease && directions != 1<<directionIncrease)
	return true
}

// addDetail appends the detail of a, given the row before it.
func (b *queueBuilder) addDetail(a *access, before *history.Row) {
	var detail accessDetail
	switch {
	case a.kind == accessExclusive:
		detail.change, b.template = bitChange(b.row.Value.Content), nil
	case a.hasFlag(flagModelled):
		if b.template == nil {
			b.template = new(*before)
		}
		detail, b.hasModelledAccess = accessDetail{change: computeBitChange(before.Value.Content, b.row.Value.Content), template: b.template}, true
	}
	b.details = append(b.details, detail)
}

// acceptsState reports whether the access at position is valid on state.
func (s *scheduler) acceptsState(queue *keyQueue, position uint32, state rowState) bool {
	a := &queue.accesses[position]
	if !a.hasFlag(flagModelled) {
		return a.acceptsCounter(state)
	}
	row := *queue.details[position].template
	// The state is that of an earlier row while an exclusive access between them is unscheduled.
	if state.isCounter != (row.Kind == kv.RowCounter) || len(state.content) != len(row.Value.Content) {
		return false
	}
	row.Counter, row.Value.Content = state.value, state.content
	s.history.ReadRecord(s.nodes[a.node].location.getPosition(), &s.record)
	decoded, _ := s.getStep(&s.record)
	return decoded.applyToKey(queue.key, 0, &row) == nil
}

// getNextState returns state after the access at position.
func (q *keyQueue) getNextState(position uint32, state rowState) rowState {
	switch a := &q.accesses[position]; a.kind {
	case accessExclusive:
		if state = (rowState{value: a.number, isCounter: a.hasFlag(flagLeavesCounter)}); q.details != nil {
			state.content = history.Content(q.details[position].change)
		}
	case accessDelta:
		if state.value += a.number; q.details != nil && len(state.content) == q.details[position].getLength() {
			state.content = q.details[position].change.toggleBits(state.content)
		}
	default:
	}
	return state
}

func (d *accessDetail) getLength() int {
	if d.template == nil {
		return 0
	}
	return len(d.template.Value.Content)
}
