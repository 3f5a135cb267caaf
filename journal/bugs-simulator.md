# Bugs that the simulator found

## A declined Transact saw half of another transaction

**What.** Early hand-off gives a reader the result of an undecided writer W. A `Transact` whose function
returns an error only validates its reads, and validation accepted the handed-off row once W had
committed. The reader could fetch W's result on the hot shard, fetch and validate the old row on another
shard before W's prepare arrived there, and validate the hot shard after W's commit. It then reported
an error that no serial state justifies. Commits were safe, because they lock what they read.

**Found.** 23 of the first 3,000 runs: the rows that a declined transaction read contradicted the
serial order at its timestamp.

**Fix.** `lock.Table.ValidateReads` accepts only rows that were committed when they were fetched.

**Test.** `TestDeclinedTransactionNeverSeesHalfOfAnother`.

## Livelock between deltas of opposite sign

**What.** A counter holds 3. A younger transaction holds +2 and waits on another shard for an older
one, which wants -4 here. The older one can be neither granted nor rejected, so it wounds the younger.
The younger restarted and took its delta lock again before the waiter was evaluated, because only deltas
of the waiter's own sign queued behind it. This repeated every 2 ms, and stalled every request behind them
for seconds.

**Found.** 1 of 60,000 runs: a commit timed out in a cluster without faults.

**Fix.** Once a waiter has wounded a holder, younger deltas of both signs queue behind it. Until then a
refund still passes a waiting purchase.

**Test.** `TestWoundedIncreaseDoesNotOvertakeOlderDecrease`.

## A failed leadership transfer blocked proposals for hours

**What.** A transfer's timeout grows with the leader's average commit latency. A clock jump of 4 hours during
one commit entered that average. The same sample made the disk look slow, which started a transfer, and
its `MsgTimeoutNow` was lost. The leader proposes nothing during a transfer. A long pause has the same effect
on a smaller scale.

**Found.** 1 of 100,000 runs: an ID did not resolve within 10 s of healing.

**Fix.** Both averages limit their samples. The regression test also showed a leader resigning after
a jump, because its followers seemed silent; it now skips that check when its own heartbeat is late.

**Test.** `TestFailedTransferResumesProposalsAfterClockJump`.

## A candidate's clock jump became its followers' election timeout

**What.** A new leader's average commit latency starts from the duration of its election, limited by the candidacy's deadline, and extends
its followers' timeouts. But that deadline is postponed while the candidate's vote is being synced. A clock jump of 7 minutes at that moment
therefore counted in full, and after the leader's crash the only electable replica waited for over a minute. A pause or a stalled disk does the same.

**Found.** 1 of 100,000 runs: an ID did not resolve within 10 s of healing.

**Fix.** The limit is the term's first deadline.

**Test.** `TestClockJumpOfCandidateDoesNotDelayNextElection`.

## 100,000 simulations of the third format

Fifteen failed, none within the seeds that CI runs.

- **One release was rejected on its reversal after its hold had expired** (seed 59289). A transaction with reads skipped the recheck of such a failure, because the check of the hold's end row was assumed to fail first.
  But a shard evaluated the rows that were read first, and kept its first failure. It now keeps that of the lowest operation.
  The first fix made these transactions recheck too. That gave the rejection the timestamp of the last probe, at which the counter was no longer locked (seed 14262).
- **Thirteen were false alarms.** The store now rejects a `check_absent` or a stale version on a counter while additions continue, so their timestamps need not follow real time. The checker's scheduler still kept that order. It may now
  exchange them, and the final replay verifies the result as before.
- **One was a wrong liveness check** (seed 73411). The median wall clocks of three shards were a year ahead, so their retention cutoffs rose at the limit of four times real time, and each leader logged one every 250 ms.
  A follower applies the last entry at the next heartbeat, up to 100 ms later, and those intervals of the three shards covered all time. The check required all logs to be applied at one instant. It still requires
  all nodes to be free of transactions together, but within that period each shard may catch up at its own instant, at which its digests are taken. `TestShardsThatLogTheirRetentionCutoffAreIdle` has the schedule.

## A delayed creation survived the deletion of its feed

**What.** A deletion lists the feeds, and then deletes up to the highest `RecordingStart` that it saw. Only that second round changed the epoch
that invalidates earlier creations. A request of a timed-out creation that reached a shard between the rounds added the feed with a higher
`RecordingStart`. The deletion then succeeded and left an incomplete feed, and a creation with another definition was invalid.

**Found.** 2 of about 205,000 runs (seeds 153366 and 198976 at 57c6e31).

**Fix.** A deletion first sends every shard a deletion with `Start` 0, which only changes the epoch. Every earlier creation is then either listed or superseded.
It costs one round. Repeating the deletion until the list is empty was rejected: one call could then delete two successive feeds.

**Test.** `TestRuleDelayedCreationDoesNotSurviveADeletion`. The added round changes the schedules of both seeds, so they no longer test this.

## State transfers repeated indefinitely

**What.** During a state transfer the leader kept at most 8 times `retained_log_bytes` before its checkpoint. With that option at 1, transfers of 2 s,
a checkpoint about every 2 s and an entry every 0.94 s, the entries after each transfer were truncated before it ended. The default has the same defect
for a shard whose transfer lasts longer than 1 GiB of log takes to write.

**Found.** 1 of about 205,000 runs (seed 31305 at 57c6e31): two followers were not ready 10 s after healing.

**Fix.** The limit is at least the bytes that the transfer has sent, so it grows with the transfer's duration, and suffices while the transfer is faster than the log grows.
The cost is that the leader's log can temporarily reach the size of the shard. Unlimited retention was rejected, because a slow follower could fill the leader's disk.
A follower whose transfer is slower than the log grows can still need another one.

**Test.** `TestLeaderRetainsAsManyLogBytesAsItsStateTransferSent`, in which the leader started 9 transfers in 30 s without the fix.
