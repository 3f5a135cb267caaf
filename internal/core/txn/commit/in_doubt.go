package commit

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// InDoubtAttempt is a prepared attempt whose coordinator does not answer, or cannot finish its recovery.
type InDoubtAttempt struct {
	// Attempt is SHARD/TERM/SEQUENCE.
	Attempt     string           `json:"attempt"`
	Coordinator keyspace.ShardID `json:"coordinator"`
	AgeMillis   int64            `json:"age_ms"`
	// Keys are the rows that it blocks.
	Keys []string `json:"keys"`
}

// ListInDoubtAttempts describes the oldest in-doubt attempts, and returns the number of all. limit bounds every list.
func (m *Manager) ListInDoubtAttempts(now time.Duration, limit int) (attempts []InDoubtAttempt, count int) {
	inDoubt := m.participant.listInDoubtBranches()
	slices.SortStableFunc(inDoubt, func(a, b *branch) int { return cmp.Compare(a.startTime, b.startTime) })
	for _, b := range inDoubt[:min(len(inDoubt), limit)] {
		attempts = append(attempts, InDoubtAttempt{
			Attempt: b.id.String(), Coordinator: b.id.GetShard(), AgeMillis: (now - b.startTime).Milliseconds(), Keys: b.listKeys(limit),
		})
	}
	return attempts, len(inDoubt)
}

// ListInDoubtIDs returns the InDoubtAttempt.Attempt of all in-doubt attempts.
func (m *Manager) ListInDoubtIDs() (ids []string) {
	for _, b := range m.participant.listInDoubtBranches() {
		ids = append(ids, b.id.String())
	}
	return ids
}

func (p *participant) listInDoubtBranches() []*branch {
	return p.branches.Select(func(b *branch) bool { return b.locks.GetDoubt() != kv.RefusalNone })
}

func (b *branch) listKeys(limit int) []string {
	var keys []string
	for index := range b.locks.Steps {
		keys = append(keys, keyspace.DescribeKey(b.locks.Steps[index].Key))
	}
	for _, read := range b.locks.Reads {
		keys = append(keys, strings.Clone(read.Key))
	}
	if transactionID, found := strings.CutPrefix(b.locks.OutcomeKey, keyspace.OutcomePrefix); found {
		keys = append(keys, "outcome of "+transactionID)
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return keys[:min(len(keys), limit)]
}
