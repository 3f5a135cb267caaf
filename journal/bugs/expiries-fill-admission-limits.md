# Expiries that waited for a slow shard stopped the commits of a healthy one

**Found by** an independent test of the transaction core.

**Symptom.** 9,000 holds of shard 0 became due while the shard of their seats had a delay of 150 ms. A commit on shard 0 alone waited 4 to 5 s, until the whole backlog had expired.

**Cause.** Expiries do not wait for admission, so that overload cannot keep seats held. But they counted in its limits: that of the leader, that of lock waits, and that of each participant. Up to 2,048 run at once, and the leader's limit is about 256.

**Fix.** They have their own class, which no limit counts and whose latency does not lower the leader's limit. Their number is still bounded by the expirer, whose groups still follow the latency of all transactions and the clients' queue.
The slowest commit in the same test took 33 ms.

Making expiries wait for a participant's limit was rejected: they would fill it and delay that shard's buyers, and those of a slow shard would delay the expiries of the others.

**Cost.** A leader can have 2,048 expiries in progress in addition to its limit, instead of within it.

**Test.** `TestExpiriesThatWaitForASlowShardDelayNoClient` in `internal/tester/scenarios`.
