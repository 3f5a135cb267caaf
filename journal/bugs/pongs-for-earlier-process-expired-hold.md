# Pongs for an earlier process expired a hold early

**Found by** the simulator, in 1 of about 190,000 runs (seed 42090516 at 5a5536e).

**Symptom.** All clocks were correct, but a hold with a timeout of 2 s expired after 0.55 s, under the next leader.

**Cause.** A pong repeats the time of its ping on the leader's monotonic clock, which starts again with each process. A restarted leader took delayed pongs for its previous process as recent samples.
With one from each follower, the median of the clocks was 1.8 s behind, and so was the hold's deadline. The simulator's trace and a scripted scenario show this; it was not reproduced on real processes.

**Fix.** A pong becomes a sample only if the leader has sent a ping at exactly that time in its term. The other use of that time is a bounded estimate of the round trip.

**Cost.** A leader keeps the times of its pings for a minute. No encoding changed.

**Tests.** `TestPongsForAnEarlierProcessDoNotMoveTheDeadlineOfAHold`, and the mutation `shard-time-trusts-any-pong`.
