# `backup --follow` reported current restore points that could not be restored

**Found by:** a test modelled on a public report about another backup tool.

**Symptom.** After a cleanup job had deleted the full copy, or a synchronization tool had replaced `changes.log` by an identical file, the lag stayed at 0.1 s and `restore` failed.

**Cause.** The follower verified its files only at its start, and then wrote through an open descriptor.

**Fix.** Before each head, it compares the identity, size and modification time of every file that the point needs. After a change it verifies the backup as at a start. So an identical replacement costs one verification, and damage costs a full copy. Taking a copy after every change would be simpler, but would fill the volume beside a tool that rewrites files regularly.

**Open.** Corruption that leaves the metadata unchanged is found only by `--verify`, a restart or the next pruning.

**Tests.** `TestReportedPointIsRestorableAfterAFileChanges` and `TestFollowerExitsIfItsDirectoryIsReplaced`.
