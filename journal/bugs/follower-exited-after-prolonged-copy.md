# A continuous backup exited if its feed expired during a later full copy

**Found by:** independent test of the operator's tools.

**Symptom.** A shard was down during the copy after a feed expiry, and another recorded more than `--max-bytes` meanwhile. When the shard returned, the command exited and asked for a higher limit.

**Cause.** Any expiry during a copy counted as proof that the limit is too low.

**Fix.** An established backup repeats that copy. It exits if the feed expires during the repetition too, because endless copies would fill the volume without a restore point. Cost: a limit that is too low is reported one copy later.

**Test.** `TestContinuousBackupRepeatsAFullCopyDuringWhichItsFeedExpired`.
