# Feeds and backups skipped commits after an accepted loss

**Found by** an independent test of the operator tools.

**Symptom.** After `replace-host --accept-data-loss`, a feed and a verified continuous backup lacked 100 of 200 later commits.

**Cause.** The shard's chunk numbers and timestamps went back, and readers kept their positions. Versions of rows could repeat in the same way.

**Fix.** The first batch of a [new history](../accepted-loss.md) expires every feed, and moves the clock and the delta counts ahead. Consumers must start again from a snapshot, even if nothing was lost.

**Test.** `TestAcceptedLossExpiresEarlierFeedsOnly` and `TestAcceptedLossRepeatsNoVersionOrTimestamp`.
