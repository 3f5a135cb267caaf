# An open snapshot was reported as expired

**Found by** an independent test of the transaction protocol.

**Symptom.** A leader was killed just after `OpenSnapshot`, and restarted at once. A read failed with "snapshot expired", and a later one succeeded. A backup's pages had the same defect.

**Cause.** No replica had applied the committed open record yet, and such a replica answered like one that has lost its view. Three of those answers were final.

**Fix and cost.** A replica reports a lost view only for a cut that it lists as open. Otherwise it answers `in_doubt`. If no replica has the view and one is in doubt, the session asks the leader, which reports a closed cut only after a batch has confirmed its leadership. The call continues while the cut is open. A read of a closed cut can take one more request, and ends as `unavailable` while the shard has no leader.

**Rejected.** A follower's clock cannot decide it, because the barrier advances the clock before the record is logged. The first scenario deferred acknowledgements, and passed without the fix; the present one drops the messages that announce the commit.

**Test.** `TestRuleOpenCutSurvivesReplicasThatLag`, `TestRuleClosedCutEndsItsReads`, and the mutation `lagging-replica-has-lost-the-cut`.
