# A surge beside exact reads kept the cluster collapsed

**Found by** the independent test of overload.

**Symptom.** After a surge of 5 s beside 14,000 exact reads a second, even purchases of cold rows were refused for 9 to 17 s.

**Cause.** Reads whose barriers were slow took locks on the route counters, read groups queued behind each other, and deferred decisions counted as lock waiters. [The analysis](../read-pauses.md) has each loop.

**Fix.** A read of busy shards repeats its barrier, no read group waits behind a backlog of additions, and the concurrency limit counts deferred decisions.

**Cost.** While a shard is down and the others are busy, exact reads of hot rows wait up to 2 s before they take locks, instead of 500 ms. Under overload, a `Transact` on a hot row can time out where it used to stop that row's sales.

**Tests.** `TestSurgeBesideReadsOfHotRowsRefusesNoPurchase`, `TestLoneRewriteCommitsBesideSlowAdditions`, `TestRewritesCommitBesideDistantAdditions`, `TestExactReadOfBusyShardsTakesLocksOnlyInAnOutage`, `TestShortTimeoutOfAnExactReadDelaysNoOther` and `TestConcurrencyLimitCountsTheDecisionsThatAReadDefers`.

**What remains.** The independent test of this fix starved a lone reader beside a coordinator that is 250 ms away, in two ways. The move to a group 1.6 s later ignores a shorter timeout. And with thousands of local additions a second,
those that the reader stops fill the leader's queue, which then counts as overload. A fix needs a measure of the time that the older additions spent in queues, instead of their age.
