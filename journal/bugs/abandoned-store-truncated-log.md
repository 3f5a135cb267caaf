# One start on abandoned stores truncated the current logs

**Found by** an independent test of the core.

**Symptom.** Three replicas started once on stores from before an accepted loss. On their current stores the shard still waited, and `force-rejoin` served 0 of 100 sales.

**Cause.** `wal.Open` skips the segments before the checkpoint's index, and did not compare terms. The next write made that truncation durable.

**Fix.** It skips nothing once an entry up to that index has a higher term than the checkpoint. On real processes all 100 sales survived in 2 of 2 runs.

**Cost.** Such a start reads the whole log.

**Test.** `TestOpenTruncatesNothingForACheckpointOfAnEarlierTerm` in `internal/disk/wal`.
