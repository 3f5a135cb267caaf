# A replacement was refused on an installation copy of format 1

**Found by:** independent test of the operator's tools.

**Symptom.** After `replace-host`, the new host failed with "shard 1 has no row that shows it to be the last one", although the shard count was right.

**Cause.** The host still had the unused directory from the installation, so the node ran the migration's check of the count without rows.

**Fix.** A replacement without rows skips the check of its rows. The first holder of a replica still runs it.

**Test.** `TestReplacementStartsOnAnInstallationCopyOfFormat1`.
