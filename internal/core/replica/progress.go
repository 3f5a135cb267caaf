package replica

import "github.com/puckett-rail/puckett/internal/base/codec"

// progress summarizes a replica's disk: its term, and the steps that it has taken in that term.
//
// It never decreases within an incarnation, and a replica cannot raise it without a peer. So a
// replica whose progress is below one that it reported earlier has been rolled back, whatever its
// restart marker says. Every header carries the highest known progress of all three replicas.
type progress struct{ term, stepCount uint64 }

// computeProgress returns the progress of a replica whose log ends at last. The vote is step 1,
// and an entry of the current term is the step after its index. Older entries do not count,
// because the leader may replace them.
func computeProgress(state *durableState, last position) progress {
	if last.term == state.term && last.index > 0 {
		return progress{term: state.term, stepCount: last.index + 1}
	}
	return progress{term: state.term, stepCount: min(state.vote, 1)}
}

func (p progress) isBefore(other progress) bool {
	return p.term < other.term || p.term == other.term && p.stepCount < other.stepCount
}

func (p progress) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, p.term), p.stepCount)
}

func readProgress(reader *codec.Reader) progress {
	return progress{term: reader.ReadUint(), stepCount: reader.ReadUint()}
}
