package replica

import "time"

// maxApplyBytes bounds the entries that one Advance applies, so that a replica that is catching
// up still answers messages.
const maxApplyBytes = 1 << 20

// leaderView is the arguments of Engine.SetLeader.
type leaderView struct {
	term      uint64
	leader    int
	isServing bool
}

// publishLeader tells the engine about a change of leader. A leader serves once it has applied an
// entry of its own term, and so everything that earlier leaders committed.
func (r *Replica) publishLeader() {
	view := leaderView{term: r.state.term, leader: r.leader, isServing: r.leadership != nil && r.applied.term == r.state.term}
	if view == r.published {
		return
	}
	if view.isServing {
		r.election.termCount = 0
	} else if view.leader >= 0 {
		r.logger.Info("leader elected", "term", view.term, "leader", view.leader)
	}
	r.published = view
	r.engine.SetLeader(r.now, view.term, view.leader, view.isServing)
}

// applyCommitted passes committed entries to the engine. It pauses while the store is full.
func (r *Replica) applyCommitted() (next time.Duration) {
	for byteCount := 0; r.applied.index < r.state.commit && !r.store.IsFull(); {
		if byteCount >= maxApplyBytes {
			return r.now
		}
		entry := r.log.getEntry(r.applied.index + 1)
		byteCount += len(entry.GetData()) + entryOverheadBytes
		r.applied = position{term: entry.GetTerm(), index: entry.GetIndex()}
		if len(entry.GetData()) > 0 {
			r.engine.Apply(r.now, entry.GetData())
		}
		r.publishLeader()
	}
	return never
}
