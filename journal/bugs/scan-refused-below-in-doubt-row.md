# One in-doubt row refused all earlier pages of a scan

**Found by:** independent test of the transaction protocol, by reading.

**Symptom.** A page was refused as `in_doubt` because of a row far beyond its limit.

**Cause.** A page waited for the prepared writers up to the end of its prefix, since its last key is not known before it is read.

**Fix and cost.** The page ends before the first in-doubt key, and is refused only if that shard has no row from the start key up to it. It still waits for the other prepared writers before that key.

**Test.** `TestScanReturnsTheRowsBelowAnInDoubtWriter`, and the mutation `scan-ends-at-in-doubt-row`.
