# `remove-hosts` filled the disks of the remaining hosts

**Found by:** independent test of the operator's tools.

**Symptom.** With disks that were 62% full, 5 of 6 shards became unavailable until `cancel-moves`.

**Cause.** A destination copied until ENOSPC, kept its partial copy, and took any space that was freed.

**Fix.** Before the seal, it checks the free space for each round and each chunk, and leaves a tenth of the disk, up to 512 MiB. Otherwise it deletes its copy and waits, with a reason that the command prints. Cost: a move that only just fits now waits.

**Test.** `TestCopyKeepsNoFileBeyondTheSpareBytes`.
