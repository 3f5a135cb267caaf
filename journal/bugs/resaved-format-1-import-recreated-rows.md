# A re-saved file repeated a plain import of format 1

**Found by:** independent test of the operator's tools.

**Symptom.** After the upgrade, the same rows with CRLF line endings were a new import, which created a redeemed voucher again.

**Cause.** Format 1 recorded only a hash of the file's bytes. The guard against that covered only overwrites.

**Fix.** If format 1 ran a plain import with the same ID, a new one fails if any of its rows exists. Cost: on such a cluster, a file that extends an earlier one needs an `--id`.

That missed a file whose rows had all been deleted. But the outcome of a batch has a hash of its operations, and the markers give the IDs of the batches. So a new import also fails if a run's first batch had the rows with which the file begins on that shard. That costs one lookup for each file that format 1 imported. With the release of format 1, files of 3, 20,000 and 300,000 rows were imported, deleted after the upgrade and saved with CRLF: all three are now refused.

**Open.** If all its rows have been deleted, a file with another row order looks like a new one. Both hashes depend on the order, a batch has up to 2,000 rows whose permutations cannot be tried, and no row remains. Refusing it would refuse every import without an ID on those clusters, and so break the programs written for format 1.

**Tests.** `TestResavedImportOfFormat1RecreatesNoDeletedRow`, and `TestResavedImportOfFormat1IsRecognizedByItsFirstBatch`, whose last step is expected to fail.
