# An unmounted disk counted as a lost one

**Found by** a review of the start checks.

**Symptom.** With the installation's copies below their absent volumes, three replicas served an empty shard. Without such a copy, a node started empty, which counts as a lost disk.

**Cause.** The start did not use the record that the machine had already run the replica.

**Fix.** On such a machine an unused copy counts as uninitialized. The record also has the mount point, and an unused directory is refused while nothing is mounted there.

**Cost.** To continue without a failed volume, the operator deletes the record. A read-only cluster directory has no record, and a bind mount within one file system is not recognized.

**Test.** `TestInstallationCopiesDoNotServeOnMachinesThatHaveRun`, and `TestNodeRefusesAnAbsentDirectoryWhoseVolumeIsNotMounted`, which edits the record instead of unmounting.
