# A delayed decision restarted the timeout of a hold

**Found by** an independent history check.

**Symptom.** A partition of 20 s began between the prepare and the decision of an extension of 15 s. The hold then stayed active, with a deadline in the past, for 15 s after the partition had ended.

**Cause.** The hold's shard started its timer when it applied the decision.

**Fix.** The decision has the coordinator's time from its first prepare to the decision. The participant adds that to the arrival of the prepare, which gives a moment that is never before the decision.
Both are monotonic clocks. The stored deadline was rejected as the source, because two wrong wall clocks could then end a hold early without a leader change.

**Cost.** Such a decision has a new flag and about 4 more bytes, in format 4.

**Test.** `TestHoldTimeoutRunsFromItsDecisionThroughAPartition`, and the mutations `late-decision-restarts-timeout` and `timeout-starts-at-prepare`.
