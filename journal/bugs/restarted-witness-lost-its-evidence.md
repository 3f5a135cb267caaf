# Before `cluster finalize`, a restart erased a witness's evidence of two rolled-back machines

**Found by** the fix of [two reinstalled hosts](two-reinstalled-hosts-passed-a-witness.md), which left this gap.

**Symptom.** A lagging replica adopted the incarnations of two rolled-back machines, and restarted before they had its replies. The shard then served without its last commits.

**Cause.** The peers' former progress is a field of format 7, so the witness kept it only in memory.

**Fix.** The flags of a state record are a varint of 64 bits, of which 8 are used. The previous release ignores the others, and clears them with its first write, so a rollback leaves no outdated evidence.
Before format 7 they hold 28 bits for each peer: its term as an offset from the record's, and its step as an offset from the commit index. The evidence is atomic with the adoption, and needs no further sync.

| Option, by reasoning | Why not |
|---|---|
| Keep the old value as the progress of the new incarnation | The previous release would send it in its headers, and a peer that catches up would count as rolled back again and again. |
| A file beside the log | It needs its own sync before the reply, and the previous release would leave it outdated. |
| Read it from earlier frames of the log | They may be recycled, and lack the progress that arrived after the last write. |
| Use the witness's commit index after a restart | It cannot distinguish a rolled-back peer from one that lags. |

**Limit.** The packed value is exact within 127 terms and 524,287 entries of the witness's own record. Beyond that it is lowered, which cannot cause a false report.
A witness that runs the previous release erases the progress when it adopts an incarnation, and its reply has no field for it. Its peers then receive the same replies as after a power loss without a rollback, so that case has no fix.

**Tests.** `TestWitnessKeepsItsEvidenceThroughARestartBeforeTheFinalization`, with the mutation `former-progress-needs-format-7`, and `TestPackedProgressIsExactNearTheRecordAndOtherwiseLower`.
`TestKnownIssuePreviousReleaseErasesTheEvidence` is expected to fail.
