# A backup from before the finalization hid losses

**Found by** the independent test of backups.

**Symptom.** On a cluster of format 6, a continuous backup without its log passed as a single one, and a feed with one expired partition was restored as expired in all.

**Cause.** `continuous` and `intact_partitions` were written only with format 7, because the previous release computes a manifest's checksum from the fields that it knows.

**Fix.** That release ignores unknown fields. So both are always written: before format 7 `checksum` omits them, and `details_checksum` covers them. Damage to either name is detected by the other.
A follower continues the log of the previous release, and beside its next periodic full copy an absent log is damage. Taking that copy at once was withdrawn, because `TestFormat4ClusterServes` requires a continued log.

**What remains.** In the files of the previous release nothing holds either fact. Its single and its continuous backup write the same descriptor, manifest and parts, and neither lists its own feed.
A shard can expire between two pages of the backlog, so entries of a partition do not prove it complete. A refusal would reject every single backup of that release.
So such a feed stays expired, and `restore` and `--verify` name the missing evidence.

**Test.** `TestBackupBeforeFinalizationRecordsItsDetails` and `TestBackupOfThePreviousReleaseNamesWhatItDoesNotRecord` in `internal/ops/backup`, with the previous release's nodes.
