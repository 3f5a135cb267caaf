# A file that followed a shrink had a wrong `next_generation`

**Found by** the independent test of the recovery from a lost cluster file.

**Symptom.** After cancelled growths the value was too low, so the next growth reused the instances of a removed shard and could not finish. With a host's copy of a growth it was too high, so `status` and `finalize` did not follow the next growth.

**Cause.** `applyShrink` added 1 for each skipped epoch. A growth has an epoch but does not raise the value, and a cancellation raises it without an epoch.

**Fix.** The value comes from the latest groups that a node reports, or from the file if that is later. A growth needs its file on the hosts, so each epoch after those groups is a shrink and adds 1. The result is also above the generation of each removed node.

**Cost.** None in requests. If no node that has the file of a growth answers, the value can still differ from that of the lost file.

**Test.** `TestFollowedShrinkHasTheNextGenerationOfTheOriginalFile`.
