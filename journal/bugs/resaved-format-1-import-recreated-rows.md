# A re-saved file repeated a plain import of format 1

**Found by:** independent test of the operator's tools.

**Symptom.** After the upgrade, the same rows with CRLF line endings were a new import, which created a redeemed voucher again.

**Cause.** Format 1 recorded only a hash of the file's bytes. The guard against that covered only overwrites.

**Fix.** If format 1 ran a plain import with the same ID, a new one fails if any of its rows exists. Cost: on such a cluster, a file that extends an earlier one needs an `--id`.

**Open.** If all its rows have been deleted, a re-saved file looks like a new one: the hash cannot be inverted, and no row remains. Refusing it would refuse every import without an ID on those clusters, and so break the programs written for format 1.

**Test.** `TestResavedImportOfFormat1RecreatesNoDeletedRow`, whose last step is expected to fail.
