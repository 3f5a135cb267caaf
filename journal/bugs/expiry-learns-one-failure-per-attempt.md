# Expiries of holds on replaced counters stalled their leader, or never finished

**Found by** an independent test of the transaction core, in three forms. Each had holds of 256 additions whose counters were then overwritten or deleted.

| Case | Symptom before the fix | After it |
|---|---|---|
| 400 holds on their own shard | Commits of up to 4.5 s, and two elections | At most 71 ms, and no election |
| One hold, with a round trip of 10 ms to its rows | It never expired, and could be confirmed at any time | It expires after 0.1 s |
| 2,000 holds on 3 shards | None expired in 200 s, and unrelated commits were refused | All expire, and none is refused |

**Cause.** An attempt ended at its first failed guard, so an expiry needed one attempt for each failed reversal. Each rebuilt all steps, and compared every addition with every failure. A timeout after 5 s discarded the failures.

**Fix.** The lock request of an expiry evaluates all its keys, and the vote lists every failure. The coordinator waits for all votes. An expiry thus takes a probe, an attempt for the failures of its own shard, one for those of all others,
and the commit. It needs more only for a row that has an undecided writer, or that changes meanwhile.

**Cost.** A failed vote can have a list, which belongs to protocol version 5. An attempt that has failed keeps its locks on other shards until the last vote.

**Tests.** `TestExpiryFindsTheFailedReversalsOfAllShardsInOneAttempt` in `internal/tester/scenarios`, and the mutation `expiry-learns-one-failure-of-a-shard`.
