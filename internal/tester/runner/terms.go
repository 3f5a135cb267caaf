package runner

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/node/admin"
)

// termSpan has the statuses of all nodes at the start and at the end of the streams.
type termSpan struct{ before, after []admin.Status }

func getHighestTerm(replicas []admin.Status) (term uint64) {
	for index := range replicas {
		term = max(term, replicas[index].Term)
	}
	return term
}

// countNewTerms sums the growth of each shard's highest term. It skips a shard that had no status at the start.
// For one that had no leader at the end it uses later, because a node that is down or starting reports no term.
// It returns nil instead of 0 unless it has compared the terms of all shards.
func (s termSpan) countNewTerms(later []admin.Status) *int {
	termCount, isComplete := 0, len(s.after) > 0
	for start := 0; start < min(len(s.after), len(later)); start += keyspace.ReplicaCount {
		end := start + keyspace.ReplicaCount
		first, last := getHighestTerm(s.before[start:end]), getHighestTerm(s.after[start:end])
		if !slices.ContainsFunc(s.after[start:end], func(status admin.Status) bool { return status.IsServing }) {
			last = max(last, getHighestTerm(later[start:end]))
		}
		isComplete = isComplete && first > 0 && last > 0
		if first > 0 && last > first {
			termCount += int(last - first)
		}
	}
	if termCount == 0 && !isComplete {
		return nil
	}
	return &termCount
}
