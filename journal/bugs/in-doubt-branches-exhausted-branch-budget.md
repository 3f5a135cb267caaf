# In-doubt branches exhausted a healthy shard's branch budget

**Found by:** an independent test of the memory limits.

**Symptom.** Two coordinators were cut off with 976 branches of 15 KB in doubt on a third shard. That shard refused all small purchases of unrelated rows until the partition ended.

**Cause.** The [limit on prepared branches](prepared-branches-exhaust-memory.md) was one counter for all coordinators, and in-doubt branches do not return their bytes. No released build had that limit.

**Fix.** Beyond the limit, each coordinator keeps an equal share of another 6 MiB: 128 KiB with 48 shards. Ignoring in-doubt branches would have left the memory unbounded over several partitions.

That still excluded every branch above the share, also that of an expiry. So up to 6 MiB in doubt do not count against a coordinator that answers. And a branch is always accepted if all others of its size class are in doubt and none
is its coordinator's, so no number of partitions excludes a healthy coordinator. A fixed share that fits the largest branch was rejected: plain load could fill its 96 MiB.

**Cost.** During a partition, each size class can have 6 MiB more. Each further coordinator that is cut off later can add one branch.

**Test.** The tests named `TestInDoubtBranches*`, and `TestSuccessivePartitionsLeaveOneBranchForEachCoordinator`.
