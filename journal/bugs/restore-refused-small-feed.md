# A restore refused a healthy feed with a small limit

**Found by:** independent test of the backup tools.

**Symptom.** A feed with 35 unacknowledged bytes was said to have 200,275, which were another feed's backlog. No shard count helped.

**Cause.** The restore packed all backlogs into segments of 256 KiB, and counted each whole.

**Fix.** It ends a segment at each feed's acknowledged timestamp. Cost: one more row for each feed and shard.

**Test.** `TestRestoreCountsOnlyTheBacklogOfEachFeed`.
