# A pause of one shard expired a snapshot in use

**Found by:** the independent test of the core.

**Symptom.** All replicas of one shard were paused for 70 s. A snapshot that was read each second then expired.

**Cause.** The leader continued in its term, and counted the pause as time without a renewal. A new leader already started that time again.

**Fix.** A gap of 2 s or more between two iterations moves the idle deadline, but not the limit of an hour.

**Test.** `TestSnapshotOutlastsAPauseOfOneShard`, and the mutation `pause-expires-a-snapshot`.
