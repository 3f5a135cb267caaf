# After an accepted loss, a shard waits for all other shards (open)

**Found by** the independent test of replicas.

**Symptom.** After `force-rejoin --accept-data-loss`, a shard refuses all requests while any other shard is down, even if no slot has ever migrated.

**Why the wait remains.** The shard cannot tell that no slot has migrated. Compare two histories. In the first, nothing migrates. In the second, the surviving replica is cut off, the other two hand a slot
to shard 1, and both lose their disks. The survivor's log is the same in both, and only shard 1 has the adoption. If the shard served while shard 1 is down, the slot would have two owners in the second history,
and both would sell its units. The cluster file and the maps of third shards are only hints, which a handover does not wait for. So their lack of a migration proves nothing.

**What a fix needs.** Evidence that survives the loss. For example, a shard's first migration could wait until all three of its replicas have stored a marker. A survivor without it would then skip the verification.
That needs a new format, makes the first migration depend on every replica, and covers neither a survivor with an old disk nor a history from before that format. It was not built.

**Test.** `TestKnownIssueAcceptedLossWaitsForAllShards`, which is expected to fail.
