# A spare received a replica below an unmounted disk

**Found by** the independent test of the fixes for outdated cluster files.

**Symptom.** A spare that had rebooted without its data disk wrote a replica to the root file system. If `data` was a link into the absent disk, the controller planned a move that never began.

**Cause.** The only evidence of a disk was the record of an instance that had run on it, and a link without a target matched no record.

**Fix.** An agent records a separate data disk in `directories/CLUSTER.disk` whenever it measures one, and the same check reads that. The check also refuses a link without a target. The previous release ignores the file.

**Test.** `TestMachineWithoutInstancesDetectsAnAbsentDataDisk`.
