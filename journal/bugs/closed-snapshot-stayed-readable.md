# A follower served a closed snapshot

**Found by:** review of the documented limits. The API's test repeated the close until it took effect.

**Symptom.** After `CloseSnapshot` had returned, a read succeeded, with the snapshot's correct rows.

**Cause.** A follower that misses the close learns of it only from its log. The leader also answered the close before it was durable.

**Fix and cost.** A read first asks the leader whether the snapshot is open, which adds a round trip. Without a leader it waits for up to 1 s, or a quarter of its timeout. A close waits for its batch.

**Open.** A read that reaches no leader, or a deposed one, is served by a replica that missed the close. [An unconfirmed close now fails](unconfirmed-close-succeeded.md).

No complete fix keeps the other promises. Take a reader that reaches only replica X, which is cut off from its peers. In one run the peers have died, and the manual promises that X serves the snapshot. In another they have logged a close. X and the reader receive the same messages in both. So either exports stop in the first run, or every close fails while any one replica is down. Both cost more than the correct rows that they would withhold. Asking all reachable replicas would narrow the case, and was not built.

**Test.** `TestFollowerThatMissedTheCloseServesNoSnapshot`; `testSnapshot` closes once. `TestKnownIssueIsolatedReplicaServesAClosedSnapshot` is expected to fail.
