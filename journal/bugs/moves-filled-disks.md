# `remove-hosts` filled the disks of the remaining hosts

**Found by:** independent test of the operator's tools.

**Symptom.** With disks that were 62% full, 5 of 6 shards became unavailable until `cancel-moves`.

**Cause.** A destination copied until ENOSPC, kept its partial copy, and took any space that was freed.

**Fix.** Before the seal, it checks the free space for each round and each chunk, and leaves 256 MiB for each node of its host, up to half of the disk. Otherwise it deletes its copy and waits, with a reason that the command prints. A first reserve of a tenth of the disk was too small for the compactions of the other nodes. Cost: a move that only just fits now waits.

**Test.** `TestCopyKeepsNoFileBeyondTheSpareBytes`.
