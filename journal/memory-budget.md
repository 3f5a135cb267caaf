# Memory budget

## Problem

Every node had 88 MiB for its store. 144 nodes then needed 17 GiB and were killed on a 16 GiB machine, while 9 nodes on 125 GiB
cached 6% of their counters, and a third of `normal.yaml` committed.

## The rule

A node takes 65% of the machine's or cgroup's memory (`automemlimit` reads both cgroup versions), divides it by the cluster's nodes
on its host, and subtracts what the process needs besides the store. It uses the total and not the available memory, so that the
order in which nodes start does not matter.

Anonymous resident memory of `puckett run crush --tune memory_bytes=38797312` (37 MiB), 144 nodes and 38M rows, sampled each second
on a 125 GiB machine with other work on it. One run each, verdict `pass`. No run had a real 16 GiB limit.

| load | nodes GiB | with the generator GiB | a node beyond its budget, MiB |
|---|--:|--:|--:|
| 40,000/s | 8.8 | 11.2 | 26 |
| 250,000/s offered on 8 cores for 25 s, 100,000/s committed | 11.8 | 14.4 | 47 |
| 250,000/s for 60 s, in overload on the busy machine | 15.7 | 20.8 | 74 |

The first guess for the process was 36 MiB, from 17 GiB at 250,000/s without overload. The second row raised it to 48. In that run
a leader's heap was 23 to 48 MiB and a follower's 8 to 17, mostly transport buffers and queued transactions. The third row does not
fit in 16 GiB with any budget: the checker alone takes 10 GiB for its 14M purchases. A `GOMEMLIMIT` was not tried, because it
would spend CPU time exactly when there is none.

## What grew with the budget

| structure | before | now |
|---|---|---|
| Row cache | Grew eightfold three times, rehashing all rows in one `Put`. The last step took the whole budget. | Linear hashing in one mapping: an insertion splits at most one bucket. 12.7M counters take 85 bytes each and lost 22 rows to eviction. |
| Key filter | 11% of the budget, resident after a few writes, and merged in one step after a warm-up | Segments from 4 MiB that quadruple, merged 256 KiB at a time |
| Write buffers | Resident in full after 512 KiB of writes, which would have been 160 MiB in every test cluster | 16 MiB each, doubled when one fills within 5 s |
| Snapshot installation | `clear` of the cache and the filter | New mappings. The old ones are freed in the background. |
| Digest, and the first page of a view | Copied both buffers at once | Wait for a copy in steps of 256 KiB |

Rejected by calculation: rebuilding a larger filter from the tables instead of adding a segment. A scan costs 0.7 us a row, which
is about 8 us a purchase over three replicas and all doublings.

The bits that select a bucket's half start at bit 12, because the low 12 bits of the same hash select the slot, and are almost constant
within a shard.

`BenchmarkPurchase/buffered`, 312,000 purchases, alternating, CPU us a purchase: 7.2, 7.1 and 6.9 before, and 7.2, 6.8 and 7.1 with
these changes and those of [cold-reads.md](cold-reads.md).

Still on the event loop: the syncs of a snapshot's installation on a follower, the read of the checkpoint record when a snapshot opens,
and clearing a buffer's index, which is at most 16 MiB.

## On 125 GiB

`crush --rate-scale 6.25 --duration 45s` on an otherwise idle 32-core machine, alternating the parent of 66ac76e with that parent plus
66ac76e and 3e41529:

| | p99 ms | CPU us a purchase | peak node memory GiB |
|---|---|---|---|
| 88 MiB | 5,001*, 45, 37 | 89.0*, 78.6, 77.3 | 21.4*, 17.2, 17.2 |
| 541 MiB | 47, 39, 44 | 79.2, 77.6, 79.8 | 34.7, 35.6, 35.8 |

\* The host withheld 117 CPU seconds, and the verdict was `fail`. The failed check was not recorded.

The speed is the same, for twice the memory. Which structures took the additional 18 GiB was not measured.

## Pointers beyond a slice's length

The budget covers the store, but a leader's heap grew far beyond it. The collector follows pointers in a slice's spare capacity. A surge made pools and reused slices long, and each of their
positions then kept one finished large request alive. Clearing `Pool.Get` alone was not enough: the lock holders, the inbox and the decoded messages did the same. All now zero what they remove.

With two shards, `memory_bytes` at 256 MiB, 100,000 small commits at once and then 25 s of transactions with 4,000 puts, a leader's live heap after a collection was 3,118 MiB at 242fc60
and 36 MiB at caf575d. That is one run of each.

## Lowering a budget in place

A node used to reopen its files for a lower budget, which [refused purchases during a growth](bugs/growth-reopened-healthy-nodes.md). One run each of a growth from 12 to 15 shards on six pinned servers compared the options:

| Option | Reopenings | Least redundant shards | Worst second | Refused |
|---|--:|--:|--:|--:|
| Reopen, two runs | 30, 36 | 0, 0 | 78%, 88% | 23,523, 92 |
| Reopen only beside warm peers | 30 | 1 | 85% | 0 |
| Shrink only the row cache, and reopen if that is not enough | 0 | 12 | 95% | 0 |

The last would have kept both mechanisms, and the rare one for exactly the large stores that it hurts most. So every part shrinks, and a part within its new share is not touched:

| Part | How |
|---|---|
| Row cache | Reverses its splits, 256 buckets every 4 ms, keeps the referenced rows, and returns one huge page at a time. The event loop makes that system call, because a background one could meet an unmapped and reused address. |
| Write buffer | Is replaced when it is empty. An oversized active one asks for a checkpoint. |
| Block cache | Pebble's `Cache.Reserve`, in the background |
| Key filter | Stops growing. If it is too large already, a refresh loads what a warm-up would, while the old one answers. Like any refresh, that needs up to two new filters for a while. |

Folding a Bloom filter in half needs no scan, but it fits only ratios of two and raises the false positives to 2%, so a refresh would have followed anyway. It was not built.

## Current behaviour in brief

| share | use | growth | at its bound |
|--:|---|---|---|
| 35%, at most 160 MiB | Two write buffers with their indexes | From 16 MiB each, doubling if one fills within 5 s or the disk is saturated. | A checkpoint begins. |
| 8% | Bloom filter of the outcome rows and ended holds, which answers for new transaction IDs | From 4 MiB, in segments that quadruple | It is loaded again without old IDs, or takes half of a small row cache. |
| 6% | Bloom filter of all other keys | The same | It is loaded again. |
| 14%, at most 64 MiB | Pebble's block cache | With reads from the tables | |
| The rest | Row cache, at about 44 bytes a counter. It admits written rows of up to 80 bytes with their key, and active holds, rows of bits and rows read from disk of up to 228. | One hash bucket at a time | A row that has not been used recently is evicted. |

Data may exceed memory: 8 to 16 workers read the other rows, and as many the outcomes. Then, or with random IDs, each checkpoint has a Bloom filter, so a lookup reads one block.

After a start or a state transfer, a scan refills the cache and the filters. The replica serves meanwhile, with `storage.is_warm` false. A follower's scan takes an
eighth of a core. It [skips long runs of old orders](large-stores.md#key-filters), whose lookups then read the tables. Only IDs other than UUIDv7 outgrow the filters:
0.3% of new ones reach the disk with 9 bytes of `memory_bytes` for each outcome row.

From its share of the host, each node sets aside 48 MiB for the process, and a tenth of the rest, up to 48 MiB, so that garbage collections are rarer. When a budget is lowered, a full row cache shrinks by 32 MB a second.
