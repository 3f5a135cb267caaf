# One in-doubt row refused all earlier pages of a scan

**Found by:** independent test of the transaction protocol, by reading.

**Symptom.** A page was refused as `in_doubt` because of a row far beyond its limit.

**Cause.** A page waited for the prepared writers up to the end of its prefix, since its last key is not known before it is read.

**Fix and cost.** The page ends before the first in-doubt key, and is refused only if no shard has a row from the start key up to it. It still waits for the other prepared writers before that key.

The first fix still refused a scan of several shards if the in-doubt key was its shard's first in the range, as an independent test of the clients noticed. That shard now returns an empty page up to the key, and refuses the continuation, which costs one more request. The session returns the other shards' rows below that key.

**Test.** `TestScanReturnsTheRowsBelowAnInDoubtWriter`, `TestScanReturnsOtherShardsRowsBelowAnInDoubtWriter`, and the mutations `scan-ends-at-in-doubt-row` and `merged-page-passes-in-doubt-row`.
