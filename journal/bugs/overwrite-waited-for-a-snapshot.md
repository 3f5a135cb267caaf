# `import --overwrite` waited silently for a snapshot

**Found by:** the independent test of the fixes to holds.

**Symptom.** While four snapshots were open, an overwrite of bytes rows without `--id` printed nothing for minutes.

**Cause.** Only a snapshot lists the active holds, and since any bytes row may be a held put, more imports need one. The refusal was retried like an outage.

**Fix.** After one timeout of the client, and at least 5 s, it fails, and names the limit. It still cannot proceed without a snapshot, because a row does not say whether it is held. That is a cost of the fix for held rows.

**Test.** `TestListingOfHoldsReportsTheLimitOfSnapshots`.
