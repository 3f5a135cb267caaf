# In-doubt branches exhausted a healthy shard's branch budget

**Found by:** an independent test of the memory limits.

**Symptom.** Two coordinators were cut off with 976 branches of 15 KB in doubt on a third shard. That shard refused all small purchases of unrelated rows until the partition ended.

**Cause.** The [limit on prepared branches](prepared-branches-exhaust-memory.md) was one counter for all coordinators, and in-doubt branches do not return their bytes. No released build had that limit.

**Fix.** Beyond the limit, each coordinator keeps an equal share of another 6 MiB: 128 KiB with 48 shards. Ignoring in-doubt branches would have left the memory unbounded over several partitions. A branch above that share is still refused while in-doubt branches fill its size class.

**Open.** A prepared branch cannot be dropped, so with bounded memory some amount in doubt must exclude others. Only a fixed share for each coordinator avoids that, and a share must fit
the largest branch: 96 MiB with 48 shards, which each checkpoint copies several times. `TestInDoubtBranchesAdmitBranchesAboveTheReservedShare` is an expected failure.

**Test.** `TestInDoubtBranchesLeaveBranchBytesForOtherCoordinators`.
