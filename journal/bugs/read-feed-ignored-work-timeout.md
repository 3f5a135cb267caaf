# ReadFeed ignored Puckett-Timeout-Ms

**Found by:** the independent test of the clients.

**Symptom.** Of 64 consumers of an idle feed at one gateway, about 40% failed after 10 s.

**Cause.** The waits for a subscription and for a batch read only the deadline, so the client aborted first. In every unary call the header's time also started again after the admission queue.

**Fix.** The header becomes a deadline when the call arrives, and all waits share it. A caller may wait 85% of its time for a subscription, and then half of the rest for a batch. Callers that have waited longer thus yield sooner, which drains the queue in time. Cost: a full queue of idle consumers polls about twice as often.

**Test.** `TestReadFeedOfAnIdleFeedEndsWithinTheWorkTimeout` and `TestIdleCallersWithAShortTimeoutAllGetASubscription`.
