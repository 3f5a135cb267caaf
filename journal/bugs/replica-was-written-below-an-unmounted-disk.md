# A replica was written below an unmounted disk

**Found by** the independent test of agents.

**Symptom.** A host rebooted without its data disk, and its node was replaced. The controller then moved a replica back, onto the root file system. Mounting the disk hid that copy, and the next start counted as a lost disk.

**Cause.** The mount point is in the record of one instance, so a new generation had none. The agent reported the free space of the parent file system, and neither balancing nor a growth read it.

**Fix.** An unused directory of a later generation, whatever its role, is compared with the record that a sibling directory has written last. The node of an added shard checks that before it creates its directory.
The agent then reports a problem and no free space, and every choice of a host uses `hasFreeBytes`. So a growth and balancing also avoid a host with less than 256 MiB free.

**Limit.** A host on which no node has ever joined has no record of its disk.

**Test.** `TestNoNewInstanceStartsBelowAnUnmountedDisk` in `internal/node`, and `TestHostWithoutFreeSpaceReceivesNoReplica` in `internal/ops/controller`.
