# Partial reads exhausted memory

**Found by** an independent stress test.

**Symptom.** 900 reads that waited for a shard without a leader took a node to 2 GiB.

**Cause.** The rows of the shards that had answered were in no limit until the last shard answered.

**Fix and cost.** A session keeps at most 64 MiB of such values for `Read` and `Fetch`, and as much each for scans and snapshot reads. A round above that discards its rows and fails as `overloaded`, unless it is the only one or has at most 8 KiB. `Read` and `Fetch` first [fetch them again](large-reads-stalled-turns.md). No round waits for memory.

**Test.** `TestSessionLimitsBytesOfPartialReads` and `TestSessionLimitsBytesOfPartialScans`.
