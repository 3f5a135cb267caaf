# Buyers of large, uncached coaches are refused early

**Found by** the independent test of [request costs](../request-cost.md). It is open.

**Symptom.** Of 300 concurrent buyers, each with its own train of 13 coaches of 16 KiB, 19 to 46% of the calls are refused as `overloaded` far from their deadline. The release of format 6 refused none, at the same throughput.

**Cause.** The size of an uncached row is unknown until it has been loaded. A request then waits with its rows in memory, and those waiters have a budget of 24 MiB.

**Why the budget stays.** Without it, such requests can end a node for lack of memory. A fix must drop the rows of a waiter and keep their size, which the lock table cannot do for an entry that has claims.
