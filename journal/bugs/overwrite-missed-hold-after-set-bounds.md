# After `set-bounds`, an overwrite without `--id` lost held seats

**Found by** an independent test of the [fix for held counters](overwrite-replaced-held-counter.md).

**Symptom.** A hold had 4 of 10 seats. After `set-bounds` and an overwrite, its release failed with `counter_replaced`.

**Cause.** The import listed the holds only for a counter with a delta count. A change of bounds, or an update by a transaction that read the counter, resets that count but keeps the holds.

**Fix.** It also lists them for a counter with a `CreationTimestamp`, which both set.

**Cost.** One snapshot and a scan of the holds, if the file has such a counter.

**Test.** `TestOverwriteFindsAHoldThatPrecedesAChangeOfBounds`.
