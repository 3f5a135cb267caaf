# A restored restart marker proved an old disk current

**Found by** a review of the known issue about rollbacks of a whole machine.

**Symptom.** A machine's files were restored, including `/dev/shm`. Its replica skipped the handshake, and served an overwritten value together with a lagging peer.

**Cause.** The marker's proof assumes that it never outlives its boot and is never copied, but nothing checked that.

**Fix.** A file beside the marker has the kernel's boot ID and the marker's inode number. If either differs, the node erases the marker and needs a handshake.

**Cost.** One more page of shared memory for each node. A marker that is overwritten in place within one boot, or returns with a VM's memory, [still passes](machine-rollback-goes-unnoticed.md), as does one of an earlier release at the first start.

**Test.** `TestOnlyOnePrivateMarkerIsTrusted` in `internal/node`. The case was rerun on real processes.
