# An overridden exclusion still completed a handshake

**Found by** an independent test of storage.

**Symptom.** After `force-rejoin` ended an exclusion, one lost disk lost 10 later commits.

**Cause.** The absent partner kept its confirmed exclusion, so its reply alone satisfied the emptied replica.

**Fix.** A [new history](../accepted-loss.md) revokes exclusions. A rule in the protocol alone cannot work, because neither replica's data directory knows of the override, so the history is also stored beside the cluster file.

**Cost.** That of [a new history](../accepted-loss.md#cost), which expires every feed.

**Test.** `TestOverriddenExclusionCompletesNoHandshake`.
