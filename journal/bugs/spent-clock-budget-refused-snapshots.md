# A spent clock budget refused all snapshots

**Found by:** independent stress test. [The fix in the SDK](read-token-spent-clock-budget.md) did not cover a client of the binary protocol.

**Symptom.** A read token spent each shard's budget for `min_timestamp`, and then each 2^20 of its refill. Three of three exports failed after 9 s.

**Cause.** A snapshot advances the clocks by at least 2^23, and took that from the budget that all clients share.

**Fix.** An advance of at most 2^24 to the timestamp of an armed cut needs no budget. Readers arm at most two cuts a second, so a clock still lasts thousands of years. Under the same load, three of three exports succeeded within 0.22 s.

Advancing a clock past a cut that is not yet armed has [its own fix](clock-passed-unarmed-snapshots.md).

**Test.** `TestReaderCutOpensAlthoughTheClockBudgetIsSpent`.
