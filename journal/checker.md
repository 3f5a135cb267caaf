# Checker

## Problem

A minute at 250,000 purchases a second is 15M transactions and 53M final rows. All of it must be checked
for strict serializability, with no sampling, at 500,000 operations a second or more, and 30M must fit in
16 GiB. Recording competes with the cluster for the same cores and the same disk.

All timings here are single runs on 32 vCPUs that other builds and tests were loading (load average 10 to
126), so they show the size of an effect and no more.

## Finding the order

| option | result |
|---|---|
| Search (Porcupine) | Exponential, and multi-key transactions prevent partitioning. Kept for small histories. |
| Dependency graph | Needs each write's predecessor, which blind additions to a counter do not reveal. Kept for lists, where it is linear. |
| Store timestamps as a hint, one sequential replay | Not built: one thread with a map of 68M rows. |
| The same hint, replayed per key | Chosen. It needed `min_timestamp`; [strict-order.md](strict-order.md) replaces that with a search. |

Once one total order is fixed, the keys are independent: a committed transaction must pass its guards on
every key, and a rejection names its key. Soundness needs the same order on every key, so ties are broken
by position in the history, never per key. The anomaly "write skew hidden by equal timestamps" tests that.

While clients sent `min_timestamp`, real-time order needed no global sort of the calls: only the answers that raised
the highest timestamp mattered (the *frontier* below). The figures in this file are from that version.

The list check needs no list contents either. Each writer read the value that it replaced, and values are
unique, so 64-bit digests give all three kinds of dependency. That let every long value become a digest.

## Recording

Records are varint-encoded into chunks without pointers. A purchase with a 96-byte order takes 130 bytes
and 231 ns. Keys stay verbatim, and grouping by their hash compares the keys too: with 100M keys, some pair
of 64-bit hashes collides in about one run of 4,000.

Initial rows are key patterns such as `s/%d/%d`, which the checker parses keys against. A bit per row finds
those that the final state lacks. Listing them would have added about 1 GiB and 38M events.

Conservation uses totals that a callback computes for each initial and final row while recording, so that
the saved history needs no knowledge of ticketing.

## Speed and memory

Events (hash, timestamp, position; 24 bytes) are partitioned by a counting sort, at most 64M at a time.

| change | history | check | CPU in the checker | peak memory |
|---|---|---|---|---|
| First version | 15M | 21.1 s | 227 s | 8.4 GiB |
| Huge pages, and prefetching 32 records at a time (not measured apart) | 15M | 15.0 s | 157 s | 8.5 GiB |
| The same code | 30M | 23.5 s | | 16.5 GiB |
| One allocation of the event buffer, less garbage in the benchmark | 30M | 23.3 s | | 16.3 GiB |
| Real-time frontier built in place | 30M | 13.8 s | | 8.9 GiB |
| The same code | 90M | 50.0 s | | 19.3 GiB |

In the first version 82 s went to the first load of each record, a cache and TLB miss.

A wrong guess: the 16.5 GiB was blamed on the benchmark's garbage and on regrowing the event buffer. Fixing
both gained nothing. The cause was the frontier. It was assumed to be small, but when every answer raises
the timestamp it has an element per call, and two growing slices of it left about 7 GiB of garbage.

The hottest key replays on one core, which sets a lower limit for a single-row workload. Its partition
starts first.

A simulator history of 500 calls checks in 1.7 ms with 158 allocations.

## Porcupine as a cross-check

`Options.CrossCheck` is off by default, because a passing replay is already a proof. The checker's own tests,
`run`, `check` and one simulation in six turn it on, to compare two methods on the same histories. Its limit is a count of transitions, not a timeout,
so that a seed always has the same verdict. Final rows were first modelled as concurrent operations, which made
each backtrack search all their subsets and 5 of 100,000 simulations inconclusive. They are now ordered.

## Rules that were not obvious

- **Rejections.** With two additions to one key, escrow can prove a failure without knowing which fails first.
  An earlier failure on the same key is therefore accepted.
- **Scans.** A scan can see a later addition without an earlier one, a state that is in no serial order. Rows
  are checked against subsets of the concurrent additions. The first version summed those in `int64`, and
  raised 3 false alarms in 4,064 runs once the simulator used values near the limits.
- **Mismatch errors.** The operations are compared, not their hash, which is the store's and could omit a field.
- **Resolution time.** Measuring from healing to the final answer would time the tester's own delay in asking.
  Only continuous polling counts, and only while the shards of the ID and of its keys have no outage.

## The counterexample of the cross-check

It named only the call at which Porcupine stopped, which is one call of a cycle. Porcupine's longest partial order does not help either:
in a long fork, the read that contradicts the last one is somewhere inside it. The search is now repeated without keys, without
calls that write nothing, and without calls that it never reached. None of those removals can make a valid history invalid, so what
remains has a whole cycle. Removing writes would shorten it further, but can create a violation that the history does not have.
