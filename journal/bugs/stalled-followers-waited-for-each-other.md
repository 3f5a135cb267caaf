# Two damaged followers waited for each other

**Found by** two independent tests of [repairs](../repair.md), before their release.

**Symptom.** The compactions of both followers failed, so their stores filled and they stopped applying the log. Neither became ready, and each repair waited for the other beside an intact leader.

**Cause.** A repair required two ready peers. The shard needs less during a repair: the source, and a peer that acknowledges entries.

**Fix.** A damaged peer also counts if it only has yet to apply its log, which its status now says in `is_only_applying`. The announcement of a repair still keeps both from stopping at once.

**Tests.** `TestOnlyADamagedPeerCompletesAQuorumBeforeItHasAppliedItsLog` and `TestFollowerWithAFullStoreIsOnlyApplying`.
