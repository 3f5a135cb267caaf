# A directory that an earlier release left passes the first start (partly open)

**Found by** a review of the start checks.

**Symptom.** The data was copied to another disk under an earlier release. The first start after the upgrade has a cluster file that names the originals, and their shard serves without the later commits.

**Cause.** Earlier releases wrote nothing about the later path into the original, and kept no record of directories.

**Fix.** They did leave two kinds of evidence, and either now makes the shard [wait](outdated-copy-at-same-path.md). One is the restart marker, which survives a stop by systemd. The other is the output that `cluster up` saves in `logs/`: until its first join, a node compares its term and incarnation with those of the last election there. An independent test broke a first version, which ignored the term, and forgot its result if the start failed after the migration.

**Cost.** Such a start reads up to 32 MiB of output.

**Why the rest is open.** With neither, as after a reboot under systemd or in a new container, the machine has exactly the files of a cluster that was stopped at the time of the copy, which must start. Output without an election since the copy differs from that of an idle cluster only by its times, on which no promise may depend. Only a search of all disks could find the later directory, and it may be unmounted. A peer on its current directory still supplies the commits.

**Test.** `TestUpgradeRecognizesOutdatedDirectoriesByTheSavedOutput` in `internal/ops/cluster`. `TestKnownIssueOutdatedDirectoryAtTheFirstStartAfterAnUpgrade` is expected to fail. Both kinds of evidence were rerun with the binaries of formats 1 to 3.
