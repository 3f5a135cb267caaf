# A history that was lost whole had its timestamps repeated

**Found by** a review of accepted losses.

**Symptom.** In a simulation of three accepted losses, the second and the third history gave their first commits the same timestamp. A feed is identified by its first timestamp, so a new one could also accept the cursor of a lost one.

**Cause.** A history advanced the clock by at least 2^40, which equals 17 minutes. For that long after a loss, the wall clock had no effect, and two histories that continued the same log began at the same timestamp.

**Fix and cost.** A history begins at the wall clock whenever that is above the log. [Wrong clocks](wrong-clock-repeated-timestamps.md) are a separate bug.

**Test.** `TestAcceptedLossOfAWholeHistoryRepeatsNoTimestamp`.
