# A new client gets `refused` for an ID that has committed

**Found by:** the independent test of the clients.

**Symptom.** While the ID's shard is down, the retry of a committed purchase by another client is `refused`, with `id_checked` false.

**Cause.** A server cannot tell a retry from a first request without that shard.

**Fix.** None: `refused` is true of that request. Answering `unknown` would replace every refusal during an outage, and so weaken promises 3 and 6. A caller that knows of an earlier request sets `WasUnknown`. The commands' messages, the examples, package `rail`, the dashboard and the manual were searched for a text that takes a refusal for "not charged", and none does.

**Test.** `TestRefusalSaysWhetherItsIDWasChecked`.
