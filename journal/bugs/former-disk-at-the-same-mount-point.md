# A former disk passed the start at the same mount point

**Found by** an independent test of the operator's tools.

**Symptom.** The data was copied to larger disks, which took over the mount point. The machines later booted with the former disks, and sold a seat again.

**Cause.** The record identified a file system by its mount point, so the change of disks raised no directory number.

**Fix and cost.** The record also has the `f_fsid` of `statfs`, and a join with another one raises the number. XFS derives that ID from the device number, so a renumbered device supersedes the earlier copies too.

**Limit.** A disk with the same ID, such as a clone of the block device, still counts as an older copy. A shard survives that on one replica.

**Test.** `TestNodeRefusesTheFormerDiskOfItsMountPoint`, which edits the record instead of mounting.
