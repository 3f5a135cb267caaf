# One short timeout made a queue refuse a burst

**Found by** the simulator, in 1 of 100,000 runs (seed 43056171 at ae8d53f), and then on real processes.

**Symptom.** A new leader refused commits and a lookup as `overloaded` without a fault. On one shard, a few calls with a timeout of 10 ms caused the refusal of about 2,400 of 6,000 commits that had 50 s and needed 0.3 s.

**Causes.** A `flow.Backlog` had no service rate until it had been busy for 200 ms, so it predicted a wait of 10^6 s. Only a queue that was refusing used that prediction, and one correct refusal started that state. Even with a rate, short timeouts that kept arriving for a second counted as sustained overload, in which every wait above 250 ms is refused.

**Fix.** The first interval gives a provisional rate. A refusal is evidence of overload only if its timeout is at least a quarter of the mean of the accepted ones.

**Tests.** `TestBacklogPredictsAWaitBeforeItsFirstRateInterval`, `TestShortTimeoutsDoNotCauseRefusalsOfLongOnes`.
