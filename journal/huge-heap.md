# Huge pages for the Go heap

## Problem

At 40,000 purchases a second a leader handles two purchases and six prepares in a wake-up, and took 320 us for it. Its user time for a purchase was about four times that at 400,000 a second.
The profile had no peak: the time lay on the first access to each object. A process that shares its cores with 143 others has no TLB entries when it wakes, and in a virtual machine each miss walks two page tables, which are cold too.

The store already used huge pages. The Go heap did not, because the kernel's setting is `madvise` and the runtime gives no advice.

## Method

Separate runs on a shared machine differ by 10% and more. So the variants ran **at the same time, on different shards of one cluster**, and the table has the median CPU time of each group's processes. Groups with
equal code agree within 2%. All runs are `crush` on 2.8M rows at 40,000 a second, on 24 cores.

| Variant | Leader, ms a second | Two followers |
|---|--:|--:|
| Small pages | 144.4 | 70.2 |
| **Huge pages for the heap** | 124.5 | 63.6 |

[Earlier](commit-path-cost.md) the same idea gained 3% at 500,000 a second, and was dropped. Large batches amortize the misses, so that was the wrong load to judge it by.

## Options

| Option | Result |
|---|---|
| **Allocate 256 MiB at the start, advise it, and free it** | The allocator prefers low addresses, so it fills that range first. A node's anonymous memory grew by 4 to 6 MiB. |
| `MADV_COLLAPSE` on the running heap | The same gain, but 144 processes needed 2.3 s for it, and the p99 of the run doubled. It is used only for the few pages that exist at the start. |
| Huge pages for the program's text too | No further gain: the leaders' time fell to 0.908 of its earlier value, against 0.899 for the heap alone. |
| `transparent_hugepage=always` | Not measured. It is the operator's setting, and makes the advice redundant. |

If a later runtime changes its address order, the advice has no effect, and `TestHugeHeapHasLaterAllocationsButNotTheBallast` fails.

The price is the first use of each page. On a virtual machine whose host had taken back the free huge pages, one fault took about 7 ms, in the event loop. That ends with the first collection of the heap, which
the load of the full dataset completes. With 2.8M rows it cost the followers 0.7 cores for the first seconds at 100,000 a second.

## Other fixed costs and cache misses

The same method, with a second run of equal code on the same seed to remove the shards' different loads. Cells are the change in CPU time against the control group, with a standard error of about 1% for leaders and 3% for followers.

| Variant | Workload | Leaders | Followers | Kept |
|---|---|--:|--:|---|
| **A separate pool for branches with a short request.** A pooled branch kept the outside buffers of its largest request, so in time all of them had some. | `long-journeys` at 100,000/s; `crush` at 100,000/s | -5.5%; -1.2% | | Yes |
| Transactions of up to 2 KiB are pooled, instead of 1 KiB | `long-journeys` | -0.7% | | No |
| Prefetch the intent that a commit record names | `long-journeys` | -0.6% | -2% | No |
| Prefetch the write buffer's records before the queue drains | `long-journeys` | -0.7% | +0.6% | No |
| Hash tables shrink eight times later | `long-journeys` | +0.8% | | No |
| No atomic counter for each frame, since it drains the store buffer | `crush` at 100,000/s | 0 | | No |
| That, and links keep their buffers instead of using `sync.Pool` | `crush` at 100,000/s | -0.7% | | No |
| Prefetch all links when a relay's write arrives (one run) | `crush` at 40,000/s | -0.3% | | No |
| A loop parks if its waits average 5 ms, or 2 ms, instead of 10 (one run) | `crush` at 40,000/s | +2%, -0.6% | +2%, -3% | No |

## The lazy follower

On the full dataset, huge pages saved only 9% of the leaders' time and 6% of the followers' (124.4 against 136.0, and 60.3 against 64.0 ms a second), which left too little margin below 8 cores. So the lazy follower now gets its entries every seven proposal intervals instead of four.
These groups shared one run at 40,000 a second, whose p99 was 23.5 ms:

| Proposal intervals | Leader, ms a second | Two followers |
|--:|--:|--:|
| 4 (36 ms) | 115.4 | 55.7 |
| **7 (63 ms)** | 114.0 | 45.3 |
| 12 (108 ms) | 113.5 | 44.1 |

*Inferred:* at 36 ms the follower's waits averaged about 10 ms, the [threshold](transport.md#how-to-block) for a raw wait, in which the runtime preempts it every 10 ms. At 63 ms it parks.
A late commit still sends the entries at once. At 240,000 a second the change made no difference (218.5 against 216.9 for leaders, 111.4 against 113.3 for followers), and that run had a p99 of 35 ms.

Whole runs of 12 to 20 s at 40,000 a second, full dataset, 24 cores of a shared machine, in order. Equal code drifted from 8.1 to 11.7 cores within ten minutes, so only the comparisons within one run above show a gain.

| Neighbouring runs: busy cores and p99 ms | Neither change | Huge pages | Both |
|---|---|---|---|
| First pair | 11.7, 30.2 | 13.0, 54.7 (5.9 cores stolen) | |
| Second pair | 11.3, 31.0 | 11.6, 35.2 (with other work on the cores) | |
| Third pair | 8.1, 22.9 | | 7.5, 26.7 |
| Three runs | 8.8, 25.5 | 9.3, 25.5 | 8.0, 25.3 |

In the pairs, the build with neither change also lacks the column encoding of the log, which costs about 0.15 cores more at this rate.

## The kernel's scheduler

These apply to all nodes, so they alternated in windows of 2 s within one run, on 24 cores. At 40,000 a second each variant had two windows, and the first ones were disturbed.

| Variant | Nodes' busy cores | p99 of the second window's seconds, ms |
|---|---|---|
| Default | 10.7, 11.1 | 28, 28 |
| `SCHED_BATCH` | 10.7, 10.7 | 29, 27 |
| Each node pinned to one core | 9.3, 10.6 | 35, 35 |
| To two cores | 9.8, 10.3 | 30, 30 |
| To four | 10.0, 10.6 | 29, 31 |

A pinned leader took 14% less CPU time than its neighbours in another run, but it waits for its core while others are idle. At 40,000 a second the p99 has no such margin.

At 240,000 a second on the full dataset, 78% of the 24 cores were busy. Each variant had three windows, and the cell lists the p99 of their six seconds.

| Variant | Nodes' busy cores | p99 ms |
|---|---|---|
| Default | 16.3, 17.6, 17.1 | 37, 38, 48, 53, 38, 36 |
| The relays' processes get a slice of 0.1 ms, so that they preempt others | 17.5, 17.6, 17.0 | 40, 40, 51, 49, 34, 41 |
| That, and `SCHED_BATCH` for all other nodes | 17.2, 18.1, 17.5 | 35, 48, 58, 48, 52, 49 |
| That, and a slice of 0.7 ms for all other nodes | 17.7, 17.6, 17.0 | 43, 44, 46, 37, 61, 49 |

In `long-journeys` beyond the machine's capacity, `SCHED_BATCH` had 18.5, 17.2, 18.8, 16.9 and 17.0 cores against 18.5, 17.9, 18.2, 17.6 and 17.2, and the p99 was 0.1 to 1 s with either. It was not built:
it may raise the goodput of a saturated machine, but it lowered no p99.

## Why `long-journeys` misses 50 ms

At 128,000 a second on 24 cores, a purchase cost 154 us. The p99 was 47 to 59 ms until the first checkpoints, and 78 to 162 ms with them. A system-wide profile has no peak:

| Work | Cores |
|---|--:|
| The commit protocol and its locks | 4.9 |
| Sockets and frames, and the relays | 3.0 and 0.6 |
| Checkpoints | 2.9 |
| Applying rows | 1.9 |
| Generator and SDK | 1.8 |
| Encoding and decoding log entries | 1.6 |
| Raft, and log writes | 0.9 and 0.9 |
| The runtime, and page faults | 1.5 |

Even runs with a p99 of 0.3 to 0.8 s kept only 84% of the cores busy. A trace of `sched_switch` over 0.5 s of such a run, with 1.4 cores stolen, shows why: **3.5 cores were idle on average while 42 threads had been runnable
for more than 0.2 ms.** A leader waited 0.09 ms for a core at the median, 2.9 ms at the 90th percentile and 9.5 ms at the 99th. A purchase needs the slowest of about six leaders. A second trace, with 4.3 cores stolen, had 4.3 idle cores and 60 threads.

*Inferred:* Linux stops searching for an idle core at a wake-up once the cores are about 85% busy (`SIS_UTIL`), and a relay wakes 16 leaders at once. So the tail is lost from about 75% of the cores, and 200,000 of these purchases a second need about 25 of 32.
A fixed placement did not help. At 120,000 a second, the p99 of eight seconds each was 41 to 165 ms without pinning, 62 to 143 ms with one core for each node, and 47 to 140 ms with four.

Not tried: turning `SIS_UTIL` off, which is a setting of the whole machine; storing a table's blocks of random values without Snappy (0.5 cores); and a large timer slack for the runtime's monitor thread (at most 0.3 cores).

## The first use of a page, again

The load does not complete the heap after all: a follower's grew by another 15 to 20 MB in the first cycle of the purchases. On 72 nodes at 160,000 a second, the event loops spent 0.1 to 0.2 cores in those faults from second 9 to 15,
all together, because every node had the same ballast and the same rate of allocation. A cluster that has been idle has its whole heap still to touch.

Once a second, a node that has allocated at least 1 MiB now populates twice as much ahead, outside its loop. The loops' share then was 0.00 cores. The ballast is also random, between half and all of its old size.
Each figure is from one system-wide profile on a busy machine, and the effect on the p99 was not measured by itself.
