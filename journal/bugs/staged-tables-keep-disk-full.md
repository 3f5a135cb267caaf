# The tables of an abandoned state transfer kept the disk full

**Found by** an independent test of the storage layer.

**Symptom.** A state transfer filled a replica's disk. After a restart the replica still waited for free space, with 37 of 40 MiB in `store/staging/`.

**Cause.** The store wrote its space probe, which waits without limit, before it emptied the staging directory. In a running node, `Abort` waited for the staging job, whose write waited for the space of its own tables.

**Fix.** A start empties the directory first. `Abort` removes the transfer's files before it waits for the job. The table that is still open keeps its space until it is closed, so a write to a deleted file no longer waits for space. The check uses the link count, because an open file may have been renamed.

**Cost.** None.

**Tests.** `TestOpenRemovesStagedTablesBeforeItNeedsSpace`, `TestAbortedStateTransferStopsWaitingForSpace` and `TestAbortRemovesStagedTablesWhileAWriteWaitsForSpace`.
