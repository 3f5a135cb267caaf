# The retained log grew to 22 times its limit

**Found by** an independent test of the storage layer.

**Symptom.** With one replica down and a light load, `retained_log_bytes` of 2 MiB kept 45 MiB.

**Cause.** Retention counted the data of an entry, but the log pads each write to 4 KiB.

**Fix and cost.** Retention also keeps at most one entry for each 4 KiB of the limit, so a replica needs a state transfer after a shorter absence. While a follower catches up only the data counts, so that its state transfer is not repeated.

**Test.** `TestRetentionCountsPaddingOfSmallEntries`.
