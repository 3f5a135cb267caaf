# A client was denied by the ports of a removed shard

**Found by** the independent test of resharding.

**Symptom.** After a shrink, other nodes took the ports of the removed shard. A client with the earlier cluster file got "access denied" for all keys that the shard once had.

**Cause.** Two handshakes with the wrong node counted as a denial by the shard, which ended the calls before the client asked for the map.

**Fix.** Before such a denial the client fetches the map from shard 0, which is never removed.

**Cost.** A true denial for a wrong address takes one more round trip, or 1 s while shard 0 is down.

**Test.** `TestClientFollowsAShrinkAlthoughOtherNodesHaveTheRemovedPorts` in `internal/ops/cluster`.
