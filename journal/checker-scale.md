# Checking a long peak

## Problem

Five minutes at 500,000 purchases a second are 150M purchases. The history took 160 bytes for each while the cluster ran, and 65 more for its final row.
The check of 64M took 211 s on 8 cores, and its time grew faster than the history. A profile of a real `crush` history showed why:

- A grouping kept 64M events at a time, and decoded the whole history again for each such round. 150M purchases would have needed 13 rounds for the replay alone.
- [The search](strict-order.md) was believed to drop every key of `crush`. That was true only of the synthetic benchmark. A real run ends with a bounds read of each hot row,
  which gave all of them a queue in the one thread of the scheduler.
- The first pass by key decoded the record of every addition, only to find that all additions of its key have one sign.

## Options

| option | result |
|---|---|
| Write the history to disk | Not built. The disk sets the tail of a long run, and the replay reads records at random. |
| Check while the run continues | Not built. The cluster has the same cores, and an unknown outcome stays open for a long time. |
| Compress whole chunks | Not built, for the same random reads. |
| Record the request's number, and generate it again | Not built. The history would no longer be what was sent, and `puckett check` would need the generator. |
| Trust the first replay of a key whose order does not matter | Not built. It saves a pass, but an error in that classification could then cause a pass. |
| **UUIDs in binary, and a reference for the ID in an order's key** | Chosen. |
| **At most two rounds; no counting pass; the sign in the event; final reads ranked last** | Chosen. |

The decoded names are still plain strings, so no check changed. They live in a buffer of the record, and the few callers that keep one say so.

## Figures

These are single runs on a busy machine of 32 vCPUs. The histories are those of 25 s of `crush` at 240,000 a second: about 6M purchases and 44M final rows.

| | before | after |
|---|--:|--:|
| Bytes of a purchase, and of its final row | 160, 65 | 103, 44 |
| File | 2.33 GB (6.0M purchases) | 1.79 GB (5.5M) |
| Check on 32 cores | 6.2 s | 3.3 s |
| Check on 8 cores | 16.3 s | 9.2 s |
| CPU time: sorting events | 15.3 s | 5.6 s |
| CPU time: visiting keys in the first pass | 12.1 s | 4.0 s |
| CPU time: producing events | 36.0 s | 21.6 s |

The changes were not timed apart; the last three rows are the parts of the two profiles. Expanding the UUIDs costs 6.2 s of the new one.
`BenchmarkCheckPurchases` with 30M purchases took 19 s and 10 GiB, at a load average of 30 to 45. The single thread of the scheduler took 1.5 s of that.
A history of 150M was not checked. By proportion it needs about 50 GiB, of which 15 are in use while the streams run.

A wrong guess: the atomic bitmap of the initial rows looked free, and took 7% of the CPU time in cache misses. A count replaced it, and only a failing check builds the bitmap.
