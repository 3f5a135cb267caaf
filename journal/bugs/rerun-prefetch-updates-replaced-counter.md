# A rerun of `Transact` returned held seats to an overwritten counter

**Found by** an independent test of the transaction core.

**Symptom.** A hold had 4 of 10 seats. The first attempt of a `Transact` function read the counter and had a conflict. Its rerun put 10 without reading it.
After the hold's expiry the counter was 14.

**Cause.** A rerun prefetches the keys of the previous attempt, and they all entered the read set. The coordinator treats a `put_counter` on a key of the read set as an
update, to which holds still return their units. So the result depended on an aborted attempt.

**Fix.** A prefetched row enters the read set only when the function requests it. The commit neither validates nor is pinned to a shard that has only unrequested keys, and the session
releases its locks there. A fetch that fails with prefetched keys is repeated without them, because their shard may be unreachable, or their size may exceed the read limit.

**Cost.** One release message for each such shard, and one more round after a failed prefetch. A shard that is merely slow still delays the prefetch.

**Tests.** `TestRerunOmitsUnrequestedKeysFromReadSet` and `TestRerunRepeatsFailedFetchWithoutPrefetchedKeys` in `internal/core/session/transact`.
