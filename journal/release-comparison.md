# Comparison with the first release, and profile-guided optimization

## Problem

Adaptive flow control, asynchronous row loads, larger versions and outcomes, `O_DSYNC` log writes and a memory budget
from the host all came after 800296e. None was allowed to raise the p99 of the crush by more than 5%, or its CPU time.

## Method

Old and new alternate on an otherwise idle guest with 32 AMD EPYC vCPUs. Its host had other tenants, and the old
binary's p99 alone ranged from 36 to 58 ms, so compare only the figures of one pair. Every verdict was `pass`.

    puckett run workloads/crush.yaml --rate-scale 6.25 --duration 20s --report r.json

## The crush at 250,000 a second

No purchase was refused. Cells are old, new.

| New commit | Duration | p50 ms | p99 ms | p99 of the first second | CPU us a purchase |
|---|--:|--:|--:|--:|--:|
| f5da199 | 20 s | 29.8, 29.0 | 58.1, 56.5 | 44, 79 | 89.0, 86.1 |
| f5da199 | 20 s | 31.0, 32.9 | 56.4, 109.4 | 47, 66 | 87.2, 85.0 |
| f5da199 | 20 s | 25.2, 24.8 | 39.7, 47.9 | 35, 39 | 75.4, 74.2 |
| 73d8a10 | 15 s | 29.6, 29.7 | 51.3, 55.3 | 51, 60 | 84.4, 85.5 |
| 73d8a10 | 15 s | 26.0, 24.0 | 37.9, 34.7 | 36, 33 | 78.7, 73.0 |
| 73d8a10 | 15 s | 24.8, 25.2 | 35.8, 38.4 | 34, 39 | 74.4, 76.4 |

CPU time has not risen. The medians of the p99 are 56.4 and 56.5 ms in the first set, and 37.9 and 38.4 ms in the second.
But the new p99 is more than 5% higher in four of six pairs, so these runs cannot exclude a small regression. In the run
with 109 ms, the vCPUs waited 57 s for the host, against 31 s in its pair. One more 20 s run, of 15ffffe, had 47.9 ms.

Loading takes 8 to 10 s instead of 18, and the check 4 to 5 s instead of 2 to 3.

Peak node memory is 30 to 32 GiB instead of 17, because the stores now grow within the [budget](memory-budget.md).
One run with `--tune memory_bytes=92274688`, the old default, peaked at 17 GiB. The guess that page faults of the
growing stores cause the slow first second found no support in it: that second had 114 ms and the run 60.8 ms,
although it was also the first run of the new binary on that guest.

## Other workloads

Single pairs. The host withheld much CPU time from the rows marked *.

| Workload | Measure | 800296e | 15ffffe or 73d8a10 |
|---|---|--:|--:|
| `crush`, 40,000/s, 8 s * | p50 and p99, ms | 20.5, 63.6 | 19.0, 25.8 |
| `browse`, 8 s | p99 of purchases, availability reads and exact reads, ms | 51, 19, 186 | 45, 18, 165 |
| `stranded-locks`, 22 s * | p99 of the hot row's reachable purchases, ms | 105 | 87 |
| `zone-failure`, 35 s * | longest shard stall, s | not run | 0.59 |
| `release-day`, 25 s | last answer, and p99 of other purchases in that second, ms | 651, 234 | 934, 528 |
| `release-day`, 12 s | the same | 571, 153 | 704, 354 |
| `abort-storm`, 10 s * | last commit, s | 5.5 | 8.1 |
| `abort-storm`, 4 s | the same | 2.15 | 2.68 |

Bursts are slower in all four pairs. All buyers were answered, and none was refused. The suspected cause is the time
that the adaptive limits take to grow; no experiment has isolated it. These runs predate the faster growth of the limit.

## Profile-guided optimization: not adopted

`cmd/puckett/default.pgo` was the merge (`go tool pprof -proto`) of the leader, follower and generator profiles of five
40 s runs with 6 shards and 60,000 purchases a second. The same commit with and without `-pgo=off`, 15 s at 250,000 a second:

| | CPU us a purchase | p99 ms |
|---|---|---|
| without | 85.5, 73.0, 76.4 | 55.3, 34.7, 38.4 |
| with | 80.4, 73.0, 73.5 | 44.9, 35.3, 36.4 |

The gain is 0 to 6%, and lies within the range of the runs without it. In both pairs with a gain the optimized binary ran second,
and in the other it ran first. A profile would also have to be renewed as the code changes. In a short profile of a leader, system calls
and prefetches took about 40% of the samples, and the compiler changes neither.

## Full-length runs at 6b6cd65

Three alternating pairs of 60 s gave a p99 of 59.8, 39.1 and 44.6 ms, against 71.7, 35.4 and 35.0 ms for the release. The first pair ran on a
contended host. The quiet pairs are 10% and 27% worse, which misses the 5% target, at an equal p50 and CPU time. The tail has not been profiled.
Peak memory rose from 18 to 37 GB, so a smaller `memory_bytes` is the first thing to try.

## Full-length runs at ecf063c

The tail was the checkpoints, which all replicas wrote at once, and a smaller `memory_bytes` did not help. See `commit-path-cost.md`, which also reverses the
decision against profile-guided optimization: nearer to saturation, 2 to 3% of the CPU time matter.

Three alternating pairs of 60 s gave a p99 of 92.2, 42.2 and 36.8 ms, against 2,043, 71.7 and 35.7 ms for the release. The host withheld more CPU time from the
release in the first two pairs, so only the third compares them fairly: 3% worse, with 6% less CPU time. The release's runs do not add the injected delay to a
relay's wait, which favours them by up to a millisecond.
