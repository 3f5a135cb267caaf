# A peer that returned after `force-rejoin` corrupted the shard

**Found by** independent tests of the operator tools and of storage.

**Symptom.** The peer was readmitted with other rows, and 20 of 40 later commits vanished once it led. With a longer log, both healthy nodes panicked.

**Cause.** The override reused a term. Raft also answers an append below its commit index with that index, without a comparison.

**Fix.** The override begins a [new history](../accepted-loss.md). An acknowledgement carries its entry's term, and a follower whose committed entry the leader lacks sets its files aside. The cost is a full copy for that peer.

**Test.** `TestPeerThatReturnsAfterOverrideDiscardsAbandonedEntries`, `TestForceRejoinLosesOnlyTheCommitsOfTheAbsentPeer` and `TestRandomAcceptedLosses`.
