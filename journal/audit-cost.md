# What an audit costs the buyers

## Problem

One audit raised the p99 of checkouts in `full-release` from 195 to 591 ms (single runs of 242fc60 on a noisy machine). An audit should raise it by at most a quarter.

## Changes

| Cost | Change |
|---|---|
| All 144 replicas copied their write buffers when the snapshot opened | A view shares the records. While it does, a buffer appends instead of overwriting, and takes new memory when it is emptied. |
| The event loop decoded each row of a page, and encoded it again | A page is sent as it is stored, and the client decodes it. |
| A page grew in steps, which made four times its size in garbage | It is allocated once, from the size of its first 64 rows. |
| In the load generator, the pages started a collection every second. It marked for 30 to 50 ms, and stopped the streams for up to 10 ms. | The generator has a ballast. A real audit runs in its own process. |
| `VisitRows` read four shards at a time | It reads three. |

They were not measured separately, because the noise of the available machines exceeded their effects.

## What remains

`audit` at 175,000 purchases a second on 24 cores, with 18M rows and four shards at a time. The p99 of a typical second rose from 31 to 37 ms, and the audit read 2M rows a second.
A system-wide profile before and during the audit differed by 1.7 cores:

| Work | Cores |
|---|--:|
| The followers merge the rows of Pebble and the buffers | 0.6 |
| The client receives and decodes the pages | 0.5 |
| Page faults | 0.2 |
| The auditor's own sums | 0.2 |

I had suspected reads from the disk, which would compete with the syncs. There were none: the tables were in the page cache.

The cost is thus proportional to the audit's speed. Two shards at a time would halve it, but 40M rows could then take over a minute beside a full release.
With three, and on an otherwise idle machine of 32 cores, an audit beside 250,000 purchases a second balanced after 26, 30 and 26 s. The median of the seconds' p99, about 29 ms, rose by 2, 8 and 2% during it.

A snapshot cannot be opened while purchases wait for seconds, because its cut waits for them. `OpenSnapshot` then ends with a refusal.

## A regression that was not one

One short run of `audit` had a p99 of 103 ms, beside 47 for ac32cf6. In a run of 8 s, one stall of about 180 ms does that. Alternating runs of 8 s, as p99 in ms with the stolen cores in brackets:

| The machine's memory | ac32cf6 | Now |
|---|---|---|
| Never used, on a busy host | 92 (2.2), timeouts (10.4), 119 (4.2) | 1,343 (9.4), 135 (4.8), 68 (4.0) |
| Written once before the first run | 50 (0.12), 40 (0.02), 40 (0.02) | 44 (0.13), 47 (0.61), 41 (0.02) |

The p50 fell from 29 or 31 ms to between 26 and 29. The second in which the snapshot opens did not stand out, and the generator's collections took at most 8 ms.
The cause of that one run is not proven. While a view is open, every write buffer takes new memory, whose first use the host of a new virtual machine serves slowly.
`cold-rows` had likewise been 17 ms against 15, and was now 15 against 17. The bystanders of `storm-failover` had been 38 against 33, and were 29 and 34 against 32 and 33 without steal time, and 46 against 36 with about one core stolen.
