# Slot migration

## Problem

The shard count is fixed, and nothing can separate popular trains that hash to one shard. Both need slots that change their shard while tickets sell.
This entry covers the map, the load of slots, and the copy. No slot changes its owner yet.

## The map

Each slot has an owner and a version, which is the ID of its last migration. The shard count has an epoch. Maps merge by the higher of each, so any process can learn from any other.
A merge fails if one version has two owners, because taking either could hide a slot with two.

A map without migrations has no table, and uses the formula of the earlier formats. A table has 8 KiB of owners, which a node that wakes with cold caches would have to load.

A shard keeps the slots that it owns apart from its map. Otherwise a target that merged the source's map would serve slots before it had their last changes.

## The load of a slot

| Option | Result |
|---|---|
| Count where a key's slot is already computed | Not built. It is exact, but needs four call sites, and counts a member twice when it becomes a branch. |
| Take the slot from the lock table's hash | Wrong for a key with a tag, which is the usual hot key. |
| Sample the lock table's lookups | Chosen: one in 64, at random intervals. A fixed interval could select the same key of every purchase. |

## The copy

The store is in key order, so a copy and a purge each read all of it, and filter on the storage worker.
The first filter made omitted rows look like tombstones, whose count starts a compaction. A page also needed a bound on omitted bytes, since its row limit no longer ends it.

Every replica of the source derives an *outbox* of the slots' changes as it applies batches. The target copies pages from any replica, and then the outbox from its start.

| First plan | What was built, and why |
|---|---|
| The source trims the outbox behind the target's cursor | No trimming. The target reads the outbox only after the last page, so it is at its largest before anything could be trimmed. The source cancels at 1 GiB. |
| Chunks have sequence numbers | A chunk's key is its byte offset, so one number gives the outbox's size and the target's lag. |
| One chunk for each batch | A chunk also ends at 128 KiB. A small batch can write megabytes through staged values. |
| A record kind for each step | One record replaces the whole state, and is also its metadata. |
| A purge deletes the migration's slots | It deletes those of them that the shard does not own, so source and target share it, and a wrong phase cannot delete served rows. |

## Cost

Instructions for each purchase of `BenchmarkPurchase` (Cachegrind, 181,000 less 131,000 iterations, without profile-guided inlining),
with no migration running:

| Build | Instructions |
|---|--:|
| Before, 4 runs | 49,335 to 49,426 |
| After, 3 runs | 49,691 to 49,750 |

About 200 of the difference are `Map.GetShard` and `SlotSet.ContainsKey`, which the compiler does not inline, and about 40 the sampling.
Cache misses were not measured.

Neither was the rate of a copy on a real cluster.
