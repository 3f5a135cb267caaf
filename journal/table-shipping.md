# Shipping tables to a follower

## Problem

Each follower decompresses and applies every entry, and then sorts and compresses the same rows as its leader. A cost model had promised 9 us a purchase if both took the leader's tables instead.

## Making that work cheaper first

Shares of the nodes' samples on three shards at 25,000 purchases a second, for all three replicas: applying 18%, of which `Put` is 11 and decompression 4, and checkpoints 9.

| Change | Result |
|---|---|
| [A repeated Huffman table](table-compression.md#what-failed) | Decompression fell from 4.6 to 4.3%. |
| [Columns in tables](table-compression.md) | The same CPU time for two fifths fewer bytes. |
| Pacing a checkpoint by its keys as well as its bytes, and from 0.3 MB/s | The first checkpoints after a load have many small rows, and all replicas write them together. On five shards their peak fell from 1.9 to 1.4 times the steady share, in one run each. |
| Leaving new keys out of the write buffer's index until a lookup | About 1% by calculation, and a later write in place could be hidden by an unindexed one. Not built. |

So applying is hardly cheaper than before. `Put` mostly waits for memory: about 13 cache lines for a purchase.

## The prototype

Commit 07b5699a has it behind the switch `ships_tables`, and 006cdbcd removes it. One follower of a busy leader logs and syncs entries, but does not apply them. The leader sends it the files of each checkpoint, which it ingests.
They have whole rows, so they fit any state since the leader's previous checkpoint. After a lost shipment, an election or the end of the load, the follower applies its log and loads its cache.
It passed the checker. It has no simulator coverage, and its receiver is a fixed replica instead of the lazy one.

Three shards at 25,000 purchases a second. Both variants ran at the same time on a busy machine, once for the costs and once with three killed leaders, so the latencies only show the direction.

| | Followers apply | One installs tables |
|---|--:|--:|
| CPU us a purchase: leaders, followers | 37.1, 23.8 | 38.0, 18.9 |
| Bytes that the leaders send for a purchase | 469 | 560 |
| The worst second's p99 after each kill, ms | 221, 237, 266 | 1,524, 369, 455 |
| The longest stall of a shard, ms | 221 | 812 |

So it saves 4 us, or 7% of the nodes' CPU time. A receiver that is elected must first apply up to two checkpoints' worth of log, with an empty cache.

## Decision

It is not kept.

- The lazy follower is no fixed role. One leader exchanged its followers 997 times in 38,000 entries, and a leader beside a slow machine must be free to.
- Followers serve Watch and cuts from applied rows. The receiver is a checkpoint behind, so it could serve neither, and the other follower would take all of that.
- The receiver's rows are the leader's. A flipped bit in the leader's write buffer reaches two of three disks with valid checksums, and the digests then outvote the one correct replica. Today each replica derives its rows from the log.
- Between servers the network is a limit before the CPUs are.
