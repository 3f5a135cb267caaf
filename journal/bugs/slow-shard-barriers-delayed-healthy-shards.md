# Barriers beside a very slow shard delayed healthy shards for half of the time

**Found by** the independent test of the fix for [gaps beside a slow shard](slow-shard-causes-a-gap-in-the-backup.md).

**Symptom.** At a round trip of 600 to 960 ms to one shard, the others deferred commits for 45 to 62% of the time (d58e5dfc: 20 to 32%), and `--until` still refused nearly every time.

**Cause.** A barrier started every 1.5 s while barriers succeeded, however long each deferred decisions. Also, one that took over 3 s outlasted the session's resend delay, and the second copy of its request started another barrier.

**Fix.** After a deferral above 570 ms, barriers do not overlap, and the next starts after four times that deferral. The session no longer repeats the request to a leader that still answers.

| Round trip | d58e5dfc | Before | Spacing alone | Both |
|---|---|---|---|---|
| 500 ms | | | 31% | 32% |
| 600 ms | | | 34 to 36% | 21% |
| 800 ms | 28% | 53% | 35 to 38% | 14% |
| 960 ms | | | 35 to 41% | 21% |

Each figure is one run of 30 s on a shared machine. The spacing alone was expected to give 25%. A log of the attempts showed two deferrals for each, which revealed the resend.

**Cost.** Above 570 ms the restore points are 3 to 5 s apart, so `--until` has gaps. A request that is lost beside a slow shard is noticed after up to 9 s instead of 3 s.
The follower estimates the deferral as half of the time until the advance. That was [too high for a slow shard 0](slow-shard-0-left-only-gaps.md). By calculation it still is with nodes of the previous release, so the gaps then begin at a shorter round trip.

**Test.** `TestBarriersBesideAVerySlowShardAreSpacedAndDoNotOverlap` in `internal/ops/backup`, and `TestSlowRestorePointIsNotSentAgain` in `internal/core/session/exchange`.
