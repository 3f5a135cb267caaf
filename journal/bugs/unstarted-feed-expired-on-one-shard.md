# A feed without a start expired on one shard only

**Found by** the independent check of the known issues.

**Symptom.** A creation was interrupted before its last round reached a shard, and the feed then exceeded `max_bytes` there. It was listed as expired, but the other shards kept recording, and kept deleted values beyond `erasure_time`.

**Cause.** A notice of an expiry names the feed by its start, which that shard lacked.

**Fix.** Such a shard asks its peers for their `RecordingStart`, and sends each a notice with that. The notice follows a batch, so that a deposed leader cannot expire a later feed with the name.
A query is a notice with the start 0, which expires nothing in the previous release. Its answer is an acknowledgement with a flag. Without that flag, a late answer passed for the acknowledgement of a lost notice.

**Rejected.** The shard's own clock is no bound: the `RecordingStart` of a peer can be above it, and that of a later feed below it. A started peer could supply the start, but none may have it.

**Cost.** Three messages a second to each peer, until the feed is deleted.

**Test.** `TestExpiredFeedNotifiesItsPartitionWithoutAStart` and `TestRuleDelayedExpiryQueryKeepsALaterFeed`, with the mutations `unstarted-feed-expires-alone` and `deposed-leader-expires-feed`.
