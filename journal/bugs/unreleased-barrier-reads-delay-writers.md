# Unreleased barrier reads delay every write of a key

**Found by:** review of the read role's limits.

**Symptom.** A client of the binary protocol with the read token arms barrier reads in a loop, and releases none. The [median write of the covered key](../suspected-limits.md#what-a-read-token-can-delay) took 23 ms instead of 1.8 ms. All committed.

**Cause.** Each barrier defers a decision until its timeout of 20 ms to 1 s. Unlike snapshots, barrier reads have no budget for that time.

**The promise holds.** The manual allows a failed reader to delay the writers of its keys by 20 ms to 1 s. Overlapping barriers do not add up, because a deferred decision keeps its timestamp.

**Open: the attempt failed.** Each leader got a token bucket, with a burst of 1 s, for the time for which barrier reads defer decisions. It refused further barriers, and the expected failure passed. But honest distant readers spend that bucket too, and then take locks. One simulation each, of 10 s on three shards: 1,000 purchases and 100 exact reads a second of two hot rows, from eight readers with 16 ms added to their round trip.

| Limit on deferrals | p99 of purchases | p99 of reads |
|---|--:|--:|
| None | 24 ms | 116 ms |
| 50% of the time | 34 ms | 288 ms |
| 2% | 29 ms | 173 ms |

So the budget slows both without any misuse, and one client could keep it spent for all readers. Readers without the added delay were unaffected.

Charging only unreleased barriers is no fix: a client that releases just before the timeout causes the same delay, and sends the same messages as those honest readers. A budget for each connection is evaded by more connections, and one for each token is the shared budget for all services that use `read.token`.

What would end it is a barrier that a leader runs for the reader, so that no client decides how long a deferral lasts. That would also shorten the deferrals of distant readers. It has not been built.

**Tests.** `TestOverlappingUnreleasedBarrierReadsDeferACommitOnce`, and the expected failure `TestKnownIssueUnreleasedBarrierReadsDeferEveryCommit`.
