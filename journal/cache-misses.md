# Cache misses in the leader, and the tail at 250,000 a second

## Problem

The first complete version (the baseline) already carried 250,000 purchases a second, but at a p99 of 61 to 98 ms.
Leaders used 41 us of user time per purchase for perhaps 15,000 instructions. A profile had no peak: the time sat on the
first touch of each map slot and object, about 330 ns for one lookup. A leader wakes every few milliseconds on a core
that others have used, so nothing is cached. The virtual machine has no hardware counters to confirm that.

## Changes

Crush at 250,000 a second on 144 nodes. "Leader" is leader CPU time per purchase, system time included. Host noise
moves it by several microseconds, so only alternating runs are compared.

| change | leader us, before | after | kept |
|---|---|---|---|
| Slots instead of maps for replicated records, compact shrinking hash tables, pooled buffers, per-peer failure detection | 54.4, 50.7, 50.8 | 49.5, 49.0, 46.1 | yes |
| Transparent huge pages for the Go heap | 49.5, 49.0, 46.1 | 47.9, 44.7, 46.2 | no: within the noise, and it needs a ballast trick |
| Pin each node to 2 or 4 vCPUs | 56.4, 57.7 | 56.6, 56.9 | no: p50 rose from 33 to 55 and 40 ms |
| Handle shard messages in groups of 48, prefetching one pointer level at a time; hash the request while it is warm | 56.1 | 52.8, 50.1 (55.6 and 56.3 while the host took cores away) | yes |

I expected the maps to be a third of the cost, and pinning to remove most of the rest. The maps were a tenth. Pinning
did nothing, probably because the host moves the vCPUs and three processes share each one anyway.

The per-peer failure detection mattered more than its average shows. The first version passed over all attempts every
20 ms and sorted the overdue ones. On a starved machine everything is overdue, so the pass took 12% of a leader
just when it was behind, and a run at 250,000 a second fell to 165,000.

## The tail was the disk

p99 by second had spikes at 0, 2 to 3 and 5 to 6 s in every run. A trace of slow iterations and syncs showed over a
thousand syncs above 12 ms in those seconds. All 144 logs were filling their next segment with zeros at the same moment, each at
32 MB/s. The spike at 0 s was the leaders dialing each other.

| 15 s at 250,000 a second, three alternating runs | p99 ms | p99 of seconds 0, 2, 3 |
|---|---|---|
| before | 227*, 51.3, 53.1 | 69, 63, 51 and 70, 62, 61 |
| segments filled in step with their use, leaders connected ahead, prefetching, entries spaced by three paces of at most 2 ms | 83*, 39.4, 38.9 | 44, 34, 37 and 37, 35, 41 |

\* The host took over 100 CPU seconds from these runs.

The spacing by itself (`max_pace=2ms` and 5 ms between entries, 30 s runs) lowered p50 from 30.1, 26.4 and 25.1 ms to 25.5,
24.3 and 23.7, and left the spikes. The fill and the dialing were not measured apart, but they act in different seconds.

## Settings that did not help

Single 5 s runs on a host with 0.1 to 1.4 cores of steal, so only large differences count.

| setting | p50 at 250,000 | CPU us | p50 at 40,000 | CPU us |
|---|--:|--:|--:|--:|
| pace 4 ms, entries not spaced | 33.6 | 81 | 23.3 | 301 |
| pace 2 ms, entries 5 ms apart | 29.7 | 83 | 24.7 | 318 |
| pace 1 ms, 5 ms | 32.4 | 91 | 22.9 | 351 |
| pace 1 ms, 6 ms, two entries in flight | 29.6 | 90 | 22.1 | 299 |
| pace 2 ms, 5 ms, no relays | 37.2 | 96 | 21.3 | 343 |

Latency hardly depends on load, because the disk sets it. 96 replicas sync in turn at about 22,000 syncs a second, which
makes a cycle of 4.4 ms or more. A purchase needs two commits and waits about 1.5 cycles for them to start, plus four
network hops. That is about 20 ms at the median, so a p99 of 20 ms is out of reach with two durable rounds on this disk.
