# The advice for a feed whose creation was lost did not work

**Found by:** independent check of client histories.

**Symptom.** After a shard lost the creation of a feed, reads said "repeat its creation or deletion". The repeated creation failed.

**Cause.** The other shards had started the feed at an earlier timestamp. The refusal is correct: the shard's transactions since then would be missing.

**Fix.** The error, the warning and the manual say to delete the feed first if a shard has lost commits.

**Test.** None, because only text changed. On real processes, a deletion and a creation gave a working feed in 8 of 8 cases of a lost creation or deletion.
