# Compressing log entries

## Problem

At 400,000 purchases a second, every run of 60 s was overloaded for 10 to 15 s, from between second 28 and 41. Runs of 20 s showed nothing.
I suspected the reuse of log segments, and then memory. `/proc/diskstats`, sampled every 4 s, showed the cause:

| Second | Writes/s | MB/s | ms a write |
|--:|--:|--:|--:|
| 8 to 28 | 37,000 to 43,000 | 520 to 630 | 0.3 to 0.7 |
| 32 to 48 | 6,600 to 9,500 | 446 to 534 | 8 to 13 |
| 56 to 60 | 20,000 to 24,000 | 565 to 572 | 1.0 |

After 16 to 28 GB at full speed, that host's virtual disk accepts only about 450 MB/s. A purchase logged 1,128 bytes over its three replicas, and
checkpoints wrote about 300 more. Another host showed no such limit, which is why the first search found nothing.

## Options

A batch repeats key prefixes, transaction IDs and timestamps, so general compression finds what a denser encoding of each record would, and needs no
second wire format. It runs once on the leader, before Raft, and so shrinks the three logs, the replication traffic and the cached log.

Batches of `crush`, on a busy machine:

| Codec | Size | ns a byte |
|---|--:|--:|
| `golang/snappy` | 0.609 | 2.26 |
| `s2` | 0.620 | 2.05 |
| `s2`, Snappy's format (chosen) | 0.620 | 1.99 |
| `s2`, "better" | 0.587 | 7.8 |
| MinLZ, two levels | 0.618, 0.579 | 2.2, 4.7 |
| Zstandard | 0.505 | 11 |

Leaders are the busiest processes, so the faster codecs win. Snappy's block format is frozen, which suits stored data, and `s2` was already a dependency.
Compression and decompression take about 1.9% of the CPU samples. A purchase now logs about 710 bytes.

A batch below 512 bytes seldom saves a disk block. One above 256 KiB is left alone, because the replica's limits count compressed bytes, and a highly compressible batch
would pass them with far more work than they allow for. An entry of format 1 has a record kind where a compressed one has its marker, so both are read.

## Result

Single runs of 60 s on the host with the limit:

| Offered/s | | p99 ms | The disk |
|--:|---|--:|---|
| 400,000 | uncompressed | 5,000, 934, 2,040 | 520 to 630 MB/s, then throttled |
| 400,000 | compressed (576b2d3) | 52 | 360 to 500 MB/s, at most 0.4 ms a write |
| 400,000 | and with escrow blocks (24ab6b6) | 45 | the same |
| 450,000 | 24ab6b6 | 119 | throttled in the last 5 s |
| 500,000 | 576b2d3, 24ab6b6 | 155, 860 | throttled from second 39 and 33 |

So on that host the disk's bandwidth, not the CPU, ends a long run at 500,000: 26 of 32 cores are busy, and most seconds before the throttling have a p99 of 36 to 60 ms.
Not tried: logging a prepare's operations only by reference in the coordinator's record, and a witness that logs no payload.

## Huffman coding after Snappy

With random padding and UUIDv7 IDs, a purchase logged 277 bytes on each replica, and its entries were about two thirds of all bytes between servers. These are batches of a real
run, at 8,300 purchases a second on each shard.

| Record | Count a purchase | Bytes | After Snappy, each kind by itself |
|---|--:|--:|--:|
| Intent | 1 | 227 | 156 |
| Prepare | 2.6 | 95 | 59 |
| Row | 2.5 | 50 | 42 |
| Forget, commit, decision | 4.9 | 22 | 21 |

Snappy already removes the constant fields and the second copy of the ID. Deltas for timestamps and record indexes would save an estimated 15 to 35 bytes, for new record
kinds, and were not built. What remains is mostly text, digits and hexadecimal, which Snappy stores at 8 bits a character.

| Batches of 25 KB, on a busy machine | Bytes a purchase | Encode, ns a purchase | Decode, on each replica |
|---|--:|--:|--:|
| Snappy | 270 | 1,070 | 260 |
| **Snappy, then Huff0** | 237 | 2,590 | 790 |
| Zstandard's fastest level | 222 | 11,100 | 1,100 |

Huff0 is the entropy coder of Zstandard, from a module that was already a dependency. A block below 4 KiB skips it, so a lightly loaded cluster pays nothing.

## Columns

The log was 770 of the 1,330 bytes that a purchase wrote. Snappy pays 2 to 3 bytes for each match, and a prepare record has four short ones. One Huffman table then served
varints, digits and base64 alike. So the leader now parses its batch into four columns, omits what the previous record predicts, and codes three columns separately.

62,500 purchases of one shard's real log, cut into batches, on a busy machine. Times are the best of five, and compare only with the row of the old code in the same run, in brackets.

| Encoding, batches of 33 KB | Bytes a purchase | Encode, ns | Decode, ns |
|---|--:|--:|--:|
| Snappy, then Huff0 | 235 | | |
| Columns from one description for both directions, a symbol for each field | 195 | 3,390 (1,760) | 2,080 (640) |
| Columns with one code byte of flags for each record, Snappy on all values | 177 | 2,450 (1,970) | 1,100 (660) |
| **The same, Snappy only while it saves a fifth of the values** | 176 | 1,650 (2,110) | 730 (710) |
| The same, batches of 7 KB | 203 (242) | 2,000 (2,680) | 1,000 (1,030) |
| The same, batches of 1.5 KB | 262 (293) | 1,480 (850) | 900 (420) |

The first design was lossless by construction, and half as long. But it spent 89 symbols a purchase on kinds, lengths and flags, at 4.3 bits and about 8 ns each. The second has 25.
It needs a separate decoder, so its tests damage every byte of a batch and require the round trip. The leader no longer decodes its own entries.

Of the 176 bytes, the order is 71, keys and the ID 36, indexes, timestamps, amounts and the request hash 52, and codes 14. The floor for these records is about 130: only a third of the
rest could go, by leaving out indexes and rows, which followers would then have to look up.

A batch above 256 KiB used to stay uncompressed. So an overloaded cluster, whose batches grow, logged 230 to 274 bytes a purchase on each replica instead of 196, just when its disk was the limit.
Such a batch is now compressed too, unless it would shrink below a quarter.

## The rows of two rounds

The columns were designed for intents. With two rounds, a coordinator logs the outcome and the order as plain rows, so each purchase had its ID and timestamp twice, and the batch's commit time once more.
Two further codes omit those. For 500 real batches of one leader, with 86 purchases each:

| Bytes a purchase | Codes | Keys | Values | Numbers | Entry | Encode, decode in ns |
|---|--:|--:|--:|--:|--:|---|
| Before | 19.4 | 50.9 | 77.6 | 27.1 | 176.9 | 452, 460 |
| After | 18.4 | 35.8 | 70.2 | 18.6 | 143.7 | 461, 428 |

Batches below 3.5 KiB are no longer compressed, because they take one block of the disk either way. See [low load](epochs.md#low-load-again).

## Current behaviour in brief

The columns omit each field that an earlier record of the batch predicts; `txn/protocol/columns.go` defines them. The values are a Snappy block if they repeat.
A column has its length, and then its Huffman code, which is a table and four streams as in the literals of Zstandard, or an empty code and its bytes.
