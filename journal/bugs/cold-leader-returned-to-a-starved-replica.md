# A cold leader returned its shard to a starved replica

**Found by** the independent test of the [start of all replicas](../group-start.md). It was a regression of the early return.

**Symptom.** After a power loss, the preferred replica had 3% of a core. The elected leader transferred to it, and in about half of the trials no outcome could be resolved within 10 s.

**Cause.** The early return compared no scheduling delays. The starved leader then stayed, because a job of lower priority left its followers' hosts no idle time.

**Fix.** A leader keeps its replay if the preferred replica's scheduling delay is more than twice its own, and above 40 ms. A replay with less than 0.15 cores moves by the same comparison, even to an exhausted host.
That also covers a starved replica that wins the election, or has not measured its delay yet.

**Tests.** `TestStartKeepsTheLeaderBesideAStarvedPreferredReplica` and `TestStartOfStarvedLeaderEndsInATransferUnlessAllHostsAreExhausted`, each with a mutation.
