# A copy that waited kept a dead host's replicas from being replaced

**Found by:** the independent test of the agents.

**Symptom.** Two moves stalled, another host died, and its shards kept two replicas without a limit and without an alert. The same followed when the first replacements of a host lost a second peer.

**Cause.** Moves and replacements shared the slots of `copies_per_host`, and kept them however long they waited. The balancer also ignored the size of a replica, and nothing gave up a move whose destination had filled up.

**Fix.** Replacements have their own limit, toward which one with a silent peer does not count. Replacements, the balancer and growths all ask `canStore`. A move to a host without space is given up, and one that exceeds its expected time by 5 minutes raises an alert.
Cost: a host can have two moves and four replacements at once, and more replacements for a while after a second failed host returns. The random test's limit on copies follows that.
A destination keeps more space free than the controller asks for, so a move to a nearly full host can still stall. It then raises the alert.

**Tests.** `TestStalledMovesDelayNoReplacementAndRaiseAnAlert`, which was marked as a known issue, `TestReplacementsThatLackASecondPeerDelayNoOther` and `TestMovesAvoidAndLeaveAHostWithoutSpace`.
The reproduction's disk of 72 MB had already ceased to receive moves, so a copy of it stalls them with the rate. That copy fails before the fix and passes after it:

```diff
-        cluster.mount_disk(SMALL_HOST, "2g" if IS_CONTROL else "72m")
+        cluster.mount_disk(SMALL_HOST, "2g")
+        cluster.run_command("set", "bytes_per_second=" + ("25165824" if IS_CONTROL else "1"))
```

With a larger batch, some of the first replacements kept both peers, and the test of a second dead host passed without the fix.
`TestReplacementsThatLackASecondPeerDelayNoOther` now stops a peer of each replacement of the batch, and fails without `hasSilentPeer`. The earlier test is `TestSecondDeadHostDelaysOnlyTheReplacementsOfItsShards`.
