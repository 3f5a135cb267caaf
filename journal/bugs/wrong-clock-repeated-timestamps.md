# Wrong clocks repeated timestamps after accepted losses (partly open)

**Found by** a review of accepted losses.

**Symptom.** In a simulation, a history was lost whole, and the next began at or below its timestamps. The shard's clocks were behind, or had been ahead at the earlier loss.

**Cause.** The first timestamp depended only on the leader's wall clock and on the log, which has nothing of the lost history.

**Fix and cost.** The number of a history is recorded outside the log, and always rises. If that number or the log shows that the wall clock is behind, the first timestamp rises with the number. It can then be 35 minutes above the log, instead of 17.

**Open.** A history can have timestamps from a clock that was ahead of the one that numbered it: its leader's, or that of another shard after a loss of its own. If it is lost whole, neither the log nor the number bounds them. Only the other shards may know them, and a shard that waited for all of those would not recover during their outage. Timestamps that only clients have seen are known to no node.

**A failed attempt.** The first timestamp was derived from the history's number alone. That passed the expected failure below in 18 of 18 simulations. But two shards that accept a loss in the same minute can choose the same number, and the second may have lost timestamps that it had from the first. With correct clocks, 2 of 18 such simulations then repeated a timestamp, and none without the change.

**Test.** `TestAcceptedLossOfAWholeHistoryRepeatsNoTimestamp`. `TestKnownIssueCorrectedClockLowersTimestampsAfterALoss` is expected to fail.
