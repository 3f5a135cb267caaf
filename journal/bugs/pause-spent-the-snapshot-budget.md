# A leader's pause spent the budget of snapshots

**Found by** `TestAssignedSeatsThroughEveryProtocol` on an overloaded machine, and then with its processes paused at random.

**Symptom.** The only audit of a run was refused as `overloaded`, despite a timeout of 30 s.

**Cause.** A reader's cut costs 50 times the duration for which it deferred decisions. That included any pause of the leader during the barrier, so a pause of 3 s refused all snapshots for 135 s.

**Fix.** The duration is at most the barrier's deferral timeout, usually 250 ms. With vote delays above 225 ms, one failed attempt can still cost more than 45 s, as the limit of 2% requires. With pauses of up to 1 s in a third of the processes, the test failed in 2 of 9 runs before, and in 1 of 6 after.

**Test.** `TestPauseOfTheLeaderDoesNotSpendTheReaderBudget`.
