package txn

import "github.com/puckett-rail/puckett/kv"

// ListInDoubtIDs returns the InDoubtAttempt.Attempt of all that Status.InDoubtCount counts, so that an
// attempt which blocks several shards can be counted once.
func (e *Engine) ListInDoubtIDs() (ids []string) {
	if e.leader == nil {
		return nil
	}
	for _, b := range e.leader.participant.branches.Select(func(b *branch) bool { return b.locks.GetDoubt() != kv.RefusalNone }) {
		ids = append(ids, b.id.String())
	}
	return ids
}
