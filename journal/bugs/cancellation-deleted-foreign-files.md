# cancel-moves deleted files that no node had created

**Found by** an independent test of the operator's tools.

**Symptom.** A destination's `data_directory` was the root of a disk that also had a backup. The cancellation deleted both.

**Cause.** The destination removed its directory recursively. A copy, a retirement and a quarantine would also have deleted a foreign `store/`, `log/` or `corrupt/`.

**Fix and cost.** It deletes its own entries by name, and the directory only if that is empty and has the default name. A node refuses a new directory in which those subdirectories have other files.

**Test.** `TestDestinationDeletesOnlyItsOwnFiles` and `TestNodeRefusesADirectoryWithFilesThatItWouldDelete` in `internal/ops/cluster`.
