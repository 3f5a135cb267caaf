# A restore ignored a full copy that was newer than the last restore point

**Found by:** independent test of the backup tools.

**Symptom.** A follower was killed during a periodic copy, and later completed that copy while its log was still behind. `restore` then exited 0 with the point from before the kill, without the commits of the whole downtime.

**Cause.** `openLastState` looked at a generation's manifest only if its log had no point.

**Fix.** The state with the higher timestamp wins, across generations, since a lagging log can rotate. A damaged manifest may be the newer one, so it is refused. The error for damage names a newer intact copy, and `--until` accepts the exact completion time of a copy, so that there is a way to restore it. Treating a copy as an ordinary point was rejected: its cut can be minutes before its completion, so a time could select much older data. No file changes, so existing backups benefit. Cost: one manifest read for each generation after the point's copy.

**Test.** `TestFullCopyAfterTheLastPointIsSelected`, `TestIntactCopyBesideADamagedLogIsNamedAndRestorable`. The first also covers the refusal of a damaged copy without a later point, which `TestContinuousBackupReplacesItsFullCopies` avoids: that one now waits for a point after the last copy.
