package commit

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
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

// inDoubtHolder is a branch or a member.
type inDoubtHolder struct {
	id        protocol.AttemptID
	startTime time.Duration
	listKeys  func() []string
}

// ListInDoubtAttempts describes the oldest in-doubt attempts, and returns the number of all. limit bounds every list.
func (m *Manager) ListInDoubtAttempts(now time.Duration, limit int) (attempts []InDoubtAttempt, count int) {
	inDoubt := m.participant.listInDoubtHolders()
	slices.SortStableFunc(inDoubt, func(a, b inDoubtHolder) int { return cmp.Compare(a.startTime, b.startTime) })
	for _, holder := range inDoubt[:min(len(inDoubt), limit)] {
		keys := slices.Compact(slices.Sorted(slices.Values(holder.listKeys())))
		attempts = append(attempts, InDoubtAttempt{
			Attempt: holder.id.String(), Coordinator: holder.id.GetShard(), AgeMillis: (now - holder.startTime).Milliseconds(), Keys: keys[:min(len(keys), limit)],
		})
	}
	return attempts, len(inDoubt)
}

// ListInDoubtIDs returns the InDoubtAttempt.Attempt of all in-doubt attempts.
func (m *Manager) ListInDoubtIDs() (ids []string) {
	for _, holder := range m.participant.listInDoubtHolders() {
		ids = append(ids, holder.id.String())
	}
	return ids
}

// listInDoubtHolders returns one holder of each attempt. Those of a repeated prepare have the same keys.
func (p *participant) listInDoubtHolders() (holders []inDoubtHolder) {
	isListed := map[protocol.AttemptID]bool{}
	for _, b := range p.branches.Select(func(b *branch) bool { return b.locks.GetDoubt() != kv.RefusalNone }) {
		holders, isListed[b.id] = append(holders, inDoubtHolder{b.id, b.startTime, b.listKeys}), true
	}
	for _, g := range p.groups.Select(func(g *memberGroup) bool { return g.doubt != kv.RefusalNone }) {
		for index := range g.listUndecided() {
			if id := g.getAttemptID(index); !isListed[id] {
				holders, isListed[id] = append(holders, inDoubtHolder{id, g.startTime, func() []string { return g.listKeys(index) }}), true
			}
		}
	}
	return holders
}

func (g *memberGroup) listKeys(index int) (keys []string) {
	for _, reservation := range g.getReservations(index) {
		keys = append(keys, keyspace.DescribeKey(reservation.GetEntry().Key))
	}
	return keys
}

func (b *branch) listKeys() (keys []string) {
	for index := range b.locks.Steps {
		keys = append(keys, keyspace.DescribeKey(b.locks.Steps[index].Key))
	}
	for _, read := range b.locks.Reads {
		keys = append(keys, strings.Clone(read.Key))
	}
	if transactionID, found := strings.CutPrefix(b.locks.OutcomeKey, keyspace.OutcomePrefix); found {
		keys = append(keys, "outcome of "+transactionID)
	}
	return keys
}
