# Cart changes starved the buyers of sold-out trains

**Found by** the independent test of assigned seats.

**Symptom.** At a round trip of 25 ms, beside 400 cart changes a second on 8 sold-out trains, 84 of 25,000 buyers and 160 changes timed out.

**Cause.** The report blamed return groups, which a change bypassed. But most of these changes return nothing: they release a seat and a fare, and take both again.
Other requests were evaluated on the range that includes such intermediate values, and on all reserved bits. So each change made its fare and seat look possibly free, and waited for every buyer that had skipped the fare.

Changes to another journey do return units. They also take some, so they wait for each other one commit at a time, and a group of 640 paused the trains for longer than any timeout.

**Fix.** Guards, choices and conditions use only the values that some outcome has. Intermediate values still count against the counter's bounds, and a reclaimed bit stays reserved.
A transaction with returns and choices has a [time slice](../return-groups.md#slow-commits), after which it joins the next group or is refused as overloaded.

The previous release would restore an intermediate value beyond another holder's condition as an unlimited headroom. So counters get the new rule only with format 7.

**Result.** Nobody timed out on real nodes, and the slowest buyer of two runs took 0.7 s instead of 9.8 s.

**Cost.** A row with bit operations in progress has a second bitmap, which each reservation toggles.

**Test.** `TestFareRuleUnchangedFareDelaysNoBuyer`, `TestFareRuleIntermediateValueCrossesNoConditionInFormat6`, `TestClaimRuleUnchangedSeatDelaysNoBuyer` and `TestClaimSaleBesideCartChangesFormsNoConvoy`, each with a mutation.
