# The log

## Problem

Every commit waits for log syncs, and 144 processes share one virtual disk that completes about 20,000
small syncs a second. A sync therefore has to be one device write, and has to cost little CPU: at
20,000 a second, each 50 us is a core. The loop must not wait for the disk, because it also sends the
heartbeats. No library fitted: etcd's log does not recycle files or read by index, and Pebble's has
internal types in its signatures.

## How a sync is issued

96 processes of a small C program, each writing 12 KiB with O_DIRECT into an already written 4 MiB
file. 32 vCPUs, ext4 without a journal, 2 s a run. Other work ran on the machine, so latency is noisy.

| method | process CPU us a sync, at 12,000 syncs/s | latency ms | syncs/s without pauses (one run) |
|---|---|---|--:|
| `pwrite`, `fdatasync` | 168, 167, 151 | 3.04, 1.55, 0.88 | 18,982 |
| AIO with `RWF_DSYNC` and an eventfd | 86, 96, 104 | 0.95, 1.15, 0.89 | 13,656 (19,598 at 4 KiB; 18,308 at 32 KiB) |
| io_uring with `RWF_DSYNC` and an eventfd | 98, 104, 113 | 1.30, 1.10, 1.96 | 17,246 |
| `pwrite`, `fdatasync`, appending to a growing file | not run | not run | 13,922, at 206 us against 124 |

The asynchronous methods move the flush to a kernel worker, whose time is not in the first column.
The whole machine's CPU time was too noisy to compare. Submitting takes 35 to 47 us with either. The
size of a write hardly matters up to 32 KiB: the disk limits the count.

AIO and io_uring are equal within the noise. I chose AIO: it needs three system calls and no shared
rings, and container runtimes commonly forbid io_uring. I expected io_uring to be cheaper, and it was not.

In the real node a goroutine costs far more than the blocking call, because each sync wakes a second
thread and the runtime's monitor, and its completion wakes the loop. 144 nodes at 40,000 purchases a
second, `proposal_interval=8ms` so that both sync equally often, one 7 s run each:

| writer | node CPU us a purchase | context switches a purchase | p50 ms | busy cores |
|---|--:|--:|--:|--:|
| AIO | 248 | 2.5 | 24.5 | 10.7 |
| goroutine (`disable_aio=true`) | 373 | 7.5 | 30.6 | 15.5 |

That is about 420 us for each sync. In an overloaded run at 180,000 a second, the goroutine variant
committed 26,000 a second against 113,000. The likely cause is that the writer then waits for the one
processor that it shares with checkpoints; I did not confirm it.

The goroutine remains for what AIO would do synchronously or cannot do: a write that extends a file, a
file system without O_DIRECT, other operating systems, an injected disk fault, and the repetition of a
failed write. `io_submit` can still block if the kernel's request queue is full. The loop then stops
sending heartbeats and the followers elect another leader, which is the right result for such a disk.

## Which flag makes the write durable

The first release set `RWF_DSYNC` on each AIO write. gVisor's `io_submit` (`getAIOCallback`) passes empty write options
to the file system, so it accepts the flag and drops it. Its gofer file system does sync a write whose descriptor has
`O_DSYNC`, and its AIO implements `IOCB_CMD_FDSYNC`. Under Debian's runsc 0.0~20221219.0, `perf stat` counted the host's
`fsync` calls during 600 log writes: 12 with `RWF_DSYNC` (for new files), and 611 with `O_DSYNC`.

`go test ./internal/disk/wal -bench Sync`, 8,000 writes of 12 KiB, three runs. The five variants ran at the same time,
so that other work on the disk affected them equally. Run one after another, the p99 of one variant ranged from 0.4 to 8 ms.

| variant | p50 us | p99 us |
|---|---|---|
| AIO with `RWF_DSYNC` | 426, 411, 447 | 1,024, 1,082, 1,916 |
| AIO on a descriptor with `O_DSYNC` (chosen) | 424, 408, 442 | 1,041, 1,044, 1,822 |
| the same, observed by the fault injector | 426, 407, 448 | 1,038, 1,027, 1,795 |
| AIO write, then `IOCB_CMD_FDSYNC` | 405, 395, 432 | 1,097, 1,129, 1,941 |
| `pwrite` and `fdatasync` on a goroutine | 450, 429, 467 | 1,269, 1,352, 1,964 |

I expected the second command to be slower here, and its median was not. It still loses: the loop must wake between the
two commands, and a paced leader sleeps for up to 2 ms, which this benchmark does not do. Both cannot be submitted at
once, because AIO does not order commands.

`fcntl` cannot set `O_DSYNC`, and the zeros that fill a new segment should not be synced one chunk at a time, so an open
segment has two descriptors. Only the current segment and the next are open (`descriptors.md`).

## Format

- **One frame for each sync, padded to 4 KiB.** Packing records would save 2 KiB a sync, but rewrites
  the last block, so that a torn write could damage acknowledged data.
- **The frame number orders everything.** The usual design renames a recycled file and syncs the
  directory. Here file names mean nothing, and recycling is a write at offset 0. Each frame names the
  oldest frame that is still needed, and a segment is reused only after a frame that excludes it is durable.
- **Recovery has one rule.** It finds the newest intact frame, and requires every frame from the one
  that it names. A gap is corruption. Damage to the last frame looks like a torn write, and no format
  can tell them apart without a second sync. Safety does not depend on it: the restart marker is then
  ahead of the log, and the replica takes the rejoin handshake.
- **A random log ID starts each frame.** Recovery scans past damage, through old entry data that clients
  chose. Without a secret, a stored value could imitate a frame.
- **Every frame repeats the state record** (term, vote, incarnations). It usually fits in the padding,
  and no segment has to be kept for it.

## Preparing segments

Writing 8 MiB ahead for each of 144 new nodes would take 1.2 GB before the first request. A log starts
with an empty file instead, and prepares a spare segment in the background when the current one is half
used: 1 MiB, then double the total, up to 8 MiB, in 256 KiB writes with pauses. If no spare is ready,
the write extends the current file, so nothing ever waits for one. In a 24-node run at 12,000
purchases a second, a leader made 14 such writes in 6,927, the load included. On 144 new nodes at 40,000
and 120,000 a second, 21 sampled nodes made none between the second and the sixth second.

That fixed speed failed at 250,000 a second, where all nodes need a segment in the same second. The fill now keeps step
with the use of the current segment. See `cache-misses.md`.

`fallocate` alone would leave unwritten extents, whose first write changes metadata again. I did not
measure it. This disk has no write-zeroes command.

## Reading for a follower that catches up

When a zone returned in `zone-failure.yaml`, p99 rose to 1.2 s for 4 s. Direct writes leave nothing in the
page cache, so a leader reads the missed entries from disk, on its loop. On 24 nodes at 12,000 purchases
a second, a 2 s outage caused no reads and no rise at the restart. After a 19 s outage (single runs, on a
machine with a load average of 80 to 230):

| variant | time in reads, ms a leader | worst p99 of a second, ms |
|---|--:|--:|
| one read a frame, with the kernel's 8 MiB read-ahead; 4 MiB in flight | 122 to 193 | 350 |
| no read-ahead, 256 KiB reads; 4 MiB in flight | 164 to 208 | 268 |
| 128 KiB reads, in recovery too; 512 KiB in flight | 345 to 390 | 301 |
| the same again, with a trace of slow iterations | 233 to 273 | 146 |

I expected read-ahead to be the cause, and it was not. Small reads cut one long stall into iterations of
about 20 ms, but these follow each other until the follower has caught up, and a purchase needs several.
On 144 nodes at 40,000 a second, after a 15 s power loss of one zone, the third variant was worse than the
first: p99 of 713, 971 and 319 ms in three seconds, against 614 and 590 ms in two (one run each). On a busy
disk every small read waits its turn in the queue. With 512 KiB in flight for both, read-ahead gave 121 and
102 ms on 24 nodes, and small reads 137 and 124. So the small reads (commit 02cf997) were removed again,
and only the smaller in-flight limit stays.

What helped was not reading at all. With the larger `cached_log_bytes` of commit e754c61, the same 19 s
outage caused no reads and no rise (29 ms, one run). A longer outage, or a higher rate, still blocks the
leader. The full fix is to read in the background, and to withhold the follower's acknowledgement from Raft
until the next entries are in memory. See `catch-up.md`.

## A full disk

The first plan was to close the log and the store on ENOSPC and reopen them later. Pebble retries a
failed flush without backoff and ends the process on a manifest error, so that needed a process restart,
and a second recovery path. Instead a file system wrapper repeats the operation until it succeeds. A full
disk is then a stalled disk, which the replica already handles. Only a failed sync stays fatal.

Checked on a real 200 MB tmpfs that was filled under 8,000 purchases a second. The checkpoint blocked
first, while the log went on in prepared segments. Leadership moved 4.7 s later, when the log needed
space too. The node was killed and restarted while the disk was full, reported that as its reason for
not being ready, and led again 1.7 s after space returned. All 319,981 purchases committed, and the
checker passed.

## Power loss in tests

Holding unsynced writes in process memory would change the write path of every node that might lose
power. The injector lets writes through and only records what is unsynced. `CutPower` blocks all syncs,
lets writes continue for 50 ms, and then truncates, removes and tears what was not synced. The first version sent the
writes of those 50 ms through the goroutine, and assumed that earlier AIO writes were durable, so it never tested their
sync. Now the log reports each AIO write to the injector, which counts it as synced only if `F_GETFL` shows `O_DSYNC`:
the rule of gVisor, the stricter system. The mutation `aio-write-never-syncs` then loses every log at the power loss, and
the run fails. The goroutine's sync is now too rare in a cluster to be hit, so the log's own tests detect
`blocking-write-never-syncs`.

The price is that a paused node cannot
be told to lose power, and that unsynced renames and removals always survive. The model test of the log,
on Pebble's crashable memory file system, loses directory changes too.

## A fast log does not fill its segments

From 1 MB/s a new segment is only reserved with `fallocate`. At 450,000 purchases a second the zeros saturated the disk. See `commit-path-cost.md`.

The first version judged the speed of the fill, which is twice the log's while segments grow, and gave up for the rest of the segment. It therefore stopped at normal load too.
Now each chunk is written or skipped by the log's rate in the latest window.

## The time of a start

After a power loss of all hosts, with 21 nodes on 4 saturated vCPUs, the slowest node took 10 to 12 s in `wal.Open`, and promise 3 was missed. The slow nodes were those of the *less* loaded cluster.

We first blamed the log that is retained before the checkpoint. But the cause was padding: a checkpoint began after 24 MiB of entries, and an entry of a few hundred bytes takes a frame of 4 KiB. At 1,500 purchases a second on 7 shards,
a node had 81 to 225 MiB after two minutes, with no replica behind. Scanning only from the checkpoint would have changed nothing. There are two changes now:

- The checkpoint's trigger counts at least 4 KiB for each entry. It does not change for a busy shard, whose entries are larger.
- The store opens first, and the scan ends one segment before its checkpoint. This bounds the start after a long outage of a peer, for which up to 128 MiB of entries, and many times that in frames, are retained.

Indexing the older segments lazily would keep them for that peer, but the replica needs the term and size of every entry at its start. Discarding them costs a state transfer only if the replica that leads has restarted during the outage.
Damage to a skipped segment is not reported, and loses nothing: its entries are in the checkpoint.

3,000 purchases a second on 21 nodes, with the generator on the same 4 cores, and a power loss of all after 100 s. The four runs were concurrent on one disk, one run each. Times count from the first process's start.

| | Log on disk, MiB a node | Last files open, s | Last handshake | Last election | Longest resolution | Node CPU time, s |
|---|---|--:|--:|--:|--:|--:|
| Before | 57 to 121 | 3.5 | 3.5 | 3.7 | 4.5 | 209 |
| After | 25 to 49 | 1.9 | 1.9 | 2.0 | 2.3 | 208 |
| Before, one zone down from second 2 | 105 to 113 | 3.5 | 3.8 | 3.9 | 5.0 | 197 |
| After, the same | 113 | 2.0 | 2.0 | 2.2 | 2.3 | 195 |

The second row is the gain of the trigger, and the fourth that of the shorter scan. The more frequent checkpoints cost no measurable CPU time at this rate. Opening the files is still most of the time.
This machine did not reproduce the 10 s, so it shows the proportion only.

## Current behaviour in brief

A start discards, unread, what is more than one segment before the store's checkpoint, so a replica that was further behind then receives a state transfer.
