# A directory that an earlier release left passes the first start

**Found by** a review of the start checks.

**Symptom.** The data was copied to another disk under an earlier release. The first start after the upgrade has a cluster file that names the originals, and their shard serves without the later commits.

**Cause.** Earlier releases wrote nothing about the later path into the original, and kept no record of directories.

**Fix.** They did leave two kinds of evidence, and either now makes the shard [wait](outdated-copy-at-same-path.md). One is the restart marker, which survives a stop by systemd. The other is the output that `cluster up` saves in `logs/`: until its first join, a node compares its term and incarnation with those of the last election there. An independent test broke a first version, which ignored the term, and forgot its result if the start failed after the migration.

**Cost.** Such a start reads up to 32 MiB of output.

**Second fix.** With neither, as after a reboot under systemd, an independent test of upgrades still lost a commit. The contents of the files then equal those of a cluster that was stopped
at the time of the copy, but their times do not: a return to the originals changes the cluster file after their last write. So without a marker or a logged election, a log of formats 1 to 3 is refused
if the cluster file's change time is later than every modification time in `log/` and `store/`. The error names the confirmation, `touch DIRECTORY/log`. The times only add refusals, so no promise depends on them.
Counting such a directory as lost was rejected: a harmless edit affects all replicas, and the only way out would be an accepted loss.

**Its cost.** Such an upgrade needs that confirmation after any edit, copy or `chown` of the cluster file since the nodes stopped.

**Limits.** A cluster file on a read-only mount is exempt, because Kubernetes writes it anew for each pod. A return by a mount, a link or a second cluster file changes no time that the node can read.

**Tests.** `TestUpgradeRecognizesOutdatedDirectoriesByTheSavedOutput` and `TestUpgradeWithoutRecordsRefusesAClusterFileThatHasChangedSinceTheLastWrite` in `internal/ops/cluster`.
