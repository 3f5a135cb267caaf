# Lock waiters filled the budget that their lock's holder needed

**Found by** the simulator, at seed 1010417, the only failure among 16,500 seeds whose features are drawn independently. That run adds 8 MiB to the cost of each request's rows.

**Symptom.** A second after all faults had ended, a `Transact` and a claim were refused as `overloaded`, 145 ms and more after their arrival. Nothing was lost.

**Cause.** A request keeps its charge in the [budget of rows](../request-cost.md) while it waits for a lock. The pacer assumes that a request which waits for the budget holds no lock,
but a `Transact` has advisory locks from its fetch. The refusal that ends a cycle across shards then ends this cycle too, and refuses the one request that could have run.

**Fix.** Each size class has a reserve of 12 MiB beyond its 24. A request whose owner has an advisory lock with a queue on this shard may use it at once, ahead of the others that wait for the budget.
One with advisory locks elsewhere may use it when it would otherwise be refused, because its shard cannot see their queues. It is the same counter with a higher limit: a separate budget would be empty again
under each new leader, which restores all charges into the common one. A start from the reserve does not postpone the refusals that end a cycle across shards.

**Cost.** Up to half as many rows again in a full budget. Nothing changes while the budget has room. Holders that fill the reserve too are refused as before.

**Test.** `TestClaimRuleLockHolderPassesTheBudgetOfItsWaiters`, `TestClaimRuleLockHolderPassesTheBudgetOfAnotherShard` and `TestClaimRuleLockHoldersHaveALimitedReserve`,
and the mutations `lock-holder-waits-for-the-budget-of-its-waiters` and `holder-of-a-remote-lock-is-refused`. The seed passes.
