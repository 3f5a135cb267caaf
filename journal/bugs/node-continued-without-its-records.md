# A node continued after it had failed to write its records

**Found by** a review of the start checks, and an independent test of the operator's tools.

**Symptom.** A node that could not record its data directory or a new history logged a warning, and acknowledged commits. Its earlier records stayed, so a later start would trust an outdated directory or an overridden exclusion.

**Cause.** Every error was handled like that of a read-only cluster directory, which has no records to trust.

**Fix and cost.** The node waits while that disk is full. After any other error it exits before its next message, unless its cluster directory is read-only and has no record of it.

**Test.** `TestNodeExitsIfItCannotRecordItsJoin` and `TestNodeExitsIfItCannotRecordAHistory` in `internal/ops/cluster`.
