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

## The inbox prefetch and the hash table, each by itself

The table above measures both only together with other changes. These runs are of 4cecf77 on an idle machine with 32 vCPUs:
`puckett run workloads/crush.yaml --rate-scale 6.25 --duration 20s`, in four rounds with a rotating order and one seed a round.
Every purchase committed, and every verdict was `pass`.

- **Without the inbox**, `HandleMessage` calls `handleShardMessage` and `Dispatch` directly.
- **With Go maps**, attempts are in `map[attemptID]*T`, sorted by ID for iteration, and lock entries in `map[string]*Entry`.
  The inbox then cannot prefetch a slot, but still prefetches the objects.

| inbox | tables | leaders, us a purchase | leaders / followers | hottest leader, CPU s | p99 ms | load s |
|---|---|---|---|---|---|---|
| yes | `hashtable` | 47.0, 43.9, 44.2, 43.3 | 2.08, 2.08, 2.09, 2.08 | 5.55, 5.36, 5.28, 5.09 | 39.8, 36.5, 38.6, 36.1 | 19, 15, 15, 15 |
| no | `hashtable` | 49.0, 44.1, 45.6, 44.8 | 2.21, 2.17, 2.17, 2.15 | 5.92, 5.67, 5.40, 5.14 | 42.0, 34.6, 37.2, 35.1 | 16, 14, 15, 15 |
| yes | Go maps | 48.5, 45.7, 45.3, 46.8 | 2.22, 2.19, 2.16, 2.19 | 5.90, 5.67, 5.41, 5.37 | 39.5, 35.1, 39.0, 35.9 | 7, 7, 7, 7 |
| no | Go maps | 47.9, 46.6, 47.1, 47.2 | 2.24, 2.24, 2.24, 2.25 | 5.90, 5.93, 5.58, 5.52 | 36.5, 36.5, 38.8, 36.2 | 7, 7, 7, 7 |

The host's speed drifted by 7% in the first round, which is more than the gains. Followers run none of this code, so the
ratio of the leaders' CPU time to theirs removes the drift. Four control runs that differed only in the congestion control had
ratios of 2.08 to 2.10.

Both stay. The inbox saves 3% of the leaders' CPU time (4% by the ratio), and was ahead in every round. The hash table saves 4%
with the inbox (5%), and 3% without it (3%), where it lost the first round in absolute time. Neither changes the p99 at this rate.

### The lock table used the bits that select the shard

Unexpectedly, Go maps loaded the dataset twice as fast. The lock table indexed by the low bits of a key's xxhash, and the same
12 bits select the slot of a key without a tag. One shard's wallets therefore had 86 of 4,096 possible first probes, and a
large transaction made one long probe sequence. They also shared 86 delete counters. The table now uses the high bits, as
storage already did (`TestKeysOfOneShardSpreadOverTheTable`). Three alternating pairs of the same command:

| bits | load s | leaders, us a purchase | leaders / followers | p99 ms |
|---|---|---|---|---|
| low | 16, 16, 15 | 44.9, 43.6, 42.5 | 2.05, 2.06, 2.06 | 39.4, 35.9, 40.4 |
| high | 7, 7, 7 | 41.8, 45.0*, 43.0 | 1.99, 2.00, 1.99 | 35.0, 50.0*, 38.7 |

\* 13 s of steal time; the others had at most 1 s.

The load takes half the time. For purchases only the ratio shows a gain, of 3%.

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
