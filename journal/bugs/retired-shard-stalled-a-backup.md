# A retired shard made a working backup look stalled

**Found by** the independent test of the fix for a killed `reshard`.

**Symptom.** After the leaders had finished a killed shrink, `status` advised deleting the feed of a working backup, until `reshard` was repeated.

**Cause.** The retired shard still ran, and no consumer acknowledges there any more. The backup's age was the highest of all shards.

**Fix.** A retired shard without a backlog has the age 0, in the status and in the metric.

**Test.** `TestRetiredShardStallsABackupOnlyWithABacklog`.
