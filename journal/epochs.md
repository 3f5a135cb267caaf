# Staggered epochs

## Problem

A relay wrote to all its leaders at once, every 2.3 ms, and each leader proposed after 9 ms on its own clock. So a leader had four wake-ups by its relay for one entry, and the syncs came in bursts.
The load signal did nothing up to a wake delay of 1 ms, and then added 24 times the excess to the entry interval, from an average of 16 samples. By calculation, one stall of 20 ms on a busy host could double that interval.

An earlier prototype had a fixed grid of eight phases that a switch turned on. It saved CPU time, but its whole runs had a worse p99, perhaps from that switch.

## Design

A relay keeps its nodes in a queue, and each write costs a fixed wait. That is the old [rule](pacing.md), except that a round has only as many nodes as take 1 ms. It needs no grid and no switch:

- The time between two writes to a node is the queue's length times that wait. A lone purchase finds no queue, and a burst has its full pace in the first round, because no average is involved.
- The phases spread by themselves. A node that sends or commits nothing holds up no other, because the relay waits for no answer.
- Some writes start an epoch, which permits one proposal. An unused permit stays, and an overdue one is assumed after one and a half epochs.
- The wake delay, averaged over 128 samples, lengthens the epoch, and each third of its idle length, or at least 2 ms, removes one of its other writes. Both changes are small steps.

A cluster without relays has no epochs: one entry in flight is its only limit, as before.

## Measurements

`crush` on 144 nodes and 32 otherwise idle cores. Variants alternated each second within a run, without the checker. A cell is the median second's p50 / p99 in ms, and the busy cores, from three to six seconds.
*Checkpoints come in waves of about 8 s, and the first series had eight variants in a fixed order, so its cores are uncertain by about one.* The second was shuffled.

First series, before grouped prepares. At most 0.3 cores were stolen.

| Epoch ms, writes in it | 40,000/s | 100,000/s | 400,000/s |
|---|---|---|---|
| The old rule | 25.0 / 33, 8.6 | 26.8 / 36, 11.9 | 42.8 / 75, 25.0 |
| 9, four | 23.6 / 32, 9.0 | 25.5 / 33, 12.4 | 40.7 / 65, 24.3 |
| 9, two | | 25.9 / 34, 11.4 | 37.1 / 58, 24.1 |
| 9, one | 26.4 / 34, 7.8 | 27.8 / 38, 10.5 | **36.6 / 57, 23.4** |
| The same; frames for other shards wait for a commit or the relay's write | | 28.0 / 38, 10.6 | 39.2 / 64, 23.9 |
| The same; they wait for a commit, as in the prototype | | | 42.2 / 64, 24.0 |
| The first of those with two entries in flight | | | 38.7 / 58, 24.3 |
| The first of those with 12 ms | | | 41.2 / 68, 22.4 |
| 7 or 7.5, one | 23.3 / 34, 8.6 | 23.4 / 35, 11.8 | |
| 7, two | 21.2 / 29, 9.5 | 25.9 / 35, 11.6 | |
| 6, two | 20.8 / 28, 10.1 | | |

Rounds of 0.55 or 2.2 ms, a client's pause of 0.4, 1 or 3.5 ms, and a lazy follower every 150 ms gained nothing. At 500,000/s every variant was saturated, on 26 cores.

Second series, with grouped prepares. The host stole up to 0.4 cores at 40,000/s, and 0.4 to 2 otherwise. The wake delay was 0.13, 0.2, 0.25 to 0.35, and 0.45 to 0.55 ms at 40,000, 250,000, 400,000 and 500,000/s.

| Epoch ms, writes in it | 40,000/s | 250,000/s | 400,000/s |
|---|---|---|---|
| Selected by the wake delay, with half the final factor | 22.2 / 30, 10.2 | 29.8 / 43, 18.4 | 40.2 / 63, 22.0 |
| 5.6, three | 21.5 / 32, 12.3 | | |
| The same with an exact pause of 0.5 ms in the client | 20.4 / 30, 12.7 | | |
| That with two entries in flight | 22.4 / 37, 12.7 | | |
| 6.8, three | 21.0 / 29, 10.9 | | |
| The same with that pause | 20.5 / 29, 11.3 | | |
| 6.8 or 7.5, two | 21.4 / 30, 10.5 | 32.6 / 49, 18.2 | |
| 7.5, one | | 35.6 / 56, 17.9 | |
| 9, two | | 29.5 / 42, 17.1 | 34.0 / 50, 22.3 |
| 9, one | | 33.2 / 50, 16.7 | 34.8 / 53, 21.7 |
| The same with two entries in flight | | | 40.3 / 82, 22.5 |
| 11, one | | | 35.7 / 52, 20.8 |

An epoch now grows with the square root of the wake delay. That gives 6.8 ms with three writes at 40,000/s, 7.8 with three at 250,000, 9.6 with two at 400,000, and 12 with one at 500,000.
A linear rule fitted the same points. But steal time delays a relay too, and at 1 ms it would have given 18 ms to a server with four leaders and idle cores.

The shortest epoch fell from 9 to 6.8 ms only where the disk limits it. With 144 nodes on four shared cores at 8,000 a second, 27 instead of 36 ms cost 15 and 38% more CPU time in two pairs of runs, which also differed by other changes.
So a machine of up to 21 cores keeps at least its old length.

## Whole runs

Default settings with grouped prepares and table compression, before the heap's [population](huge-heap.md#the-first-use-of-a-page-again), the new pacing of checkpoints and a new profile for the compiler. One run each, in this order, without the checker.

| Load | Seconds | Stolen cores | p50 / p99 ms | Notes |
|---|--:|--:|---|---|
| 500,000/s | 12 | 1.4 | 533 / 5,000 | The machine's first run; 164,000 not committed |
| 500,000/s, eight generator workers | 25 | 1.6 | 245 / 5,000 | 303,000 not committed |
| 500,000/s | 25 | 0.3 | 74 / 413 | Seconds have about 100 ms, and up to 600 in seconds 4 to 7 and 15 to 18 |
| 350,000/s through `grpc-stream` | 15 | 0.4 | 45 / 81 | The gateway takes 9.7 us a purchase, and its profile is flat |
| `overload` | 22 | 0.1 | 54 / 160 | The whole surge committed |
| 500,000/s, six workers, alternating paces | 22 | 0.2 | 46 / 193 | The default's median second has 45 / 71 |

**The limit is CPU time, at about 25.5 of the 32 cores.** Even in a collapse the kernel leaves five or more [idle](huge-heap.md#why-long-journeys-misses-50-ms), and a purchase takes about 50 us with the generator.
So 500,000/s has no margin for a wave of checkpoints or page faults, and no pace supplies one. The wake delay does not even show that state: it stayed below 0.6 ms, while a vote took 90.

## Wrong guesses

- **Framing once in an epoch would matter.** It saved no measurable CPU time, and cost 3 to 6 ms, because a request then waits for the commit before its prepares leave. The participant forms the groups, so they do not need it.
- **One write in an epoch is enough at any load.** It is for prepares and votes, which wait for the entry anyway. But a client's request waits for the next wake-up, which cost 3 ms while cores were idle.
- **A shorter epoch would give 25 ms at 40,000/s.** A purchase waits for up to two epochs and two replications. Below 7 ms the replication grows as fast as the epoch shrinks: this disk serves the data, the inode and the flush
  of every sync from one queue. ext4 writes that inode only because it has no journal here. What is left is fewer syncs for each entry, such as one log for all replicas of a host.

## Low load again

After the epochs and the health model, `crush` at 40,000/s took 12 to 13 cores instead of 8.4, and its p99 had not improved. A system-wide profile had 12.7 cores:

| Work | Cores |
|---|--:|
| Transactions, Raft and applying, with cold CPU caches after each wake-up | 3.6 |
| Sockets and `epoll` in the event loops | 2.7 |
| Submitting 17,000 syncs a second, and the kernel's workers for them | 1.4 |
| Relays | 0.8 |
| Checkpoints of the load, first use of memory, zeros in new segments | 0.8 |
| Compressing and decompressing entries of about 2 KiB | 0.6 |
| The runtime's monitor and scheduler | 0.6 |
| The generator | 0.5 |
| The machine record after each sync, of which 0.13 in reflection | 0.4 |
| Parsing `/proc/stat` | 0.2 |

A batch that fits in one block of the disk is no longer compressed, the record is encoded without reflection, and the monitor thread has a timer slack. Then nine variants alternated each second
within one run of 74 s, without the checker. A cell is the median second, from eight. The mean cores are uncertain by about 0.2.

| Variant | p50 / p99 ms | Busy cores | Stolen | Syncs a second | ms a sync |
|---|---|--:|--:|--:|--:|
| Defaults: 6.8 ms, three writes | 21.7 / 30.7 | 10.8 | 0.6 | 15,000 | 1.7 |
| Small batches are compressed, as before | 21.6 / 29.4 | 11.3 | 0.2 | 15,300 | 1.4 |
| A follower applies before it starts its sync, as before | 21.4 / 29.0 | 10.7 | 0.2 | 15,300 | 1.6 |
| No latency probes | 21.1 / 29.3 | 10.8 | 0.2 | 15,700 | 1.4 |
| Two writes in an epoch | 21.6 / 30.3 | 10.3 | 0.2 | 15,000 | 1.4 |
| The lazy follower every 150 ms instead of 47 | 21.2 / 30.2 | 10.5 | 0.2 | 14,800 | 1.3 |
| Rounds of 0.5 ms, and a client's pause of 0.6 | 22.5 / 30.3 | 11.6 | 0.2 | 15,300 | 1.4 |
| Epochs of 7.8 ms | 22.7 / 30.7 | 10.1 | 0.5 | 13,200 | 1.3 |
| Epochs of 9 ms | 24.3 / 32.5 | 9.3 | 0.1 | 11,300 | 0.9 |
| Format 4 (ac32cf6), its own run of 20 s on that machine | 25.6 (whole run) / 33.3 | 8.6 | 0.0 | | |

**The extra cores are the shorter epoch:** 1.5 of the remaining 2.2. They buy about 3 ms, and are idle otherwise, so the epoch stays. I had suspected the probes, which cost at most 0.2.
Starting a follower's sync before it applies gained nothing, and was removed again. Two writes, or a lazier follower, would each save 3 to 4% of the CPU time, for later requests or later feeds.

**25 ms stays out of reach.** The mean is 5.2 ms for the slowest participant's epoch, 3.4 for the decision's, 3 for each replication, 2 for four injected hops and about 5 for the waits of relays, clients and the generator.
A p99 of 25 needs epochs of about 4.5 ms with no slower syncs. But the disk already serves 44,000 requests a second, 2.9 for each sync, and a sync takes 60% longer than at 9 ms. These were considered and not built:

| Idea | Why not |
|---|---|
| Entries without a sync of their own | At this rate every epoch has about 18 prepares and 6 decisions, which all need one. |
| A leader that proposes at once when it is idle | An unused permit already does that. No leader is idle at this rate. |
| An early proposal for a decision that is already late, instead of the next epoch's | By calculation almost half of the epochs have one, and the longer gap after it delays the prepares as much. |
| Syncs without the inode | A write changes the file's time, and ext4 without a journal then writes the inode. Only the mount option `lazytime`, or a journal, avoids that. |
| One log for the replicas of a host | It would remove most syncs. But a data directory would no longer hold its replica's commits, on which moves, copies and the rules for lost disks rest. |

## Current behaviour in brief

When the host is short of CPU time, epochs grow by up to 60 ms.

| Shortest wait at full load | 48 shards on 32 cores | On 3 servers of 8 | On 12 servers of 8 |
|---|--:|--:|--:|
| Between two epochs | 6.8 ms | 7.2 ms | 4.3 ms |
| Between two writes to another host | | 1.2 ms | 2.8 ms |

A leader uses spare CPU time for shorter epochs, so a purchase costs less at a higher rate.

Every third write of a relay to a leader starts an epoch. A lone purchase hardly waits.
