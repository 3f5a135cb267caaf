# A late candidate left its shard without a leader for seconds

**Found by** a repeated run of `TestGatewaysRestartBehindHAProxyWithoutAnError`, with six copies on four cores.

**Symptom.** In 1 of 54 runs, a stopping leader could not hand over within 1.5 s. Its shard had no leader for about 3 s, and seven calls were refused as `unreachable`.

**Cause.** A follower won a pre-vote during a pause of the leader. The leader resumed and committed with the other follower, which therefore had a lease and ignored the request for its vote.
The candidate's next response still deposed the leader. The other follower then waited for up to two election timeouts, each with an allowance of up to 4 s for the scheduling delay.
That sequence is inferred from the logs of the failed run. Pauses of the leader and a delayed sync of the candidate reproduce the symptom.

**Fix.** A follower's lease excludes only pre-votes. If the candidate lacks its entries, it campaigns early, as after a failed transfer. No answer depends on the lease.

| Case | Before | After |
|---|--:|--:|
| Real processes, five runs: time without a leader | 3.7 to 4.9 s | 0.5 to 0.6 s |
| Simulated starved groups whose leader resumes during a campaign: hand-overs above 1.5 s | 75 of 1,500 | 1 of 1,500 |

**Cost and limit.** No encoding changes. The remaining case is a split vote of both followers, which still takes one election timeout with its allowance.

**Test.** `TestLateCandidateCausesNoLongStall`, and the mutation `lease-ignores-vote-request`. The HAProxy test is unchanged.
