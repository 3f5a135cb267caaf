# An expired feed kept recording on other shards

**Symptom.** A feed exceeded `max_bytes` on one shard. The others kept up to that many bytes each, with deleted values beyond `erasure_time`, although no consumer could read them.

**Cause.** Each shard enforced the limit by itself, and a consumer needs every shard of its partition.

**Fix.** A leader with an applied expiry notifies the other shards of its partition once a second, until each has acknowledged it after a batch. The notice is not logged, so each new leader repeats it.
It names the feed's start, and applies by the rule of a deletion, so a delayed one leaves a later feed with the same name.

A feed can expire before the last round of its creation. That round failed without logging the start, so no notice followed (seed 88001574). It now logs it. If that round never reaches the shard, it [asks the others](unstarted-feed-expired-on-one-shard.md).

**Rejected.** The consumer could report the expiry, but a stopped consumer is the usual cause. An expiry of all partitions would discard transactions that the manual promises to deliver.

**Test.** `TestExpiredFeedStopsRecordingOnlyInItsPartition` and `TestRuleDelayedExpiryKeepsALaterFeed`. The simulator requires it of every expired feed, and without the notices it failed within 36 runs.
