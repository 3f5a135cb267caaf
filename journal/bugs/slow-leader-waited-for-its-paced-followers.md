# A slow leader waited for followers that waited for it

**Found by:** the test on six separate servers, and its reproduction on pinned cores.

**Symptom.** After a power loss of all hosts, with one of six throttled to 40%, sales stayed at 41 to 89% for 15 s. 568,788 purchases were refused as `overloaded`, and a leader was cold for 16 s.

**Cause.** A slow leader leaves only for a follower that has caught up and loaded its caches. A follower replayed at a paced rate, and loaded its caches only after its leader.

**Fix.** A leader that would leave, but has no prepared follower, asks one to prepare at full speed. A replay that gets less than half a core counts as such a reason. [The design](../group-start.md) has the other changes to a start.

**Cost.** That follower's host spends about one core-second sooner.

**Tests.** `TestStartOfSlowLeaderPreparesOneSuccessor` and `TestStartOfStarvedLeaderEndsInATransferUnlessAllHostsAreExhausted`.
