# A recovery without leaders trusted a file from before a growth

**Found by** the independent test of the fixes for outdated cluster files.

**Symptom.** After the loss of two hosts, `replace-host --accept-data-loss` replaced only the shards of an earlier file. The current file could then not complete the replacement.

**Cause.** Only leaders reported an epoch, and such a cluster has none.

**Fix.** Every replica reports its applied epoch in its status. A file that lacks a shard of the highest such epoch is refused. Nodes of the previous release report none.

**Test.** `TestFileThatLacksAShardIsRefusedWithoutALeader`.
