# Refusals for lack of memory took a saturated server's CPU time

**Found by** an independent test of the clients and gateways: six nodes on one core, and 16,000 concurrent `Commit` calls at one node.

**Symptom.** Commits per CPU second fell to 6 to 8% of those with 50 calls, with over 20 refusals for each commit. Hundreds of responses timed out.

**Cause.** Above about 8,000 calls, a call has no memory to wait for a [paced refusal](unary-overload-collapsed-cluster.md). It was refused at once with a `retry_after` of 100 ms.

**First fix.** That delay became half to all of the time for which the call queue has had a backlog, up to 5 s. Five runs on a busy machine gave 35, 48, 55, 83 and 98%, with one or two refusals for each commit. With 7,000 calls, one run gave 73%.

**Attempt to pace them.** Calls without memory waited in the queue of refusals. Six nodes shared one core for 20 s, and the callers followed `retry_after`.

| Concurrent calls | Commits per CPU second, relative to 50 calls | The node's peak memory | Calls without a response |
|---|--:|--:|--:|
| 16,000, unpaced (two runs) | 49 and 54% | 0.5 GB | 0 |
| 16,000, paced (two runs) | 68 and 69% | 0.7 GB | 0 |
| 40,000, unpaced | 5% | 0.8 GB | 900 |
| 40,000, paced | 41% | 1.3 GB | 19,143 |

Goodput rose, but a waiting refusal keeps a goroutine that no pool counts, and 21 times as many calls ended without a result, which means `unknown`. It was not kept.

**Fix.** A refusal waits for its turn with a reservation in `ClassRefusal`, while that class is less than a quarter full, for at most half of its timeout. A gRPC call that has waited in the queue is refused by three quarters of its timeout.
Each `retry_after` is the next free time of a schedule that advances at the rate at which calls start, up to 30 s. However many callers there are, about one is then refused for each commit.

Six nodes shared one core for 30 s, on a machine with a load average near 80, so equal runs differ by a third. A light load gave about 5,000 commits per CPU second.

| Commits per CPU second (and calls without a result), each run | Before | After |
|---|--:|--:|
| 16,000 callers | 2,618 (11,220); 1,497 (13,591) | 1,913 (0) |
| 40,000 callers | 64 (96,448); 143 (81,977) | 2,416 (37); 1,859 (7,222) |
| 16,000 that ignore `retry_after` | 819 (43,505); 960 (18,914) | 647 (10,996) |

| Step or attempt, with 40,000 callers | Result |
|---|---|
| The paced refusals and the schedule alone | 926 and 1,852, but over 50,000 calls without a result. Most were resets, for lack of memory even for a refusal. |
| A deadline for the refusals of calls that had waited in the queue | With 7,000 and 16,000 callers, timeouts fell from 7,000 and 13,000 to 0 and 100. Applied to JSON callers that ignore `retry_after`, it raised their refusals from 21,000 to 98,000 and halved the goodput, so only gRPC has it. |
| 8 KiB for a refusal instead of 16, a quarter of the class for waiting instead of half, and 5 s instead of 500 ms to send one | No resets. The three were not measured separately. |
| Pausing the reads of a connection while it sends refusals | 2,551 and 1,876. No clear gain, so it was dropped. |
| Also yielding after every 64 reads | 2,762 and 1,535, with 500 MiB instead of 600 to 840. Dropped too. |

**Open, and cost.** Callers that ignore `retry_after` still took the CPU time, until [early refusals](ignored-retry-delays-took-the-cpu.md). One that follows it can return up to 30 s after the overload has ended.

**Tests.** `TestSchedulingDelayPacesRefusalsOfCallsWithoutMemory`, `TestRetryDelaysOfCallsWithoutMemoryFollowTheRateOfStarts`.
