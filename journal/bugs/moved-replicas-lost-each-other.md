# A power loss at the end of `add-hosts` left a shard down

**Found by:** independent test of the operator's tools.

**Symptom.** All three replicas had moved and were running, but each waited for a handshake for ever.

**Cause.** Nodes save locations once a second. After the crash, the last destination and its peers dialled only each other's former addresses.

**Fix.** While a peer is disconnected, a moved replica asks one node of each host and the peer's planned destination for their locations, every 3 s. Saving them before the takeover would not cover a read-only cluster directory. Cost: those requests during an outage.

**Test.** `TestMovedReplicasFindEachOtherWithoutSavedLocations`.
