# A slow shard causes a gap in the backup (open)

**Found by** the independent test of the operator's tools.

**Symptom.** While the nodes of one shard delay their messages by 100 or 250 ms, `restore --until` refuses nearly every time. The default restore still has recent commits.

**Cause.** Two consecutive points must span at most 3 s. A point needs a barrier and then the state of the feeds, and both wait for the slowest shard. Each point also starts again at a deferral of 100 ms.

**Tried.** Starting each point with the duration of the last barrier as its deferral removed the refused attempts. A point still took 1.6 s at a delay of 100 ms, and none was selectable at 250 ms, so the change was dropped.
Overlapping points might reach 3 s at 100 ms, but would defer the decisions of healthy shards for most of the time. That was not measured.
