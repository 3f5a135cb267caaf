# With slow commits, return groups left no time for buyers

**Found by** the independent test of assigned seats.

**Symptom.** With syncs of 100 ms, 342 of 20,000 buyers of sold-out trains timed out. At a round trip of 25 ms, one caller's `set_bounds` did the same in some runs.

**Cause.** Once a queue outlasted one interval, it never ended. Expiries had a timeout of 5 s, which limited their interval to 0.8 s, so there were twice as many pauses as intended.
A group was younger than the waiting buyers, so each of its returns waited on one train and blocked another. And the next group began whether or not the last one's buyers had been served.

**Fix.** Expiries have the clients' default timeout. A group with an interval of 0.8 s or more is older than the buyers, and a key skips every other group while a buyer from before the last one waits. See [the measurements](../return-groups.md#slow-commits).
Messages and records are unchanged, and a coordinator of the previous release accepts the doubled interval.

**Result.** Nobody timed out on real nodes with those syncs. In two runs the slowest buyer took 2.8 and 4.3 s, and the slowest refund 5.0 and 5.3 s.

**Cost.** While such buyers wait, a return waits for up to 3.2 s instead of 1.6 s. A group with a long interval can wound a transaction that is up to 3.2 s older.

**Test.** `TestClaimSaleWithSlowSyncsFormsNoConvoy`, `TestClaimSaleBesideQuotaChangesFormsNoConvoy` and `TestFareRuleSlowReturnGroupPrecedesWaitingBuyers`, and the mutations `return-group-ignores-the-backlog` and `return-group-follows-its-backlog`.

The first of those tests had one sequence of buyers, with which `return-group-ignores-the-backlog` later survived. It now has that sequence and two more, with the same limit of 7.5 s.
Over twelve sequences, the slowest buyer took 4.3 to 6.2 s in eleven and 7.7 s in one. With the mutation it took 6.2 to 10.0 s, and exceeded the limit in nine.
