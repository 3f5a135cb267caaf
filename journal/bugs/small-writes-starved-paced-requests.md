# Small writes starved every paced request

**Found by** the independent test of [request costs](../request-cost.md), before their release.

**Symptom.** While 5,000 callers saturated a log with puts of 3 KB, a put of 5 KB timed out, and a hold on a coach of 16 KiB expired 9 s late.

**Cause.** The pacer started nothing while two batches were queued, and admission refilled the log up to three.

**Fix.** Each queue of the pacer may start 1 MiB of cost in each round of a busy log. A round ends when the batch of its last start has been applied, so a log that applies nothing still stops it. The same load now delays the put by at most 0.33 s, and the expiry by 0.5 s (one run).

**Tests.** `TestPacedRequestsShareALogThatSmallOnesSaturate`, with the mutation `busy-log-stops-paced-requests`. The same independent test showed that nothing covered the limit of unapplied bytes; `TestPacedRequestsWaitForALogThatAppliesNothing` does.
