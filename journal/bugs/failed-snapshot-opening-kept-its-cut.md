# A failed opening counted as an open snapshot for 65 s

**Found by** an independent test of the clients, from the code. It was reproduced in the simulated cluster, and not on real processes.

**Symptom.** One shard captured the cut and changed its leader, and another missed the capture. The opening failed, and only three further snapshots could be opened.

**Cause.** A failed attempt closes its cut with its owner, so that it cannot close another reader's cut at the same timestamp. The log has no owner, so a new leader ignored that close.

**Fix.** Once its barrier is complete, an attempt closes without an owner. No earlier failure leaves an open cut. No other attempt can succeed at that timestamp: a shard arms only one cut at a timestamp,
and arms none at or below its clock, which the release has made durable. No encoding changes.

**Limit.** A shard that the close does not reach within 1 s keeps the cut until it expires, as after the crash of a client.

**Test.** `TestFailedSnapshotOpeningClosesItsCutAfterALeaderChange`.
