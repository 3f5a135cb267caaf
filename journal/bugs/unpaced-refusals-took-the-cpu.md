# Refusals for lack of memory took a saturated server's CPU time

**Found by** an independent test of the clients and gateways: six nodes on one core, and 16,000 concurrent `Commit` calls at one node.

**Symptom.** Commits per CPU second fell to 6 to 8% of those with 50 calls, with over 20 refusals for each commit. Hundreds of responses timed out.

**Cause.** Above about 8,000 calls, a call has no memory to wait for a [paced refusal](unary-overload-collapsed-cluster.md). It was refused at once with a `retry_after` of 100 ms.

**Fix.** That delay is now half to all of the time for which the call queue has had a backlog, up to 5 s. Five runs on a busy machine gave 35, 48, 55, 83 and 98%, with one or two refusals for each commit. With 7,000 calls, one run gave 73%.

**Limit and cost.** A client that ignores `retry_after` still takes the CPU time. One that follows it can return up to 5 s after the overload has ended.

**Attempt to pace them.** Calls without memory waited in the queue of refusals. Six nodes shared one core for 20 s, and the callers followed `retry_after`.

| Concurrent calls | Commits per CPU second, relative to 50 calls | The node's peak memory | Calls without a response |
|---|--:|--:|--:|
| 16,000, unpaced (two runs) | 49 and 54% | 0.5 GB | 0 |
| 16,000, paced (two runs) | 68 and 69% | 0.7 GB | 0 |
| 40,000, unpaced | 5% | 0.8 GB | 900 |
| 40,000, paced | 41% | 1.3 GB | 19,143 |

Goodput rose, but a waiting refusal keeps a goroutine that no pool counts, and 21 times as many calls ended without a result, which means `unknown`. It was not kept.

**Test.** `TestRetryDelayOfCallsWithoutMemoryFollowsTheBacklog`. Expected to fail, for the known issue that remains: `TestSchedulingDelayPacesRefusalsOfCallsWithoutMemory`.
