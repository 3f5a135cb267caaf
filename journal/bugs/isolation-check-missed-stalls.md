# `shard_isolation` passed stalls

**Found by** a review of [that check](promises-3-and-6-were-not-checked.md).

**Symptom and cause.** A transaction counted as in doubt from the first outage of its shards after its invocation until the end of the run, even if it had been decided long before. It excused every later `in_doubt` refusal of its keys. And one served call in 10 s ended a stall.

**Fix.** A doubt ends once the call has completed and its shards have had no fault for 10 s. A stall may have one served call for 10 refusals that name an outage. Other failures need 50 more for each served call, and at most 10 served calls.
One ratio for all failures would fail a correct store: an overloaded row committed 6% of its `Transact` calls, and the others timed out.

**Limit.** Timeouts of a rarely used key still pass if some of its calls are served.

**Tests.** `TestDecidedTransactionExplainsNoLaterRefusal`, `TestRareSuccessesDoNotEndAStall`.
