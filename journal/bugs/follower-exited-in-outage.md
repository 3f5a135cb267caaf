# A continuous backup exited if a shard was unreachable during the copy after a feed expiry

**Found by:** independent test from bug reports of other backup tools.

**Symptom.** It ended after 10 attempts, and did not resume when the shard returned.

**Cause.** Only periodic copies lifted the limit of `--attempts`.

**Fix.** `takeFullCopy` lifts it for every copy but the backup's first, whose failure the operator sees at the start. Cost: none.

**Test.** `TestOnlyTheFirstCopyHasAnAttemptLimit`.
