package env

import (
	"github.com/puckett-rail/puckett/internal/base/histogram"
)

// StageLatencies divides the latency of decided transactions. Admission, AllVotes and Decision add up to
// Status.CommitLatency. EntryWait and Replication are a participant's part of OneVote, and the rest of that is transit.
type StageLatencies struct {
	// Admission runs from the arrival at the coordinator to the last attempt's prepares. It includes the coordinator's own locks.
	Admission histogram.Latency `json:"admission"`
	// AllVotes runs from those prepares to the last vote, and OneVote from one prepare to its vote.
	AllVotes histogram.Latency `json:"all_votes"`
	OneVote  histogram.Latency `json:"one_vote"`
	// EntryWait runs from a participant's vote to the proposal of its batch, and Replication from there until the batch is applied.
	EntryWait   histogram.Latency `json:"entry_wait"`
	Replication histogram.Latency `json:"replication"`
	// Decision runs from the last vote to the answer.
	Decision histogram.Latency `json:"decision"`
}

// NamedLatency is one field of StageLatencies.
type NamedLatency struct {
	Name    string
	Latency *histogram.Latency
}

// ListStages returns all fields, in the order of a commit.
func (s *StageLatencies) ListStages() []NamedLatency {
	return []NamedLatency{
		{"admission", &s.Admission}, {"all_votes", &s.AllVotes}, {"one_vote", &s.OneVote},
		{"entry_wait", &s.EntryWait}, {"replication", &s.Replication}, {"decision", &s.Decision},
	}
}
