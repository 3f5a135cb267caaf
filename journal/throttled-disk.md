# The disk's slow phases, and the pace near saturation

## Problem

[The table](where-the-time-goes.md) has two causes of the p99 at 500,000 purchases a second: phases in which a disk write takes 2 to 10 ms instead of 0.3, and epochs that grow although cores are idle.
Nothing below was kept. All runs are of 144 nodes on 32 Zen 3 vCPUs, without the checker. Steal time disturbed half of them, so they exclude only large gains.

## What the disk does

A trace of `block_rq_issue` and `block_rq_complete` covers 1.5 s in which such a phase began. The disk completes requests in batches, and had some for 95% of the time.

| Duration of a batch | Batches | Share of the time | Log writes | Table chunks |
|---|--:|--:|--:|--:|
| Below 0.5 ms | 795 | 5% | 2,348 | 433 |
| 0.5 to 5 ms | 126 | 21% | 324 | 84 |
| 5 to 15 ms | 156 | 69% | 1,037 | 152 |

So the disk is not slow: it stops for 5 to 15 ms, a hundred times a second. A sync is three consecutive requests, and meets up to three stops.
*Inferred:* the host's kernel pauses the disk's one thread because it has too many dirty pages. The phases begin 30 to 45 s after the load, and last 4 to 20 s. The disk then takes 230 to 440 MB/s, depending on the host.

## Yielding more

I expected a queue that the checkpoints cause themselves. By calculation their [rule](one-machine.md#checkpoints-yield-to-the-logs) settles at a write time of 5 ms, so a lower target should have kept the logs fast.

| Variant | Run | Stolen cores | In the slow phases | p50 / p99 ms |
|---|---|--:|---|---|
| Default | 500,000, 60 s | 1.4 | 15 s at 379 to 443 MB/s, and 2 to 3.1 ms a write | 50 / 112 |
| A tolerance of 0.5 ms instead of 2, and three times the pause | The same | 0.03 | 15 s at 330 MB/s, and 2.5 ms | 36 / 131 |
| The pause follows the device's mean write time, from 0.5 ms | 400,000, 110 s | 2.4 | 248 to 302 MB/s, and 2.4 to 3.2 ms | 51 / 232 |
| Checkpoints pause completely, in windows of 3 s | 500,000, saturated | 3.3 | 314 and 318 MB/s, and 10 ms, as in the neighbouring windows | |
| `checkpoint_log_bytes` of 8 MiB, so that the host merges more writes of the logs | 500,000, 60 s | 0.01 | About 4 s, at 450 MB/s | 34 / 129 |

The last four also had epochs of 80% of the default's length.

**The guess was wrong: the logs alone reach the limit.** They write 250 MB/s at this rate, and their inodes another 40. No pacing of the tables can keep the disk below a limit of 300.
The shorter log did shorten the phase, for 3 us a purchase in checkpoints and compactions. But a phase of more than 0.6 s a minute still sets the p99.

## The pace

Variants alternated each second, in random order. Cells are the median second's p50, the first quartile of the seconds' p99, and the busy cores. The quartile leaves out the slow phases. Each has six to nine seconds.

| Variant | 500,000, no steal | 600,000, no steal | 500,000, saturated with 1.5 stolen: p50 |
|---|---|---|--:|
| Default | 35.3, 49, 23.3 | 39.9, 55, 25.1 | 141 |
| Epochs of 9 ms with one write | 31.5, 44, 21.6 | | 145 |
| 9 ms (8 when saturated) with two | 31.7, 45, 22.5 | | 188 |
| 11 ms with two | 33.5, 46, 21.7 | | |
| 14 ms with one | 42.5, 63, 19.2 | | |
| 80% of the default's length | | 40.7, 53, 25.4 | 148 |
| 66% | | 38.1, 56, 25.9 | 152 |
| Rounds of 0.4 ms in the relays | 34.0, 54, 23.8 | | |
| The SDK pauses for 1 ms | | | 171 |
| A timer slack of 8 ms for the runtime's monitor | | | 173 |
| `SCHED_BATCH` for nodes and generator | 32.1, 46, 22.2 | 35.2, 48, 24.2 | 150 |
| `SCHED_RR` for leaders and generator | 107, 136, 21.6 | | |

In the last two columns, the three rows before `SCHED_RR` had the epochs of 80%. The backlog of `SCHED_RR` spilled into other windows of the first column.

- **Shorter epochs** gained 4 ms in the first series. The second did not confirm that, nor did the two whole runs above, with a p50 of 36 and 34 ms. What an epoch saves returns as time in the run queues.
- **`SCHED_BATCH`** lowered the p50 by a tenth and saved a core in both series without steal. It was neutral in [earlier](huge-heap.md#the-kernels-scheduler) ones. It is not the default, because a node that cannot
  preempt waits for every other program on its machine, which was not measured.
- **`SCHED_RR`** was meant to show what a scheduler that leaves no core idle would gain. It halved the disk's requests instead. *Inferred:* the kernel's workers, which complete each sync, then wait for the leaders.

At 40,000 a second the median second had 19.9 / 28.3 ms on 9.7 cores. Epochs of 6 ms had 19.1 / 25.6 on 11.0, a pause of 0.5 ms in the SDK 20.2 / 26.6 on 10.1, and the timer slack changed nothing.
The first quartiles of all four were within 1.1 ms.

## The audit

One run of `audit` had a p99 of 103 ms against the previous release's 47. A run of 10 s with the same 3M wallets and no steal had 25 / 39 ms, and no second above 45.
