# Two fast wall clocks expired a restored hold

**Found by** the independent test of backups and imports.

**Symptom.** A restored cluster started with correct clocks. Two clocks then jumped ahead and the leader was killed. A hold of one hour expired at once, and its confirmation was rejected.

**Cause.** A hold from the change log has no deadline on the [hold clock](../hold-clock.md), and neither has one of formats 1 to 4. A new leader then trusted the wall clocks alone.
A hold from the full copy had the deadline of its source's hold clock, which is behind by all the outages of that shard, and so protected just as little.

**Fix.** A restore removes the source's clock deadline. A hold without one uses its wall deadline on the hold clock, which starts at a wall clock.

**Limit.** At the first start of a restored cluster only the wall clocks can say how much time has passed since the backup. A hold that is overdue by the first leader's clock and by the median expires then.

**Test.** `TestFastWallClocksDoNotExpireARestoredHold`, which fails without either half of the fix.
