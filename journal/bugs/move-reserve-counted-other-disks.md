# A move reserved space for nodes on other disks

**Found by** a review of the [reserve of a move](moves-filled-disks.md).

**Symptom.** Three destinations each had a file system of 2 GiB with 448 MiB free. Their moves of empty replicas waited for space.

**Cause.** The reserve counted every node of the host.

**Fix and cost.** It counts the nodes whose directories are, or would be created, on the destination's device. A node also counts if a device is unknown, or is on Btrfs, ZFS, bcachefs, OverlayFS or NFS, where devices can share free space. That takes two system calls for each node of the host and each chunk.

**Test.** `TestMoveReservesSpaceOnlyForNodesOnItsDisk` in `internal/node`. The case was rerun on tmpfs mounts.
