# The upgrade of a shared volume was refused with one lagging and one empty replica

**Found by:** independent test of upgrades.

**Symptom.** Two hosts of format 1 were refused as swapped. The error advised deleting directories, among them the only current replica.

**Cause.** The [check for restored copies](format-1-restored-copies-passed-as-used.md) took one outdated peer as proof that the peers run elsewhere. But the other peer may have lost the commit with its directory.

**Fix.** Both peers need an initialized log that lacks the commit, as a restore of format 1 leaves. An absent log, or one that a node recreated on an empty directory, is no proof.

**Cost.** A machine from which exactly one of the two restored copies of each shard was deleted has the same directories as that volume, so the remaining copy passes. The README lists that under directories that an earlier release left.

**Test.** `TestRestoredCopyOfFormat1IsRefusedBesideTheDataOfAnotherHost`.
