# After a large deletion, every state transfer timed out

**Found by** an independent test of the storage layer.

**Symptom.** After 1.4 GB of adjacent rows had been deleted, an empty replica logged `state transfer timed out` forever, and stayed at index 0.

**Cause.** The read of one chunk passes any number of deleted keys. Meanwhile the sender's window was empty, so it sent nothing. Both ends timed out, and the next transfer began at the first key.

**Fix.** While it waits for a read, the sender repeats chunk 0 without data in each election timeout, and the follower acknowledges it as any duplicate. That also covers a slow disk, which a limit on the keys of one chunk would not.
Repeating the last acknowledged sequence number instead would be unsafe: a follower that had restarted the transfer could take the empty chunk for real.

**Cost.** One small message in each election timeout during a slow read.

**Test.** `TestStateTransferOutlastsSlowChunkRead`, on the simulated cluster.
