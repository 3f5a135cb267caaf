# A directory that an earlier release left passes the first start (open)

**Found by** a review of the start checks.

**Symptom.** The data was copied to another disk under an earlier release. The first start after the upgrade has a cluster file that names the originals, and is not refused.

**Why it is open.** Earlier releases wrote nothing about the later path into the original or the cluster directory. Those files are the same as in a cluster that was stopped at the time of the copy, which must start. A peer on its current directory still supplies the commits.

**Test.** `TestKnownIssueOutdatedDirectoryAtTheFirstStartAfterAnUpgrade` is expected to fail.
