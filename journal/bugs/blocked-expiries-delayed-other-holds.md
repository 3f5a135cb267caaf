# During an outage, holds on healthy shards expired late

**Found by** the independent test of limits.

**Symptom.** 150,000 overdue holds needed a shard that was down. For as long as the outage lasted, holds with a similar timeout that needed only a healthy shard expired 6 s late.

**Cause.** A refused expiry was due again after 200 ms, in the same queue as the others, and used up their starts.

**Fix.** An expiry whose reversal needs a silent shard is parked until that shard answers or the shard map changes. Parked timers lie in ordinary buckets, so a confirmation cancels one as usual, and one step resumes a whole class. They still count as overdue.

A separate queue for retries was rejected: it would still spend up to half of the starts, and mix the holds of a shard that has returned with those of one that has not.

**Limit.** An expiry that only waits for a lock in doubt is still repeated every 200 ms.

**Test.** `TestExpiriesThatNeedASilentShardDelayNoOther`, and two mutations.
