package lock

import (
	"cmp"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/kv"
)

// Owner identifies one client call through all its attempts, and orders it among waiters.
type Owner struct {
	// Priority is the client's wall clock at the first attempt, in Unix microseconds. Lower goes first.
	Priority int64
	// Nonce distinguishes calls with equal priority.
	Nonce uint64
}

// CompareAge is negative if o is older than other, and so precedes it in a lock queue.
func (o Owner) CompareAge(other Owner) int {
	return cmp.Or(cmp.Compare(o.Priority, other.Priority), cmp.Compare(o.Nonce, other.Nonce))
}

// ReadSetToken is the opaque state of a row at a fetch. It is valid only under the same leader term, and the same version of the row's slot.
type ReadSetToken struct {
	Term, Timestamp, Count uint64
	SlotVersion            keyspace.MigrationID
}

// ReadStamp is a fetched key with its token.
type ReadStamp struct {
	Key   string
	Token ReadSetToken
}

// FetchedRow is the result of a fetch for one key.
type FetchedRow struct {
	Row   kv.Row
	Token ReadSetToken
	// ContentionScore is 0 for a key in optimistic mode. A transaction pins its commit to the shard of the
	// fetched key with the highest nonzero value.
	ContentionScore uint64
	// IsLocked is true if the caller now holds an advisory lock. A caller that neither commits nor
	// validates on that shard must release it.
	IsLocked bool
}
