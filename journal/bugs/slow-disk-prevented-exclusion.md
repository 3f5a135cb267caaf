# A slow disk prevented an exclusion

**Found by** a review of the known bugs.

**Symptom.** With one replica dead and syncs of 1.2 s on another, the shard committed but never excluded the dead one. A later reboot stopped it.

**Cause.** From a sync latency of 1 s, no message of the partner counted as recent.

**Fix.** A partner counts up to half of the exclusion timeout, which is 4 s by default. The wait for a failed survivor can now occur beside slow disks too.

**Test.** `TestReplicaIsExcludedBesideSlowDisk`.
