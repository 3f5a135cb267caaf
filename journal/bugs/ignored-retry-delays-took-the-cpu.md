# Callers that ignore `retry_after` took a saturated server's CPU time

**Found by** the independent test of limits: six nodes on one core, and 16,000 HTTP/2 callers that repeat a refused `Commit` at once.

**Symptom.** Commits per CPU second fell to 8 to 17%, and thousands of calls had no result. Large batches with a timeout of 1 s did the same.

**Cause.** A refusal by a handler costs about as much as a commit, and only those with memory were paced. The call queue also counted a batch of 1,000 commits as one call.

**Fix.** The server [refuses excess HTTP/2 calls from their headers](../server-admission.md#early-refusals), and delays those refusals once they would take a tenth of its time. Batches count by their size, and streams with many refusals
take turns in the queue. The same load kept 76 and 106% in two runs, and every call has a result.

**Cost.** Each HTTP/2 header block is decoded twice. Under heavy overload a refusal takes up to 2 s, also for a caller that follows `retry_after`. While calls are queued, an invalid token counts as two denials.

**Tests.** `TestFullServerRefusesUnaryCallsWithoutAHandler`, `TestEarlyResponsesShareAConnectionWithHandlers`, `TestEarlyResponsesAndHandlersStayWithinTheClientsWindow`, `TestOnlyAQueueThatCannotBeServedInTimeRefusesEarly`,
`TestSchedulingDelayPacesBatchesByTheirSize`, `TestOnlySchedulingDelayPacesAStreamWithRefusals` and `FuzzRequestFilter`.
