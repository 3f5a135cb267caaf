# A slow shard caused a gap in the backup

**Found by** the independent test of the operator's tools.

**Symptom.** While the nodes of one shard delayed their messages by 100 or 250 ms in each direction, `restore --until` refused nearly every time.

**Cause.** From the start of one point to the end of the next there may be at most 3 s. At 250 ms a barrier takes 2.5 s, of which the release round takes 1.5 s, and the reading of the feeds' state took 1.5 to 2.3 s more.
Each point also began with a deferral timeout of 100 ms, and failed several times.

**Fix.**
- The follower keeps the deferral timeout that has succeeded, until a barrier is fast again.
- A point has no transaction invoked after all clocks have advanced. The runner reports that moment through the preview that barrier reads already have. The previous release refuses that preview, and the point then ends with its barrier.
- The state is read beside the next barrier. It extends the point only if that causes no gap, or if a feed or a setting has changed.
- The runner waits longer for the release of a slow shard. Its timeout had been 1.5 s too, so up to 6 barriers in 28 s failed.
- While barriers succeed, the next starts after at most 1.5 s.

**Tried.** The kept timeout and the concurrent state alone sufficed at 100 ms (1.0 s a barrier), but not at 250 ms. Polling the clocks would show the advance only after 2 s, because a leader confirms each answer.

**Cost.** Healthy shards defer their decisions for one round trip to the slow one in each barrier. At a round trip of 500 ms, one sequential writer on a healthy shard spent 9.4 s of 30 s in deferred commits, and 5.1 s before the fix, in one run each. Its median of 3 ms and its maximum of 0.5 s are unchanged.

**What remains.** When such a delay begins, one barrier fails and leaves two gaps of 3 s. At 300 ms the shard lost its leader and was unreachable in the test.

**Test.** `TestSlowShardLeavesSelectableRestorePoints` and `TestPointEndsBeforeItsStateOnlyIfThatShowsNoChange` in `internal/ops/backup`, and the scenario `TestRuleRestorePointHasNoCommitInvokedAfterItsAdvance` with the mutation `restore-point-ends-before-its-advance`.
