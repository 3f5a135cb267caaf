# A host without free space gave no replica to an added host

**Found by** the independent test of the fixes for outdated cluster files.

**Symptom.** A host with 200 MiB free kept both its replicas after an empty host had joined its zone.

**Cause.** The check of free space excluded a host from the balancing, also as a source.

**Fix.** Such a host takes part, but receives nothing.

**Test.** `TestHostWithoutFreeSpaceGivesReplicasToAnAddedHost`.
