# The waiters of one row exhausted a shard's branch budget

**Found by:** an independent test of the memory limits.

**Symptom.** 840 transactions of 15 KB waited for an abandoned lock, and the shard refused small purchases of other rows as `overloaded`.

**Cause.** The [limit on prepared branches](prepared-branches-exhaust-memory.md) also counted waiting ones, and two coordinators together admit more waiters of one key than it allows. No released build had that limit.

**Fix.** Waiting branches get half of the budget, or three quarters if they have at most 1 KiB. Beyond that, only a branch that would itself wait is refused.

**Test.** `TestWaitersOfOneRowLeaveBranchBytesForOtherRows`.
