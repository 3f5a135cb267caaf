# The backup's lag hid silent corruption

**Found by** the independent test of backups.

**Symptom.** After a bit of the only full copy had changed without its modification time, the lag stayed at 1 s and `restore` failed.

**Cause.** A running writer compared only metadata.

**Fix.** The writer reads the objects of its next restore point again, in passes of at most 1 MiB/s and 10 objects a second. It pauses nine times as long as the last pass took, from 10 s to 1 h. Damage makes the lag infinite and starts a new copy.

**Cost.** Up to 86 GB of reads a day, and a tenth of that while a pass takes under 400 s. A copy above that size is only sampled before the next one replaces it. In a directory, the page cache can hide a media error until the file is evicted.

**Test.** `TestFollowerDetectsDamageWithoutAChangeOfMetadata` in `internal/ops/backup`.
