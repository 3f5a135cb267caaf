package transact

import (
	"slices"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

// A rerun fetches all the keys of the previous attempt in one round. It then enters all lock queues together, instead
// of holding one key while it waits for the next.
//
// A prefetched row enters the read set only when the function requests it. The read set affects the result: a
// put_counter on a key in it updates the counter instead of replacing it.

// maxPrefetchCount limits the keys that a rerun fetches before its function asks for them.
const maxPrefetchCount = 64

type prefetchedRow struct {
	row   kv.Row
	token lock.ReadSetToken
}

// appendPrefetchKeys appends the other keys of the previous attempt to keys, if this is the attempt's first fetch.
func (a *Attempt) appendPrefetchKeys(keys []string) []string {
	previousReads := a.transaction.previousReads
	if len(a.record.Reads) > 0 || len(previousReads)+len(keys) > maxPrefetchCount {
		return keys
	}
	for _, read := range previousReads {
		if !slices.Contains(keys, read.Key) {
			keys = append(keys, read.Key)
		}
	}
	return keys
}

// storePrefetchedRows moves the stamps of keys, which have just been fetched with rows, out of the read set.
func (a *Attempt) storePrefetchedRows(keys []string, rows []kv.Row) {
	if len(keys) == 0 {
		return
	}
	reads := &a.transaction.reads
	a.prefetchedRows = make(map[string]prefetchedRow, len(keys))
	reads.stamps = slices.DeleteFunc(reads.stamps, func(stamp lock.ReadStamp) bool {
		index := slices.Index(keys, stamp.Key)
		if index >= 0 {
			a.prefetchedRows[stamp.Key] = prefetchedRow{rows[index], stamp.Token}
		}
		return index >= 0
	})
}

// usePrefetchedRow adds key to the read set if it has a prefetched row.
func (a *Attempt) usePrefetchedRow(key string) {
	if prefetched, found := a.prefetchedRows[key]; found && a.fetchErr == nil {
		reads := &a.transaction.reads
		reads.stamps = append(reads.stamps, lock.ReadStamp{Key: key, Token: prefetched.token})
		a.addRead(key, prefetched.row)
		delete(a.prefetchedRows, key)
	}
}

// releasePrefetchedShards releases the advisory locks on the shards that have no key of the read set, and keeps those
// shards from coordinating the commit.
func (a *Attempt) releasePrefetchedShards() {
	if len(a.prefetchedRows) == 0 {
		return
	}
	router, reads := a.transaction.runner.router, &a.transaction.reads
	isUnused := func(shard keyspace.ShardID) bool {
		return !slices.ContainsFunc(reads.stamps, func(stamp lock.ReadStamp) bool { return router.GetKeyspace().GetShard(stamp.Key) == shard })
	}
	for _, shard := range reads.lockedShards {
		if isUnused(shard) {
			router.SendRelease(shard, reads.owner)
		}
	}
	if reads.lockedShards = slices.DeleteFunc(reads.lockedShards, isUnused); isUnused(reads.contendedShard) {
		reads.contentionScore = 0
	}
}
