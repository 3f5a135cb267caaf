# A continuous backup ended when a loss of commits included its feed

**Found by** an independent test of accepted losses.

**Symptom.** The survivor of `force-rejoin` had been down when the backup began. `backup --follow` exited, and asked for a new directory.

**Cause.** A new history expires only the feeds that the survivor has. The follower took the missing one for a feed that an operator had deleted.

**Fix and cost.** `changes.json` records the shards' histories from before the feed's creation. A missing feed counts as lost, and starts a new full copy, if a shard has a later history and all other shards still have the feed. If every shard has a later history, a deletion looks the same and also starts a copy. The field is absent until a loss; with it, earlier releases report a checksum mismatch.

**Test.** `TestContinuousBackupSurvivesTheLossOfItsFeedButNotItsDeletion` in `internal/ops/cluster`, and `TestLostBackupFeedDiffersFromDeletedOne` in `internal/core/session/feed`.
