# A replica that received nothing was never excluded

**Found by** an independent test of storage.

**Symptom.** A follower could send but not receive. When a second replica rebooted, the shard stopped for the rest of the partition.

**Cause.** The follower's repeated pre-votes counted as contact, although it could not answer a handshake.

**Fix.** A pre-vote counts only if its header says that the sender has heard from the receiver. Otherwise it is answered with a notice, so a replica that has lost only its link to the leader is still not excluded. The cost is one short message for each such pre-vote.

**Test.** `TestReplicaThatReceivesNothingIsExcluded`.
