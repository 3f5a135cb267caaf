# The wait of unknown IDs in the generator was not measured

**Found by** an independent review of the tester.

**Symptom and cause.** A worker resolves 8,192 IDs at a time. The others waited in a queue, and their 10 s began when they left it.

**Fix.** A call of `ResolveOutcome` is recorded from its entry into the queue. That alone would fail a correct store whose IDs wait behind those of an unreachable shard. So each shard has its own queue and a share beyond the limit, and an ID without a final answer queues again.

**Cost.** Up to twice as many concurrent resolutions.

**Tests.** `TestWaitInTheResolutionQueueIsMeasured`, `TestUnresolvableIDsDoNotBlockOthers`, `TestSilentShardLeavesResolutionsToOthers`.
