# An accepted loss ended a continuous backup during its first copy

**Found by** the independent test of the operator's tools.

**Symptom.** After `force-rejoin --accept-data-loss` during the first full copy, `backup --follow` exited and blamed `--max-bytes`. An agent treats that error as a reason to pause.

**Cause.** A loss expires or removes the backup's feed. `Follow` took every end of the feed during the first copy, or during two in a row, for a limit that is too low.

**Fix.** It first compares the shards' recovery epochs with those from the feed's creation. After a loss it takes a new full copy, and does not count the interrupted one. Each new feed records the current epochs, so only another loss repeats that.

**Test.** `TestFirstCopyIsRepeatedAfterAnAcceptedLoss`.
