# One failed `stat` during a join made a directory look like a copy

**Found by** an independent test of the core.

**Symptom.** After one EIO during a join, and a later crash, every start was refused with `may be an outdated copy`.

**Cause.** The search for the mount point discarded its errors, and the directory history recorded the empty or wrong result.

**Fix and cost.** The node exits instead of recording it, and its next start repeats the join.

**Test.** `TestEachFailedStatOfAMountPointIsAnError` in `internal/node`. The case was rerun on real processes.
