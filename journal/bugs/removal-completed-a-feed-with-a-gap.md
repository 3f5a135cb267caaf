# The removal of a shard completed a feed with a gap

**Found by** the independent test of resharding.

**Symptom.** A shard had lost a feed in an accepted loss, and committed further transactions. After its removal the feed was active again and skipped those without an error. A continuous backup resumed, passed `--verify`, and lacked them too.
No loss is needed: a deletion whose last round reaches only that shard has the same effect. After an interrupted creation, a subscription accepted a snapshot from before that shard's commits.

**Cause.** A feed was incomplete only while a shard without it existed. A removal passed on only the feeds that the removed shard had.

**Fix.** Each remaining shard checks its own feeds against every removed shard of its partition. If that lacks the feed, or has another with the name, a started feed expires, and a backup then takes a new full copy.
A feed that has not started raises its `RecordingStart` to the removed shards' clock instead, so that a creation beside a removal still succeeds. A feed that started above that clock is newer than the report, and stays.

The command is unchanged, so the controller may be the previous release. It has one clock for all removed shards. A feed whose whole creation falls between the reports of two of them therefore expires needlessly, with an error.

**Also fixed.** Repeating the creation of an active feed failed with "feed not found" if the removed shard had had the highest `RecordingStart`. A shard now answers with the start, once it has one.

**Test.** The four tests in `internal/tester/scenarios/feed_removal_test.go`, and the mutation `removal-completes-feed`.
