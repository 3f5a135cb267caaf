# After an accepted loss, a shard waits for all other shards (open)

**Found by** the independent test of replicas.

**Symptom.** After `force-rejoin --accept-data-loss`, a shard refuses all requests while any other shard is down, even if no slot has ever migrated.

**Why the wait remains.** The shard cannot tell that no slot has migrated. Compare two histories. In the first, nothing migrates. In the second, the surviving replica is cut off, the other two hand a slot
to shard 1, and both lose their disks. The survivor's log is the same in both, and only shard 1 has the adoption. If the shard served while shard 1 is down, the slot would have two owners in the second history,
and both would sell its units. The cluster file and the maps of third shards are only hints, which a handover does not wait for. So their lack of a migration proves nothing.

**What a fix needs.** Evidence that survives the loss. For example, a shard's first migration could wait until all three of its replicas have stored a marker. A survivor without it would then skip the verification.
That needs a new format, makes the first migration depend on every replica, and covers neither a survivor with an old disk nor a history from before that format. It was not built.

**Why no evidence suffices.** Take two shards, and a survivor S of shard 0 whose disk is a copy from time t, which an accepted loss allows. In run A nothing migrates. Run B equals A until t. Then a slot migrates to shard 1, which sells its last unit.
In both runs shard 1 stops, shard 0 loses all but that copy, and the operator accepts the loss with the cluster file of time t. A marker on all replicas, a machine record and a later file were all written after t, and are lost.
So S has the same disk, file and messages in both runs, and acts alike. If it sells that unit in A, it sells it a second time in B, although shard 1 has lost nothing and no operator has accepted a loss of its commits.
The same holds for each slot, so S can serve none. With more shards, a release could wait until a majority of them has logged it, and S could then ask only a majority. Migrations of formats 5 and 6 have no such witnesses,
and S cannot exclude those either if its copy precedes format 7.

**Tests.** `TestKnownIssueAcceptedLossWaitsForAllShards` is expected to fail. The mutation `history-keeps-its-slots` omits the wait, and `TestHandoverOutlivesTheLossOfItsRelease` then fails.
