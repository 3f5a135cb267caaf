# Lock waiters fill the budget that their lock's holder needs (open)

**Found by** the simulator, at seed 1010417, the only failure among 16,500 seeds whose features are drawn independently. That run adds 8 MiB to the cost of each request's rows.

**Symptom.** A second after all faults had ended, a `Transact` and a claim were refused as `overloaded`, 145 ms and more after their arrival. Nothing was lost.

**Cause.** A request keeps its charge in the [budget of rows](../request-cost.md) while it waits for a lock. The pacer assumes that a request which waits for the budget holds no lock,
but a `Transact` has advisory locks from its fetch. The refusal that ends a cycle across shards then ends this cycle too, and refuses the one request that could have run.

**Not fixed.** Exempting such a request would remove the bound on what decisions can log at once, so it needs a budget of its own, and a place before the other waiters. That was not tried.
The simulator's check of progress is unchanged, and still fails that seed.

**Test.** `TestKnownIssueLockWaitersFillTheBudgetOfTheirLockHolder` is expected to fail. With half of the charge, the holder commits.
