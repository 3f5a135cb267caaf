# Change feeds and continuous backup

## The problem

A cursor over an outbox of rows missed 478 of 3,005 orders, because commits do not become visible in key order. The log is no
substitute: a batch merges deltas, has no transaction IDs, and holds only one shard's part of a transaction.

## Where a transaction is recorded

| Option | Result |
|---|---|
| Each participant records its part, and the reader joins them | Not built. The ID is stored five times, and an addition from an escrow block has no participant. |
| Keep the Raft log for the consumer | Not built. A slow consumer would stop truncation, and a snapshot would leave a gap. |
| The coordinator records all operations with its decision | Chosen. One hook covers two rounds, one round, blocks and holds. Snappy removes the second copy of the ID and the order, so a purchase adds 100 bytes to the 223 of each log. |

A later leader decides an intent without the client's request. Turning one round off while a feed exists would have been one line, but a continuous
backup always has a feed. So the intent carries the operations. One from before the feed lacks them, and so a feed starts 2^20 above the clock: no such intent can commit there.

A large transaction's entry is not staged in chunks, as its values are. While a feed selects it, it makes one log entry of its size.

## Where the records stay

The entries of one batch are one block. Blocks were at first always rows (9f2bc22), deleted once acknowledged. That is the least code, but they passed through the write
buffers of three replicas, and each read opened an iterator. On 6 shards a commit then took 49.8 + 24.3 us on leaders and followers, against 43.8 + 20.6 without a feed.

Now the last 4 MiB stay in the replicated state, and only older blocks become rows. A consumer that keeps up touches no row. The price is up to 4 MiB in each checkpoint's metadata.

## Checkpoints

The first design took a cut for each checkpoint. A cut holds answers for a round, so ten a second would set the p99. A consumer an hour behind would also get one batch of an hour.

A feed needs only a serial order, and timestamps are one. So each batch has a resolved timestamp, and every timestamp up to the lowest of them is a checkpoint. Only a restore point must follow
real time, and it takes the rounds of a snapshot read once a second.

| Choice | Alternative | Reason |
|---|---|---|
| A cursor is one timestamp | A position for each shard | It stays short with 334 shards. A sparse index of segments finds the position again. |
| A partition is a set of shards | A hash of the ID | Each byte is read once, and an acknowledgement involves one consumer. There cannot be more partitions than shards. |
| The partition count is fixed | Any count for each read | An acknowledgement that reached one shard then covers its partition. With a changed count, that would be a gap. |
| The creation has two rounds | One | The second stores the same start on all shards. A feed that was half deleted and then created again is thus an error, not a gap. |
| Leaders serve the reads | Followers | Only a leader can advance an idle shard's clock. It answers from applied state, so an idle cluster writes nothing. |
| The Node.js and Python clients call `ReadFeed` | `Subscribe` | Their retries and failover already exist for unary calls. The server caches the reader between calls. |

## Restore

Entries are operations, not rows, so a restore applies them again in timestamp order. An external sort by key does that in bounded memory, for any
shard count, and fails if a guard does. Replaying them through a running cluster was rejected: it would change the versions, and open sockets.

## Measurements

250,000 purchases a second for 12 to 15 s on 144 nodes and 3.8M rows, with `--feed-consumers 1` or `--follow-backup`. Other jobs kept the load average at 70 to 96, so the p99 is mostly noise, and these runs do not show what a feed adds to it.

| Run | Leaders + followers, us a commit | p99, ms | Longest lag, ms |
|---|---|---|---|
| No feed | 49.9 + 24.2, 54.5 + 26.2, 47.7 + 23.8 | 208, 168, 107 | |
| Feed, all blocks as rows | 53.7 + 26.6, 52.2 + 26.3 | 264, 498 | 465, 605 |
| Feed, recent blocks in memory | 50.0 + 23.8, 53.8 + 26.1 | 273, 236 | 341, 414 |
| Continuous backup, all blocks as rows | 54.1 + 26.9 | 256 | 1,709 |

One more run had both commands as processes, at a load average of 125, where the cluster committed only 182,000 a second with a p99 of 5 s. The backup's lag stayed at or below 1.3 s in samples about 2 s apart.
It took 3 us of CPU time and 62 bytes for each transaction, and restoring its 5.5M transactions took 15 s. `feed read --follow --json` took 4 us, and left up to 5.5 MB unacknowledged on one shard, which is several seconds.
A reader fetches, merges and prints in turn, so long round trips limit it. Fetching during the printing is the next step.

On an idle machine and the full dataset (e750d51, three rounds of 15 s at 250,000 a second):

| Run | p99, ms | CPU us a commit | Longest lag, ms |
|---|---|---|---|
| No feed | 51\*, 30, 91 | 79, 73, 76 | |
| One consumer | 78\*, 33, 36 | 87, 82, 82 | 227, 220, 231 |
| Continuous backup | 42, 41, 41 | 87, 85, 83 | 1,254, 1,255, 1,259 |

\* The host withheld 1.6 and 2.4 cores. The 91 comes from three slow seconds, whose cause is unknown. The backup adds about 10 ms in every second, probably through the barrier of its restore point.

A backup that had started under 160,000 purchases a second on a busy machine was 17 s behind after its full copy, and gained only 0.2 s a second. One goroutine fetched, compressed (51% of the
process's CPU time) and synced in turn. Now four frames are compressed and written while the next are fetched. That catch-up was not measured again.

## A consumer that stayed behind

On separate machines the tester's feed lagged by 109 s, from a surge until the load ended, while the continuous backup of the same run lagged by 33 s. The backup acknowledges concurrently. The consumer waited for
each acknowledgement, and counted the second until the next one from the start of the call. An acknowledgement needs a commit on every shard of the partition. Once that takes a second, the consumer reads one batch of 512 KiB for each.

We reproduced that on 4 shards, one of which had 600 ms added to each sync for 38 s, with a surge at the start. Single concurrent runs:

| Consumer | Longest lag, s | That of the backup |
|---|--:|--:|
| As it was | 37 | 10 |
| Without its new subscription every 5 s | 37 | 18 |
| The interval counts from the end of the call, as `feed read` now does | 22 | 9 |
| Both | 16 | 15 |
| Acknowledges concurrently (chosen; a later run) | 9 | 9 |

The first guess was the new subscriptions, each of which discards the entries above the checkpoint. They cost less. The run on separate machines recorded no times of acknowledgements, so for it the cause is inferred.

## A deletion without an ID

A repeated `DeleteFeed` without `id` has the same bytes as a new request for the newer feed, so no server can tell them apart. Requiring `id` would close that, and break the callers of the
second release, whose request has only the name. That release kept it optional; it is [now required](bugs/repeated-delete-feed.md).

## Time to recover

150 s at 160,000 purchases a second on 48 shards and 38M rows left 22.6M orders in 2.7 GB of changes, as ten minutes at 40,000 would. On 24 cores, with the backup in the page cache, `restore` took 24, 28 and 29 s,
and the first purchase committed 1.5 to 1.7 s later. Sorting the changes is 39% of its CPU time, mostly to decode keys for comparisons, and writing each table three times is 21%. Neither was optimized, because the limit is 60 s.

## What the tests found

The first 30,000 simulations found no defect in the feed. Two weaknesses were in the tests. The mutation `feed-starts-below-earlier-intent` was at first detected only because it made a start of 0.
And `feed-present-ignores-recovery` survived 3,000 seeds and its first scenario: the participants must answer a read before the recovery, and the coordinator after it.

Without a feed, three alternating pairs of 15 s at 400,000 a second on an idle machine showed no cost: the nodes took 312, 312 and 305 CPU seconds at ce63038, and 309, 309 and 304 at 9f2bc22.

In a later profile, the packages of holds, feeds, cuts, barriers and retention had 0.2% of the whole machine in `crush` at 300,000 a second (131 of 66,593 samples, without inlined code). With inlined code, they had one of 81 samples
in each of two leaders, none in a follower, and 0.3% in the generator. That does not count what their fields add to shared objects.

## Current behaviour in brief

A restore point has nothing invoked after its barrier's advance round, so beside a slow shard the next barrier may overlap the release.
A restore gives each transaction that a user's feed had not delivered to a shard of the same partition, so cursors stay valid with another shard count.

`ReadFeed` yields after each call, unless it reads a backlog. It then keeps its subscription for up to 500 ms after the first batch, while each call follows within half of the time that this batch took to read. In a backlog that an in-doubt transaction has left, or in which the call did not advance the cursor, the subscription is reserved for each next call for 1 s.

A reader merges the shards' transactions by timestamp. Each batch has a *resolved timestamp*, and the shard's later decisions are all above it.
The reader delivers the transactions up to the lowest of those, and advances the clocks of idle shards. It needs no barrier, and delays no transaction.
