# A repair filled a shared disk

**Found by** the independent test of storage and upgrades.

**Symptom.** One damaged block on a disk that was 85% full stopped all nodes on it.

**Cause.** A quarantine deletes nothing, and no repair checked the free space for the second store.

**Fix.** A [repair](../repair.md) waits until the size of the source's store and log is free, with a reserve. The status says how much is missing.

**Cost.** A store that takes more than half of its disk needs an operator, who frees space or deletes it.

**Tests.** `TestCopyNeedsItsSizeAndAReserve` in `internal/node`.
