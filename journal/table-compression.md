# Compressing tables below Pebble

## Problem

After a burst of 21 GB, the disk takes only 410 MB/s of new blocks, which sets the tail of a long peak. Logs reuse their segments, so the new blocks are the tables:
515 bytes a purchase on three replicas. The target was 330. Snappy finds no repetition in random digits, and Pebble adds 12 bytes to each row.

## Options

Bytes of one row, from the tables of a real `crush` run, rewritten with each option. Sizes are exact. Times are from a busy machine, the best of five.

| Option | Order | Outcome | Counter | Write, ns: order, outcome, counter |
|---|--:|--:|--:|---|
| No compression, blocks of 16 KiB | 137.3 | 46.5 | 23.2 | 552, 323, 171 |
| Snappy (format 4) | 119.1 | 36.9 | 9.8 | 1,118, 379, 209 |
| Columns, blocks of 4 KiB (kept for compactions, and with a filter) | 87.6 | 22.0 | 6.2 | |
| Columns, 8 KiB | 84.9 | 21.3 | 5.8 | |
| Columns, 16 KiB (kept for other checkpoints) | 82.2 | 20.2 | 5.6 | 965, 346, 255 |
| Columns, 32 KiB | 80.8 | 20.0 | 5.4 | |

The plan had been other keys and values in Pebble. None of these was built:

| Option | Bytes a purchase and replica | Why not |
|---|---|---|
| Binary UUIDs in keys | About 20 fewer than 171, by calculation | A binary form must sort among all other text, and every store needs a migration in which a lost outcome charges twice. The columns store the same 4 bits a digit. |
| The outcome beside its order | 10 fewer than with columns, by calculation: the ID's entropy | The store would have to find the order's key from an ID, and keep the outcome through the order's deletion and erasure. The target is met without it. |
| Zstandard | 132 ([measured earlier](one-machine.md#where-the-bytes-go)) | 1.8 us more on each replica, and Pebble creates a decoder for each block. |
| Pebble's columnar blocks with a key schema for UUIDs | | The values, which are two thirds, would stay as they are. |
| Many rows in one value of Pebble | Like columns | Updates and deletions inside such a value need a second LSM tree above Pebble's, and random IDs gain nothing. |

## Design

Pebble accepts no codec of ours, but it accepts a file system. So it writes uncompressed data blocks, and `tablefile` parses that stream, stores each block as columns, and restores the same bytes for a read.

- Nothing above it changes: keys, their order, slots, scans, state transfers, moves, backups and retention. A file without the footer is read as it is, so there is no migration, and no state that a kill could leave half done.
- Pebble's checksum covers the round trip. Bytes that the parser does not recognize are stored unchanged, so a later layout of Pebble would cost space, and no data.
- A key that differs from the previous one only in hexadecimal digits stores those as 4 bits each. That needs no knowledge of UUIDs, and also fits decimal numbers. Upper case falls to the Huffman code.
- A short value stores only the bytes that differ from the previous row's.

The price: Pebble's sizes are now those before compression, and `grep` no longer finds a row in a table. An open table keeps 8 bytes for each block in memory. A block takes longer to decode, see below.

## Result

`BenchmarkPurchase`, 600,000 purchases on three replicas, twice each on a busy machine, with blocks of 32 KiB:

| IDs, order | Bytes a purchase and replica: Snappy | Columns | CPU us: Snappy | Columns |
|---|--:|--:|---|---|
| UUIDv7, the workloads' 96 bytes | 183 | 107 | 11.5, 11.5 | 11.1, 12.3 |
| UUIDv4 | 206 | 119 | 11.7, 12.3 | 11.3, 10.0 |
| ULID | 173 | 110 | 10.4, 10.4 | 12.1, 9.4 |
| A decimal sequence for each of 16 servers | 130 | 90 | 9.7, 10.8 | 11.2, 8.5 |
| UUIDv7, JSON of about 190 bytes | 131 | 80 | 11.4, 10.5 | 12.7, 10.3 |

Each part by itself, with the kept block sizes: bytes a purchase and replica in 400,000 purchases. No difference in CPU time exceeded the noise, except that Huffman coding takes about 0.8 us on three replicas.

| | UUIDv7 | UUIDv4 | ULID | Decimal | JSON |
|---|--:|--:|--:|--:|--:|
| All parts | 109.6 | 130.8 | 111.7 | 99.4 | 87.4 |
| Without digits in 4 bits | 113.1 | 138.3 | 111.6 | 101.3 | 91.6 |
| Without the comparison of short values | 124.5 | 143.3 | 126.6 | 114.9 | 102.2 |
| Without Huffman coding | 143.4 | 160.8 | 159.8 | 130.0 | 101.9 |

I had expected the UUIDs to matter most. They matter least, because a Huffman code already gets close to 4 bits a digit.

A lookup of a cold counter decodes about 190 rows. It takes 77 us of CPU time instead of 66 (`BenchmarkColdGet`), and took 90 to 105 with blocks of 8 KiB.

On real nodes, one shard at 8,333 purchases a second for 300 s wrote 322 bytes a purchase in checkpoints and 43 in compactions, on three replicas. Format 4 wrote 515 and 70.
With random IDs it wrote 390 and 99, and its blocks then had 8 KiB.

## What failed

| Idea | Result |
|---|---|
| Blocks of 32 KiB without filters | With random IDs, the lookup of an old outcome decoded a block of 27 checkpoints, and took 3.5 ms. Those checkpoints now have filters and small blocks: 0.24 ms at 35. |
| A separate Huffman table for the first 32 bytes of a value | 4.6 bytes fewer, but only because the tester pads its orders with random text. Not kept. |
| Comparing and replacing the digits a word at a time | 101 and 112 ns to encode and decode an outcome, against 102 and 101 for the loop. Not kept, and neither was a decoder with fewer appends. |
| Repeating the last Huffman table whenever it has all symbols | In the log, a rare symbol still forced a new table most of the time: `ReadTable` stayed at 1.2% of the nodes' samples. With the symbols of earlier columns in each table it is 0.4%, and the log has 1.3% fewer bytes. |
