# `Release` at another node freed nothing

**Found by** an independent test of transactions.

**Symptom.** With a shard's preferred leader stopped, `Release` at a node other than that of the `Fetch` succeeded, and the next purchase waited for the whole lease of 3.2 s.

**Cause.** A release has no answer, and went only to the replica that the sender last knew or presumed to lead. A follower dropped it.

**Fix.** The release of locks that came from a token goes to all three replicas. A session that took the locks itself knows their leader, and still sends one message.

**Rejected.** Discovering the leader first would not help a node whose idle route is stale, and would delay the release by a round trip.

**Cost.** Two more small messages for each locked shard, and connections to its followers.

**Test.** `TestReleaseOfATokenReachesTheCurrentLeader` fails without the fix, both without a route and with a stale one.
