# A client that advanced the clocks refused all snapshots

**Found by:** review of the read role's limits.

**Symptom.** Two clients without the SDK's check of `min_timestamp` advanced the clocks of two shards by 2^24 with each read. Five of five exports failed after 9 s.

**Cause.** The opener chose the timestamp from the clocks of an earlier round, and a leader whose clock had passed it refused the cut.

**Fix.** A repeated attempt is *movable*. Such a leader returns a higher threshold, and every leader moves the cut to the timestamp of the advance round. That advance uses no shared budget: a leader that is far behind waits for the other leaders' pongs. The same five exports took 0.07 to 0.14 s.

**Why it is safe.** The barrier is that of a restore point. A leader moves a cut only above every write that it has applied and every cut that it has captured since the arming, and otherwise refuses. The cut then has no row to preserve, and equals one armed at that timestamp. 1,500 simulator seeds passed in a build in which every attempt was movable and began without a distance from the clocks.

**Cost.** If a clock passes the threshold, decisions are deferred from the arming on, within the same 250 ms and the same budget. No encoding changes: the request uses `AbortCount`, which earlier clients leave 0 and earlier nodes ignore. A reader can still occupy the four snapshots and their rate, which the manual states as limits.

**Tests.** `TestSnapshotOpensWhileAnotherClientAdvancesAClock`, `TestOnlyAMovableCutOpensAfterTheClockHasPassedIt`, `TestMovableCutRefusesAnUnusableTimestamp`, and the mutation `moved-cut-keeps-its-timestamp`.
