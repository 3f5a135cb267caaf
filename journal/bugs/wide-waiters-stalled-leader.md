# Transactions that queued for the same thousands of keys stalled their leader

**Found by** an independent test of transactions.

**Symptom.** Twelve clients wrote the same 4,095 keys. Unrelated commits took up to 5 s, and the leader was deposed.

**Cause.** A release marked the queue of each key as changed, and each queue evaluated its first waiter on all that waiter's keys: 17 million steps in one
iteration. A successor in a hand-off chain was likewise scheduled once for each key.

**Fix.** Changes of queues are numbered. A pass skips a waiter that was evaluated after the queue's last change. A successor is scheduled once.

**Rejected.** Ending an evaluation at the first blocked key would delay the rejections and conflicts that later keys cause.

**Cost.** Sixteen bytes for each request.

**Test.** `TestWideWaiterIsEvaluatedOncePerRelease` counts 201 evaluations without the fix, and 1 with it.
