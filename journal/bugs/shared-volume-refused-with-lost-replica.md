# The upgrade of a shared volume is refused with one lagging and one empty replica

**Found by:** independent test of upgrades.

**Symptom.** Two hosts of format 1 were refused as swapped. The error advised deleting directories, among them the only current replica.

**Cause.** The [check for restored copies](format-1-restored-copies-passed-as-used.md) takes one outdated peer as proof that the peers run elsewhere. But the other peer may have lost the commit with its directory.

**Failed fix.** The check required an initialized log without the commit from both peers. An independent test then lost a commit: a move changes one peer's path, so machines that exchanged addresses started on restored copies. That change was reverted.

**Why it is open.** A machine with only one of the two restored copies has the same directories as this volume, and would lose commits if it started. The refusal is the safe result for both. The error now advises moving the directories instead of deleting them.

**Test.** Expected to fail: the end of `TestRestoredCopyOfFormat1IsRefusedBesideTheDataOfAnotherHost`.
