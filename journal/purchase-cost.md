# The cost of a purchase after groups and epochs

## Problem

With groups and epochs, 500,000 purchases a second took 41 to 46 us on the nodes and about 10 in the generator. That is 25.5 cores, at which this machine [saturates](epochs.md#whole-runs).
The best run had a p99 of 73 ms, and one with 4.6 stolen cores left 14% unanswered.

## Cost table

`perf record -a` for 10 s of `crush` at 500,000 a second, with epochs of 10 ms, on 32 Zen 3 threads of which the host stole about one. The build had the first five changes [below](#what-each-change-gained), and a first
version of the sixth. Cells are us a purchase, with kernel time.

| Work | Leaders | Followers | Others |
|---|--:|--:|--:|
| Requests: decoding, locks, prepares | 5.2 | | |
| Prepares, votes and commits of other shards | 8.3 | | |
| Sealing and releasing batches | 2.4 | | |
| Log compression | 0.8 | 1.6 | |
| Applying rows | 1.5 | 3.0 | |
| Checkpoints | 1.6 | 3.2 | |
| Frames, sockets and epoll | 3.6 | 2.2 | Relays 1.4 |
| Raft and log writes | 1.1 | 1.4 | Kernel threads 1.2 |
| The runtime, and the rest | 2.5 | 1.6 | |
| Generator and SDK | | | 8.8 |
| **Total: 51** | 27.0 | 13.0 | 11.4 |

The profile is flat: `memmove` is its largest function, with 2.4 us. About a third is fixed for each epoch, not for each purchase. Table compression is 1.5 us of the checkpoints.
The prototype's 37 us were of a model with 24 shards on faster cores, so its groups were twice as large. These machines differ by a quarter between Zen 3 and Zen 5, and a run does not choose its processor.

## Roofline

| Resource | Measured | Floor, calculated |
|---|---|--:|
| The commit protocol | `BenchmarkPurchase`, with cold caches and without the store | 11 us |
| Memory | 195 ns for a dependent miss, and 8 ns for each of 64 consecutive prefetches | 0.4 us for 16 lines on three replicas |
| Coding bytes | 1.2 ns a byte for Huffman codes; 290 bytes of rows are sorted, and coded once for the log and three times for tables | 4 us |
| Wake-ups and syncs | 23 us for a context switch, and 110 for a sync. A shard needs 12 and 2.1 in an epoch. | 5 us at 10 ms |
| Frames | 140 for each shard and epoch | 3 us |

So this design cannot go below about 23 us, and 30 needs every part close to its floor.

## Method

Runs of equal code differ by 20% on a shared machine. So two builds ran **at the same time**, as two clusters of 12 shards, each with the rate of one shard at 400,000 to 500,000 a second. One system-wide profile gave the inclusive time of each changed function.
Unchanged functions then agree within 3%. Gains marked * compare consecutive runs instead, relative to unchanged code.

## What each change gained

| Change | us a purchase |
|---|--:|
| Huffman streams are written without a histogram, and without a branch for each pair of symbols (`compress/code_table.go`). The bytes are the same, at 800 MB/s in place of 280. | 1.3* |
| The store prefetches 64 writes in two tight passes, the second for just the row's lines. A bucket is searched without a loop. | 0.8* |
| A checkpoint's merge prefetches four records ahead | Within the noise |
| Nodes parse only the cores of `/proc/stat` | 0.2* |
| Nodes start with a timer slack of 0.5 ms, which slows the runtime's `sysmon` | 0.1* |
| A leader prefetches the entries of hot keys in place of their rows, the delete counters of new entries, the buffers of the next transaction, and each level of a batch's entries | 1.25 |
| It prefetches its state for all other shards once in a busy iteration (`BenchmarkPurchase`, three pairs) | 0.8 |
| A decision's result no longer moves to the heap | 0.2, from the table's profile |
| The generator: answers pass to a worker by value, the SDK prefetches their exchanges together, and it sends a commit as its caller encoded it | About 2, with the next* |
| The generator records purchases [after the streams](#recording-later) | 1.7 of that, from the table's profile |
| The heads of a client's and a leader's queue are prefetched. This gains only under overload. | 1.4 |

**Prefetches must be consecutive.** With 300 instructions between two prefetches each cost 20 ns, and in a tight loop 5. *Inferred:* one that misses the TLB does not retire before its page walk ends, so only those in the reorder buffer overlap.
Further lines of one page cost 2 ns each. The number of objects therefore matters, and their size hardly does, so `lock.Entry` and `transaction` were not made smaller.

### Recording later

A request is a function of its number. So a worker keeps about 40 bytes for a committed or rejected purchase, and all cores build the history and the statistics once the streams have ended. The checker sees the same records.
This gains nothing for the store, but real clients have their own machines. Runs with watches or resharding record at once.

### Page faults in the event loop

A write buffer that got a larger capacity rehashed its keys and touched its new index in the event loop. That cost each node 8 ms in 24 s, in steps of a huge page. The index now grows when the buffer is emptied, after a background thread has made it resident,
or when its keys need that. The profile then had no fault in a write.

## Overload

| Question | Result |
|---|---|
| Does a backlog make a purchase dearer? | By about 2.5 us: a queued request is cold when the client decodes it again, and when its leader starts it. Larger batches save as much, so the nodes took 40 to 44 us in either state. |
| Why did 4.6 stolen cores lose 14%? | Because 21 cores at 51 us are 410,000 a second. The goodput was the machine's capacity. |
| Do longer epochs help then? | No. With epochs of the default length, 25 ms and 50 ms in alternating windows, 24 starved shards took 35.4, 35.8 and 35.2 us. A late leader already merges the relay's writes, and syncs half as often. |
| Is there a better load signal than the relay's wake delay? | The leaders' delay from the relay's write to their read is 0.9 ms near saturation and 4 to 10 ms beyond, while the relay's goes from 0.4 to 0.65. It was not built, because nothing would gain from it. |
| What else happens? | Leaders moved for late votes, although all replicas shared the starved host. |

## Whole runs

**The target of 500,000 a second at a p99 of 50 ms was not met.** These are single runs on Zen 3 hosts, none of which was free of steal. They ran without the checker, so they are diagnoses, not figures.
All but the first had a renewed compiler profile and memory that the host had already supplied.

| Run | Stolen cores | p50 / p99, ms | Unanswered | Nodes + generator, us |
|---|--:|--:|--:|--:|
| `crush`, 500,000, with the build of the cost table | 1.1 | p99 1,003; 53 to 62 in its good seconds | | 41 + 8.1 |
| The same | 3 | | 6% | |
| `crush`, 500,000, 62 s | 4 | 184 / 958 | 0 | 40.2 + 7.3 |
| `crush`, 500,000, 50 s, the last build | 4, from 0.1 to 10.8 | p99 1,217; 61 to 65 in seconds with less than 1 stolen | 2,006 (0.008%) | 40.4 + 7.1 |
| `crush`, 450,000, 32 s | 4 | 81 / 406 | 0 | 45.9 + 6.2 |
| `crush`, 600,000 | 10 | Collapse | | |
| `sold-out-crush`, 22 s | 1.4 | 41 / 97 | 0 | |
| `crush --protocol grpc-stream`, 350,000 | 1.3 | 51 / 109 | | 9.5 in the gateways |

The cluster drained a backlog at up to 585,000 a second. Epochs of 7.5, 9 and 11 ms, one or two writes of a relay in each, and a longer pause in the SDK could not be told apart under this steal, so the pace is unchanged.
Recovery from a deliberate stall was not measured.

## What failed

| Idea | Result |
|---|---|
| A `prefetch.Batch` for whole objects too | It removed 1.3 us of misses, and storing each line's address cost 1.5. A batch now takes only single lines. |
| Three processors for each node, so that `sysmon` retakes none | 0.5 us more in the runtime |
| Prefetching a loop's submission buffer for writing | Below 0.1 us |
| One relay in place of three | Fewer packets (0.07 a purchase against 0.11), but no lower cost in one run with 3 stolen cores |

I expected the timer slack to gain 1 us. It only slows the 60 short sleeps that follow each retaken processor, and a busy process still makes all of them. `sysmon` remains a third of the context switches.

Not built: a reused buffer for decoded batches (0.4 us, but records refer to it), table blocks written without Pebble's writer (1 us), and the idle scheduling class for checkpoints, which would hold up a garbage collection on a saturated machine.

## Checked runs

At b161c5f, with a renewed profile, 25 s each on a Zen 3 host, all with the verdict `pass` and every purchase answered. 400,000 a second, the machine's first run, had a p99 of 81 ms with 3.0 cores stolen.
500,000 had 185, 78 and 60 ms with 4.9, 2.5 and 0.9 stolen, at 38 to 41 us on the nodes and 5.7 in the generator.
