# An old disk with an unreported exclusion waited for a dead peer

**Found by** the simulator.

**Symptom.** A replica on an old copy did not rejoin, although its partner had confirmed the exclusion of the dead third replica.

**Cause.** The copy had a higher exclusion state, which no peer had heard of. So it looked like a current disk beside an old partner. The incarnation that a peer knows proves nothing, because it may be a mere proposal.

**Fix.** A survivor records the incarnation of its partner's last report, which the partner had synced. A disk with a lower one is old. Beside a confirmed exclusion, both ends then treat its state as that of an empty disk.

**Cost.** One number in the state record, two in a handshake message, and at most one more write for each incarnation of the partner.

**Test.** `TestOldDiskWithUnreportedExclusionRejoins`. `TestCopyOfConfirmedExclusionDoesNotDiscardStateOfCurrentDisk` and the mutation `current-disk-counts-as-old` cover its safety.
