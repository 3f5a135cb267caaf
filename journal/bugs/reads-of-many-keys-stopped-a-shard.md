# Reads of many keys stopped a shard

**Found by** the independent test of limits.

**Symptom.** 1,600 concurrent `GetBounds` calls of 4,096 counters, which need only the read role, stopped all commits for up to 14 s and took the leader to 1.5 GiB.

**Cause.** The pacer of reads counted only the values of fetches. Each read that waited for the disk kept a lock entry for every key, and only their number was limited.

**Fix.** The keys of every read count in its [cost](../request-cost.md), and above 128 they have a queue of their own. The reads that have left a queue and wait for the disk have at most 8 MiB.

**Cost.** While small transactions arrive, such reads get 520,000 keys a second from each shard.

**Test.** `TestReadsOfManyKeysAreSpreadOverIterations`.
