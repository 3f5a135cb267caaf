# A retry was refused although its ID had committed

**Found by:** review of the documented limits.

**Symptom.** While a shard was unreachable, the repeat of a committed request was `refused`, unless the caller passed `WasUnknown`.

**Cause.** A client forgot that it had reported the ID as `unknown`. And a call that began at another shard was refused without asking the ID's shard, even if that was healthy.

**Fix.** Clients [remember such IDs](../client-outcomes.md#a-refusal-of-a-committed-id), a lasting refusal looks up its ID, and `id_checked` says whether that succeeded.

**Tests.** `TestRefusalSaysWhetherItsIDWasChecked`, `TestEvictedIDIsNotRefusedWithinItsRetention`, and `clients/retry-scenarios.json`.
