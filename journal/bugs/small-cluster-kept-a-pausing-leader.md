# A small cluster kept its leader on a machine that pauses

**Found by:** the independent test of faults.

**Symptom.** With at most five shards or with `leader_zone`, a leader stayed through pauses of 150 ms every 2 s. On hosts with less than 25% idle time it also stayed through pauses of 250 ms in each 532.
On idle hosts those did move it, after 0.4 and 1.5 s in two runs.

**Cause.** Only a comparison with other leaders could tell pauses from a lack of CPU time.

**Fix.** The leader tells them apart itself: between pauses it runs for 100 ms without a delay, and a starved process does not. Pauses more than 2.5 s apart still need the comparison, because single ones must move no leader.
In a leader zone they must also outweigh the two round trips that leaving it adds.

**Tests.** `TestHealthMovesPausingLeaderOfSmallCluster`. `TestCPUStarvationCausesNoLeaderChange` fails if starvation counts as pauses.
