# A migration repeated without end, and named no cause

**Found by:** the independent test of the fixes to erasure.

**Symptom.** With `erasure_time=15s` and 600,000 rows under writes, `reshard` began 20 migrations in 46 s, and moved no slot. The previous release took 7 s. In another run, the purge after a handover of 2 million rows kept a deleted value for 14 s with `erasure_time=12s`.

**Cause.** An export is cancelled after a twelfth of `erasure_time`, so that its outbox keeps no deleted value for longer. The purge is paced, and has no deadline.

**Fix.** Only the cause is now reported, in the progress of the command and of the agents. The cancellation stays, because the promise of erasure outranks the progress of a resharding.

**Open.** Halving the slots after a cancellation was not tried. Keys are not ordered by slot, so each attempt still scans the whole shard. Trimming the outbox up to the target's cursor would not help during the copy of the rows, which precedes it.

**Test.** `TestKnownIssueLongMigrationRepeatsWithAShortErasureTime` requires the message, and is expected to fail on the rest.
