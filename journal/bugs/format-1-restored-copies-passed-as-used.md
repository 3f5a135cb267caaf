# After a restore by format 1, exchanged addresses served old data

**Found by:** independent test of the operator's tools.

**Symptom.** Long after the upgrade, machines rebooted with each other's addresses. All nodes started on the restored copies, a commit was lost, and its retry committed again.

**Cause.** Format 1 restored by running nodes, so each copy looked used. That skipped the [check of the machine](../evidence-for-a-start.md), and also looked like a volume that hosts share.

**Fix.** A committed entry is in the log of a peer. So if a directory here has a commit that all its peers' directories of format 1 lack, those are copies, and the check applies. The upgrade of a healthy shared volume still passes.

**Cost.** A shared volume with one lagging and one empty replica [is refused](shared-volume-refused-with-lost-replica.md).

**Open.** `erasure_time` does not delete these copies. After a first start on the wrong directories, which is a known issue, the original would come to look like a copy, and its erasure would destroy the only record of its commits.

**Test.** `TestRestoredCopyOfFormat1IsRefusedBesideTheDataOfAnotherHost`.
