# From 250,000 to 500,000 purchases a second on one machine

## Problem

At af32512, `crush.yaml` had a p99 of 65 ms at 360,000 a second and 103 to 264 ms at 400,000, and 500,000 collapsed to 360,000.
A system-wide profile (`perf record -a -g`) at 360,000 a second had no peak:

| Work | Cores |
|---|--:|
| Leaders: prepares, votes, decisions and their batches | 7.3 |
| Sockets, frames and relays | 4.3 |
| Checkpoints, on all replicas | 2.7 |
| Applying rows, on all replicas | 2.4 |
| Generator and SDK, without sockets | 2.3 |
| Log writes, the segment fill and the kernel's completions | 1.7 |
| The Go runtime's monitor, scheduler and collector | 1.7 |
| Entering and leaving idle, and the rest | 2.2 |

The fixed part is about 8 cores, and a purchase adds about 36 us. From about 25 of the 32 vCPUs, run queues set the tail.

All runs below have 144 nodes, last 10 to 20 s, and passed. They are single runs on shared hosts. A new virtual machine is
slow for its first minutes, while its host supplies memory, so compare only neighbouring runs.

## The tail was the checkpoints

The p99 of each second at 360,000 a second was 51, 42, 40, 42, **56, 71, 64, 81, 80**, 53, 43, 37 ms. All 144 stores fill their buffers
together, and wrote them at three or four times the rate of the writes. A random threshold between 70 and 90% did not separate them.
A checkpoint now follows the growth of the next buffer, and ends when that has 80% of its size. Its CPU use is then nearly constant.
The price is up to one more checkpoint interval of log on disk.

## The leaders were bound by instructions too

I expected cache misses alone, as in `cache-misses.md`. `BenchmarkPurchase` in `internal/core/txn` runs 48 leaders on one core. It took
12 us a purchase with full batches, and still 10 us with batches that fit in the cache. Cachegrind counted the instructions, which the
host's noise does not affect. The counts include about 7,000 for building the requests.

| Change | Instructions a purchase |
|---|--:|
| Before | 64,100, of which 10,700 in `ReadUint` |
| Varints of up to 8 bytes decoded without a loop | 5,800 fewer, counting the varints that the next row removes |
| One message of votes, and one of decisions, for each batch and shard. One acknowledgement for the latter. No object for a decision. | 52,400 with both |

A cumulative acknowledgement for each link would save more messages, but must prove that no earlier decision was lost. A message whose content
never changes needs no such proof. Its ID has the leader's term, because a new leader groups the same records differently. Messages
stop growing at 512 bytes, since each query about one attempt is answered with the whole message. The log's records did not change.

With the paced checkpoints, 400,000 a second then had a p99 of 47 ms at 54.2 us a purchase, from 103 ms and 57.6 us.

These followed, and were measured only together: 450,000 a second cost 54 to 57 us before them, and 500,000 cost 49 to 51 us after.
About 2 us of that difference is the fixed part spread over more purchases.

- A prepare is decoded on arrival, and its row and lock slot are prefetched. Only the last vote prefetches the whole transaction.
- A row write touches the cache or the key filter, seldom both.
- The merge of a checkpoint compares 16-byte prefixes. Its blocks have 16 KiB while the store fits in memory.
- The generator's history is made resident by another goroutine.

## The disk was full of zeros

At 460,000 a second the disk wrote 1,190 MB/s at 2.2 ms a write, and 500 MB/s of that was the fill of new log segments. With `fallocate` alone it
wrote 420 to 530 MB/s at 0.2 ms. A slow log still fills its segments, because on a journaling file system the first write to a reserved
extent costs a journal commit. A log that needs more than 1 MB/s only reserves them.

## Settings, each by itself

At 450,000 a second. The neighbouring default runs had 55.9 and 56.7 us, and a p99 of 60 and 61 ms.

| Setting | CPU us | p99 ms | Kept |
|---|--:|--:|---|
| Without profile-guided optimization | 57.3 | 211 (one stall) | It is on. |
| SDK flushes every 2 ms, and 32 KiB blocks | 54.9 | 55 | Yes, from 80,000 events a second on a loop |
| `GOGC=400` | 55.5 | 47 | As a ballast of up to 48 MiB, which does not multiply a large heap |
| `max_pace=3ms`, 2 paces an entry | 54.7 | 55 | No: it also saves 1 us at 500,000, but adds a millisecond at 40,000. |
| `max_pace=4ms`, 2 paces | 55.3 | 53 | No |
| 4 paces of 2 ms | 54.3 | 50 | No: 64 ms at 500,000 |
| `relay_interval=2ms` | 55.9 | 53 | No |
| `lazy_append_interval=80ms` | 56.5 | 58 | No |

At 500,000 a second with a pace of 3 ms. The default runs had 49.0 to 50.2 us, and a p99 of 50, 54 and 67 ms.

| Setting | CPU us | p99 ms | Kept |
|---|--:|--:|---|
| Checkpoints on a `SCHED_BATCH` thread with a long slice | 50.1 | 61 | No |
| The same with `SCHED_IDLE` | 50.2 | 60 | No. It could also stall the collector's stop-the-world under overload. |
| A scheduler slice of 10 ms for all threads | 50.2 | 57 | No |
| Huge pages for the Go heap | 49.8 | 50 | No: leaders gain 3%, the total 1%, and it depends on the allocator's address order. |
| 8 generator workers instead of 4 | 50.6 | 77 | No |

I suspected the doubled memory for the release's better tail. `memory_bytes=125000000` lowered the peak from 34 to 22 GiB at 400,000 a second,
but cost 3 us a purchase for more checkpoints, and left the p99 the same (107 against 110 ms, on a busy machine).

## Why 40,000 a second is not much faster

The disk completes 62,000 direct writes a second, but only 15,000 to 24,000 durable ones. `O_DSYNC`, `pwrite` and a separate `IOCB_CMD_FDSYNC` are alike. On
ext4 without a journal, each sync also writes the inode, whose modification time has changed, and then flushes. 48 shards with an entry
every 6 ms use three quarters of that capacity, so a sync takes 2.5 ms instead of 0.45.

| 40,000 a second, 8 s, 3.9M rows | p50 ms | p99 ms | CPU us |
|---|--:|--:|--:|
| Relays, a pace of 2 ms, an entry every 6 ms | 21.4, 21.8 | 34, 40 | 250 |
| Direct links | 20.9 | 41 | 329 |
| Direct links, a pace of 0.5 ms, an entry every 5, 4 and 3 ms | 20.5, 23.5, 24.2 | 32, 34, 37 | 410 |
| Relays with a cycle of 0.25 ms, a pace of 0.5 ms, 5 ms | 20.6 | 34 | 339 |

Direct links save under a millisecond for a third more CPU time, so relays stay on at this load. `disable_relays` keeps the other path.
More frequent entries only wait longer in the disk's queue.

## A host-wide schedule: not adopted

I expected evenly staggered phases to empty the disk's queue and the run queues. Each leader started its iterations on a grid of the host's
clock, offset by its shard number, and proposed in the first iteration of each period.

| | Free-running | Staggered | All in one phase |
|---|---|---|---|
| 40,000/s, 2 ms and 6 ms: p50 and p99 | 22.3 and 36, 20.8 and 29 | 21.1 and 38, 20.2 and 33 | |
| 40,000/s, 1 ms and 7 ms | | 21.3 and 31 | 25.9 and 35 |
| 500,000/s, 3 ms and 6 ms: p50 | 45.7, 35.7, 35.2 | 37.9, 38.0 | |

The grid gains at most a millisecond at the median. A period that does not drift also makes more entries, and the disk is the limit.

## The first two seconds

After the client's initial window fell from 1,024 to 256 for the sake of small machines (`overload.md`), the first two seconds at 500,000 a second had a p99 of
150 to 250 and 65 to 110 ms, instead of about 70 and 45. A leader needs 365 commits in flight there, and a window grew by a quarter in each round. It now
triples while responses are fast and unmarked.

All stores also made their next huge page resident at the same moment. They now wait for a random time first. That was not measured by itself.

## Short runs hid an overload

Every run above lasted 20 s or less. In three runs of 60 s at 400,000 a second (ecf063c), the p99 of most seconds was 37 to 60 ms until second 41, 36 and 33. It then
rose to the timeout within a few seconds, and was normal again from second 54, 48 and 47. Up to 3% of the purchases were refused. On another machine, a run of 50 s at 0fbd98a
had constant CPU use and disk latency throughout, and no such phase. The first host throttles its disk: see `log-compression.md`.

At 40,000 a second, three runs of 60 s at 0fbd98a had a p99 of 39, 36 and 34 ms. The two-round runs of `one-round-commit.md`, on older code and another host, had 27 to 30 ms,
and no slow seconds. Block padding takes a log above 1 MB/s even at that rate, so it no longer fills its segments. I suspected that, and it is not the cause: in three
alternating pairs of 15 s on a slower host, the p99 was 46, 43 and 38 ms without the fill, and 46, 46 and 44 ms with it. On that host 800296e had 37 and 38 ms around
a run of 46 ms, at the same median.

A quiet host showed the regression, in two alternating rounds of 20 s:

| Commit | p50 ms | p99 ms |
|---|--:|--:|
| 800296e | 18.7, 18.7 | 25.2, 25.0 |
| af32512 | 18.8, 18.9 | 24.9, 25.7 |
| e649fb1 | 19.1, 19.4 | 25.5, 25.8 |
| d277dd1 | 20.7, 20.7 | 32.8, 32.5 |

Between the last two, the injected delay began to add to a relay's wait, which may explain the median. `filefrag` showed that the logs had stopped filling their
segments even at this rate, so most syncs converted an extent. The fill now follows the log's own rate (`log.md`). I did not measure that change alone.

The first second at 400,000 has a p99 of 55 to 95 ms. A higher initial admission limit (1,024) and a pace that does not stretch made no difference beyond the noise, in ten runs of 3 and 12 s.
