# Claims on large, uncached coaches were refused early

**Found by** the independent test of the [request cost](../request-cost.md), which had introduced it.

**Symptom.** 300 callers, each on its own train of 13 coaches of 16 KiB, had 19 to 46% of their claims refused as `overloaded`, seconds before their deadline.

**Cause.** A row on the disk measured 0, so every request loaded its rows at once. Beyond the 24 MiB of started requests and the 24 MiB of waiting ones, a refusal was the only way to bound the memory.

**Fix.** An uncached row of a bit operation counts as the largest that the leader has recently loaded, and as 16 KiB before the first. So a request waits before it loads. Its charge is corrected afterwards.

**Rejected.** A mean: half of the requests would exceed it, and wait a second time with their rows. A fixed 16 KiB: cold claims on 13 small coaches would be limited to about 5,000 a second.

**Cost.** Cold claims on small coaches are charged too much for about 1,000 loads after a large one. When the sizes jump from small to large, one burst can still be refused as before.

**Test.** `TestRequestsWaitForTheBudgetBeforeTheyLoadLargeRows`. `TestRowsFromTheDiskWaitForTheBudgetInBoundedMemory` now loads a small row first, so that it still reaches the second budget.
