# A peak of five minutes

## Problem

`long-peak` at 400,000 purchases a second had never run with epochs and compressed tables. On 32 otherwise idle cores it collapsed: a p50 of 184 ms, 1.4% unanswered and 395 leader changes, with 0.3 cores stolen.
It repeated one cycle of about 35 s:

| Phase | ms a disk write | MB/s: all, logs, checkpoints | Busy cores | A second's p99, ms |
|---|--:|---|--:|---|
| The disk is slow, and checkpoints yield | 4 to 6 | 330, 233, 65 | 24.5 | 150 to 400 |
| Their buffers fill, so all catch up together | 0.2 | 460, 230, 195 | 27 | 5,000 |

The machine saturates at about 25.5 cores, which the run used from its first second. Checkpoints took 3.8 of them, 0.9 for the copy into the page cache.

*Inferred:* the slow phase is the writeback of the virtual disk's host. It begins about 30 s after the load, and a program with the same writes did not cause it on another host.
A host merges overwrites of blocks that are still dirty. But each log cycled through 45 MB in 27 s, for about 20 MB of live frames.

After the changes below, 300 s at that rate [passed the checker](where-the-time-goes.md#what-stands-in-the-way) with every purchase committed, no leader change and a p99 of 121 ms.

## Changes

| Change | Reason |
|---|---|
| A buffer doubles, up to the memory budget, while its checkpoint has yielded | A buffer of 16 MiB bridged only 4 s. The lag is now made up at 1.25 times the rate of the writes. The size that begins a checkpoint stays. |
| Checkpoints bypass the page cache while few lookups read the tables | A disk read costs about as much as copying 256 rows. Followers never read their new tables, and neither does a leader without refunds. In a scale model the writes then took 0.1 cores instead of 0.9. |
| [Two codes for outcomes and orders](log-compression.md#the-rows-of-two-rounds) in the log | A fifth fewer log bytes, which were two thirds of all. |
| A new segment has an eighth of the log's size, instead of all of it up to 8 MiB; the last freed are reused first | The partly used and spare segments were half of the cycle, and those of one backlog stayed in it for good. |

Dropping a follower's pages after their sync had been [tried before](one-machine.md#where-the-bytes-go). It still pays for the copy, and ignores the role that matters, which is whether anything reads.

| Not built | Why |
|---|---|
| The lazy follower logs nothing until a commit needs it | A third fewer log bytes. But the failure of a zone would then wait for 1.4 GB of writes, and a commit would be on two disks for 15 s. |
| No compaction of counters during a peak | 0.3 to 0.5 cores by calculation, for three times as many tables in each lookup and scan. |
