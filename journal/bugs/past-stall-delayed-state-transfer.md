# A past disk stall delayed a state transfer that every commit needed

**Found by** simulation 9003535 of [the release check](../release-check.md).

**Symptom.** A follower's disk stalled, and recovered. Within the next 5 s another replica failed. The shard had a leader and a healthy majority, and committed nothing until those 5 s had passed.

**Cause.** A replica reports a stall for 5 s after its end, so that it does not become leader at once. The leader also started no state transfer to such a follower, even when it had no other.

**Fix.** While a commit waits, only a stall that is still in progress prevents a state transfer.

**Test.** `TestRecoveredDiskReceivesAStateTransferThatCommitsNeed`. Its longest stall was 5.05 s before the fix.
