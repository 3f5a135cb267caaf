# Where the time goes

`scripts/explain-run ./puckett crush --rate-scale 12.5`: 144 nodes, 38M rows, 500,000 purchases a second for 60 s, default settings, real syncs and a 1 ms injected round trip.
The machine had 32 Zen 3 vCPUs, 128 GiB and one virtual disk, and ran nothing else but the generator. [Scale-out](scale-out.md) has twelve servers.

## At 400,000 a second

db36c5db against the same with [one relay for each group](bugs/follower-report-divided-relay-group.md) and a renewed compiler profile, in alternation on one machine, with `--rate-scale 10`.
Every verdict was `pass`, every purchase committed, and no leader changed. **The two changes have no measurable effect here.**

| | Before | After |
|---|---|---|
| p99 ms of three runs; the [limit](#the-limits) is 15 | 70, 76, 115 | 83, 87, 81 |
| p50 ms | 33, 28, 40 | 31, 43, 29 |
| Stolen cores | 0.73, 0.04, 0.07 | 0.05, 0.01, 0.02 |
| us a purchase on the nodes; the limit is 23 | 50.2, 50.7, 50.9 | 52.3, 49.5, 51.2 |
| The worst p99 of a second before second 20 | 56, 46, 52 | 52, 45, 53 |
| One run at 500,000: p50 / p99 ms; us; stolen cores | 33 / 94; 42.5; 0.01 | 32 / 83; 43.4; 0.02 |
| **The run with the median p99** | | |
| Generator and client, typical / slowest 1% in ms | 2.3 / 3.2 | 2.6 / 4.0 |
| Votes | 15.2 / 43.8 | 17.0 / 46.4 |
| Decision | 10.4 / 36.8 | 11.2 / 39.9 |
| Mean of all votes: median / 90% / last shard | 17.4 / 17.4 / 17.4 | 19.3 / 19.4 / 19.4 |
| Mean replication | 5.3 / 5.3 / 5.3 | 5.4 / 5.4 / 5.5 |
| A sync, across 144 nodes | 2.5 / 2.8 / 3.0 | 2.5 / 2.7 / 3.1 |
| The median leader runs; waits in a run queue | 0.27; 0.11 | 0.28; 0.13 |
| Cores: transactions; tables; generator | 11.5; 1.3; 1.9 | 12.3; 1.5; 1.8 |
| Sending; disk writes; context switches; idle | 5.0; 1.4; 1.6; 8.2 | 5.0; 1.4; 1.5; 7.5 |
| Why the last were last | At least 81% in seconds 51 to 58, at 1.3 to 2.3 ms a write instead of 0.2 | At least 84% in seconds 50 to 56, at 1.0 to 2.4 ms |

All eight runs had a slow phase of the disk. [No remedy](disk-bounds.md) avoids those on every machine.

## The released code

One run of ce8e7e1. The verdict was `pass`, all 30M purchases committed, no leader changed, and the host stole 0.04 cores. The hot path is that of [the first table](#the-first-table), so their difference is the host's.

| | Measured | Limit, or explanation |
|---|---|---|
| **Result** | | |
| Latency, p50 / p99 | 32 / 96 ms | p99 15 ms, [calculated](#the-limits). No second before 35 had more than 58. |
| CPU time of a purchase | 43.1 us on the nodes, 5.5 in the generator | 23 us on the nodes |
| Disk writes | 450 MB/s, 11,400 syncs a second | 410 MB/s of new blocks, 22,000 syncs a second |
| **Phases of a purchase, ms** | **Typical / slowest 1%** | |
| Generator's lag; client's queue | 1.4 / 2.6; 1.3 / 1.8 | |
| Admission and own locks | 0.0 / 0.0 | |
| Votes | 17.8 / 57.6 | Two waits for an epoch of 9.8 ms, and one replication |
| Decision, and the client's two hops | 11.8 / 46.0 | One replication |
| **Stages across 48 leaders, ms** | **Median / 90% / last shard** | |
| All votes: mean; p99 | 21.0 / 21.0 / 21.1; 59 / 59 / 59 | |
| A participant's wait for its entry | 4.4 / 4.4 / 4.5; 23 / 23 / 23 | In the tail it waits for the previous entry |
| Its replication | 6.4 / 6.4 / 6.5; 29 / 29 / 30 | |
| Decision | 10.7 / 10.8 / 11.0; 45 / 46 / 46 | |
| A sync, across 144 nodes | 3.2 / 3.5 / 3.9 | |
| **Time of a node, threads on average** | **Median / 90% / last node** | |
| A leader runs; waits in a run queue | 0.29 / 0.31 / 0.32; 0.15 / 0.16 / 0.17 | Otherwise it waits for its epoch or its commit |
| A follower runs; waits in a run queue | 0.07 / 0.07 / 0.40; 0.09 / 0.10 / 0.29 | The last runs a relay |
| **The 32 cores** | | |
| Computing: transactions and applying; tables; generator | 12.7; 1.7; 2.3 | |
| Sending; disk writes; context switches | 4.9; 1.4; 1.5 | |
| Stolen; idle | 0.04; 6.6 | Some thread waited for a core 43% of the time, and for the disk 8% |
| **Why the last were last** | At least 81% of the slowest 1% arrived in seconds 44 and 53 to 56 | A slower disk: 1.1 to 2.4 ms a write from second 40 to 55, instead of 0.3. No coordinator had more than 3% of them. |

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| A p99 of 50 ms for a minute or more | The disk stops for 5 to 15 ms at a time, once its host has taken about 40 s of writes. The tables alone [cause that too](disk-bounds.md) at 500,000 a second, so fewer log bytes are not enough. | The last row above, and [a trace and four attempts](throttled-disk.md) |
| A margin below 50 ms before that | Nodes wait in run queues while cores are idle, and a shorter epoch only lengthens that wait. | A leader is runnable for half as long as it runs, beside 6.6 idle cores. [Other paces](throttled-disk.md#the-pace) gained at most a tenth. |
| 30 us a purchase | The cost has no peak. | No function had more than 5% of the busy samples, and the [floor](purchase-cost.md#roofline) is 23 us. |
| 25 ms at 40,000 a second | Two epochs of 6.8 ms, which the disk's rate of syncs sets | Votes and decision take 18 of the typical 20 ms, at 15,000 syncs a second. |

Two more runs of ce8e7e1 had a p99 of 99 and 307 ms, also with their worst seconds after second 35. Those had no instrument, so the cause of the second one's 528 ms in its last five seconds is unknown.

The other checked runs of ce8e7e1, on a second Zen 3 machine, show the same pattern. Their disk was not sampled.

| Run | Stolen cores | p99 ms: whole run; median second; worst second | Seconds above 50 ms | Where the worst were |
|---|--:|---|--:|---|
| 400,000 a second, 60 s | 1.0 | 93; 49; 387 | 28 | Seconds 50 to 55 |
| The same | 0.04 | 76; 38; 111 | 8 | Seconds 25 to 35 |
| 400,000, 300 s | 0.32 | 121; 49; 338 | 135 | At least 92 ms in each 25 s after the first |
| 600,000, 60 s | 0.02 | 147; 71; 389 | 56 | Seconds 30 to 50 |

The sizing advice is a line through the nodes' cores: 9.1 at 40,000 a second, 20 at 400,000, 21.3 at 500,000 and 22.2 at 600,000. It is too high at the end, where epochs grow.

## The first table

One run of bb122947 with the instrument. The verdict was `pass`, all 30M purchases committed, and no leader changed. The host stole 1.4 cores.

| | Measured | Limit, or explanation |
|---|---|---|
| **Result** | | |
| Latency, p50 / p99 | 50 / 112 ms | p99 15 ms, [calculated](#the-limits) |
| CPU time of a purchase | 40.6 us on the nodes, 5.9 in the generator | 23 us on the nodes |
| Disk writes | 425 MB/s, 8,400 syncs a second | 410 MB/s of new blocks, 22,000 syncs a second |
| **Phases of a purchase, ms** | **Typical / slowest 1%** | |
| Generator's lag | 2.3 / 27.5 | Its tick of 1 ms; in the tail it waited for a core |
| Client's queue | 1.6 / 2.4 | The SDK's pause |
| Admission and own locks | 0.0 / 0.0 | |
| Votes of 3.3 participants | 31.4 / 60.2 | Two waits for an epoch of 12.9 ms, and one replication |
| Decision, and the client's two hops | 14.5 / 36.9 | One replication |
| **Stages across 48 leaders, ms** | **Median / 90% / last shard** | |
| All votes: mean; p99 | 32.8 / 33.0 / 33.0; 64 / 64 / 64 | |
| A participant's wait for its entry | 4.0 / 4.2 / 4.3; 23 / 23 / 23 | |
| Its replication | 8.4 / 8.6 / 8.7; 30 / 30 / 30 | |
| Decision | 12.8 / 13.0 / 13.2; 46 / 47 / 47 | |
| A sync, across 144 nodes | 4.6 / 4.9 / 5.4 | 0.8 at 40,000 a second |
| Prepares a second | 30,100 / 49,900 / 91,400 | The hottest leader has three times the prepares, and 7% more CPU time |
| **Time of a node, threads on average** | **Median / 90% / last node** | |
| A leader runs; waits in a run queue | 0.27 / 0.28 / 0.29; 0.19 / 0.20 / 0.20 | It sleeps for the other half, until its epoch or its commit |
| A follower runs; waits in a run queue | 0.07 / 0.07 / 0.31; 0.12 / 0.13 / 0.41 | The last three run the relays |
| **The 32 cores** | | |
| Computing: transactions and applying; tables; generator | 12.4; 1.9; 2.5 | |
| Sending | 4.1 | Frames, sockets, `epoll` and relays |
| Submitting and completing disk writes | 1.2 | |
| Context switches and wake-ups | 1.5 | |
| Stolen; idle | 1.4; 7.4 | Some thread waited for a core 46% of the time, and for the disk 9% |
| **The typical purchase's 50 ms** | | |
| Waiting for an epoch of its participant or coordinator | About 19 | One vote's 27.6 less its entry wait and replication, with the 1 ms of its hops; and 4.8 for the slowest participant |
| Two replications | About 17 | 9 in syncs and 2 in hops. The rest is the followers' and the leader's run queues and work |
| Two waits for the rest of a leader's iteration, or its previous entry | About 8 | |
| Generator, client and their hops | About 6 | |

The cores by kind come from a profile of seconds 25 to 35, which counted 1.3 more than the mean of the run.

### Why the last were last

**No shard is last.** The slowest has a mean within 8% of the median's in every stage, and no coordinator has more than 3% of the slowest purchases. The slow ones share a time, not a place:

| Seconds | Share of the slowest 1% | A second's worst p99 | Cause |
|---|--:|--:|---|
| 19 and 20 | 57% | 178 ms | A slower machine: the host stole 2.2 to 2.5 cores, and the generator fell behind too |
| 40 to 54 | At least 30% | 132 ms | A slower disk: a write took 2 to 3 ms instead of 0.4, at 380 to 440 MB/s |

So the nodes mostly wait. Steal time costs twice, because it also makes the relays late, which lengthens the epoch although seven cores are idle.

### At the limits

The next runs on the same machine, when the host stole nothing. They ran without the checker, so they are diagnoses.

| Run | p50 / p99 ms | Busy cores | Epoch ms | Votes; decision, typical / slowest 1% | What set the tail |
|---|---|--:|--:|---|---|
| 600,000 a second, 30 s | 38 / 72 | 25.8 | 11.6 | 22 / 47; 12 / 23 | Waves of checkpoints: 92 ms at 611 MB/s, while the profiler ran too. 50 between them |
| `long-peak`, 400,000 a second, 200 s | 31 / 87 | 22.6 | 9.5 | 17 / 51; 12 / 45 | Phases of a slow disk from second 30, with 100 to 160 ms. 44 between them |
| 40,000 a second, 20 s | 20 / 26 | 9.1 | 6.8 | 11 / 15; 7 / 11 | The epoch |

Every purchase committed, and no leader changed. So [the long peak](long-peak.md) no longer collapses.

## The limits

- **Latency.** The disk completes 22,000 syncs a second, and an entry needs 2.1. So each of 48 shards can commit one every 4.6 ms. The slowest purchases wait for two whole periods, two syncs of 0.8 ms and eight hops of 0.5 ms: 15 ms.
- **CPU time.** [The floor of this design](purchase-cost.md#roofline) is 23 us. With the generator's 5.9, 32 cores could then carry 1.1M purchases a second. At the measured cost they could carry 690,000.
- **Disk.** After a burst of about 21 GB it takes 410 MB/s of new blocks. A purchase writes 281 bytes of tables, and 497 of logs, which reuse their blocks. So the limit is between 530,000 and 1.5M a second, as far as the host merges the logs' writes.

## The instrument

| Figure | Source |
|---|---|
| Phases | The generator asks every 256th commit for its `explain` stages. Typical is the mean from the 45th to the 55th percentile of latency, so each column adds up. |
| Stages and syncs | The difference of two statuses of each node. Quantiles are interpolated in buckets that are up to 50% wide. |
| Running and runnable threads | `/proc/PID/task/*/schedstat` |
| Cores by kind | `perf record -a -g` for 10 s. A sample has the kind of its innermost known frame. |
| The machine, by second | `/proc/stat`, `/proc/pressure` and the disk's `stat` |
