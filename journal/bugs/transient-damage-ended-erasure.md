# A transient read failure ended the periodic rewrite

**Found by** the independent test of [repairs](../repair.md), before their release.

**Symptom.** A block was unreadable for a few seconds while the repair waited for a peer. The scrub then cleared the damage, but deleted values stayed in that replica's tables beyond `erasure_time`.

**Cause.** The endless loops of the rewrite and of the consolidation ran as optional jobs, which end at the first damage. Only a replacement of the store started them again.

**Fix.** Each loop tolerates damage in one round, and continues with the next.

**Test.** `TestPeriodicRewriteContinuesAfterTransientDamage`.
