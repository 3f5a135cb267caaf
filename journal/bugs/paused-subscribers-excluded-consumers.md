# Paused subscribers excluded other consumers

**Found by** the developer of the fix for [vanished subscribers](vanished-subscribers-keep-subscriptions.md).

**Symptom.** While 16 `Subscribe` streams of a quiet feed were not read, their server refused every other feed read as overloaded.

**Cause.** A stream kept one of the 16 subscriptions until a write timed out. Empty batches take hours to fill a socket's buffers.

**Fix.** At the limit a caller waits, and a stream that has reached the present yields its subscription, queues, and resumes at its cursor. Above 32 streams it ends instead, which bounds the queue: a running client subscribes again, and a paused one does not.
Always ending it would be simpler, but the server cannot tell which client is paused, and would end healthy streams for one further caller.

**Limit.** A stream that is blocked in a write holds a batch, and keeps its subscription until the write's timeout of at most a minute.

**Cost.** Above 16 consumers, streams lag by their wait, and each turn costs a request to every shard. A refusal can take 5 s.

**Tests.** `TestPausedSubscribersExcludeNoConsumer`, `TestStreamsThatShareSubscriptionsDeliverEachCommitOnce`.
Both fail with `overloaded` if the fix is reverted.
