# An overload kept a leader on a server with 65% steal time

**Found by:** the run of twelve servers at 1,000,000 purchases a second.

**Symptom.** One leader stayed there for 38 s, and its replication took 102 ms instead of 19. 3.7% of the purchases were refused.

**Cause.** That run did not record the inputs of the judgement, so this follows from the rules and from its figures. Each rule that could apply has an exception for load, and an overload meets all of them:

| Rule | Why it was false |
|---|---|
| Jitter | It needs 2.5 times that of the other leaders, but a sample counts for at most 40 ms. A leader that uses 0.7 cores is exempt. |
| Slow votes, late votes, recurring pauses | They are off while the usual jitter is 6 ms. |
| Saturated host | Steal time counts as unused. |
| All of these | The target needs spare CPU time, or as much as the leader's host. |

**Fix.** No load causes steal time on just one host. So a leader with 6 ms of jitter leaves a host that has lost 45% for 2 s, for one that now loses less than 30%, however busy that is. A flag in the header reports the
current steal time, because the peak that it had so far describes the last minutes.

**Test.** `TestHealthMovesOverloadedLeaderOnlyFromSevereStealTime`. It was not repeated on real servers.
