# With `erasure_time`, a slow installation repeated state transfers indefinitely

**Found by:** independent test of the [fix for stalled followers](stalled-catch-up-delayed-erasure.md), which caused it.

**Symptom.** With `erasure_time=30s` and syncs of 3 s, a follower installed 13 state transfers in 240 s and never caught up.

**Cause.** The leader sees no progress after the last chunk. If the installation outlasted the stall timeout, it released the entries that follow the checkpoint, and the next transfer ended in the same way.

**Fix.** A leader cannot tell a slow installation from one on a full disk, so it still releases the entries. But it no longer aborts a delivered transfer, and each installation that completes late doubles the timeout until the follower has caught up.

**Cost.** One more transfer for each doubling. A follower whose disk was full after the last chunk installs the outdated checkpoint first.

**Limit.** A follower whose ordinary appends lag by about a third of `erasure_time` or more needs repeated transfers, because the log keeps no older entries. In the simulated cluster it also does without any stall timeout.

**Tests.** `TestInstallationThatOutlastsTheStallTimeoutIsNotRepeatedIndefinitely`, and the mutation `late-installation-keeps-stall-timeout`. `TestFollowerWithSlowAppendsDoesNotRepeatStateTransfers` expects the failure at the limit.
