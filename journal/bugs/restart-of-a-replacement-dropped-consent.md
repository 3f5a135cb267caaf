# A restart of a waiting replacement dropped the consent

**Found by** a review, and shown by the independent test of storage and upgrades.

**Symptom.** After `replace-host --accept-data-loss`, the new node was restarted while it waited for its second peer. The shard then waited for `force-rejoin`.

**Cause.** The first peer knew the incarnation that the first process had proposed. That is also the evidence of a reinstalled machine, which must not repeat a consent.

**Fix.** Such an instance [withholds its proposal](../consent-to-a-loss.md#options) until it has heard from both peers. No message changed.

**Limit.** A restart between then and the end of the handshake, usually one round trip and a sync, still needs `force-rejoin`.

**Tests.** `TestAcceptedLossOutlastsARestartOfTheWaitingReplacement`, `TestOverrideEndsTheWaitOfAReplacementForAnAbsentPeer`, and the mutation `replacement-proposes-at-once`.
