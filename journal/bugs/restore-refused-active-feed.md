# `restore` refused a feed that was active in its source

**Found by** an independent test of the operator's tools.

**Symptom.** A feed with 8,473,409 unacknowledged bytes and a limit of 8,388,608 was active, but `restore` refused it at every shard count.

**Cause.** A shard expires a feed by a lower bound, which omits the first segment. `restore` compared the upper bound.

**Fix.** `restore` uses the shard's own predicate, `isOverLimit`, so it refuses exactly the feeds that would expire at the start.

**Limit.** The restored first segment can be shorter than that of the source. A feed above its `--max-bytes` can then still be refused, because it would expire.

**Test.** `TestRestoreRefusesOnlyAFeedThatWouldExpire`. `TestRestoreCountsOnlyTheBacklogOfEachFeed` expected the refusal of a feed that would not have expired, and now asserts the same bounds on the byte count.
