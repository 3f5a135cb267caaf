# Routing with maps that are out of date

## Problem

Once slots migrate, every map outside a shard's own log can be wrong: that of a client, a gateway, a coordinator or a cluster file.
Before, a foreign key made a request invalid and a prepare malformed, and about 380 lines assumed a fixed shard count.
The aim was that a stale map costs only time, and that a cluster without migrations pays less than 1%.

## One predicate

The design had three states for a key: owned, frozen (`RefusalUnavailable`) and foreign (`CodeWrongShard`). There are two now. A key that is not served, for any reason,
gets the shard's map. The client merges it and asks whether its request still fits. If it does, the slot is in its handover or the shard's hint is behind, and both need the same retry.

That also separates these retries from those of an overload. The retry budget allows 1,000 quick retries, and 24 migrations at 100,000 purchases/s would need several times that (by arithmetic, not measured).
Without budget a retry waits up to 256 ms for a pause of 50. So the first 16 retries after `CodeWrongShard` are free, and at most 32 ms apart.

| Where a coordinator checks its own keys | Result |
|---|---|
| On arrival | Wrong: a transaction can wait for admission or for its staged values across a release. |
| By hashing them before each attempt | Right, but hashes every own key a second time. |
| By a pointer to the routing of the arrival, and by hashing only if that has been replaced | Chosen. |

Cachegrind, 60,000 iterations minus 10,000: `BenchmarkPurchase` went from 67,822 to 67,955 instructions, and the session's `BenchmarkCommit` from 4,422 to 4,449.

A transaction keeps that routing for all its attempts. My first plan was to recompute it between attempts, but staged values and announcements both refer to the earlier shards.
A coordinator that learns a map therefore returns the transaction to its client, which costs a round trip and needs no further state.

## Scans

| Option | Result |
|---|---|
| The request has a hash of the shard's slots and versions | Not built. It refuses pages because of slots that they do not read, and `ScanShard` would have to fail between two pages. |
| The request names its slots, and the shard verifies that it owns them | Chosen. Each slot is in one request by construction. |

With named slots, `ScanShard(k)` can mean the slots that shard k had when the cluster was created. Imports, exports, the readiness check and users' parallel scans then needed no change,
and an import's batch IDs stay the same. The price is that their parallelism stays that of the initial count, and that a page after a removal filters rows of other slots.

## Cuts

The design had the release and the adoption abandon armed cuts, refused to arm during a freeze, and kept both records out of the open record's batch.
None of that is needed. A shard verifies its part of the cut's map when it is armed, and abandons the cut if its *applied* slots change before the capture. A release that is logged before the barrier's
last batch is applied by then. A later one has a clock above the cut. A view takes its slots from the logged map, so the order within a batch does not matter.

A snapshot's ID has no shard count. A reader with the initial map presumes that map, since each view verifies its slots, and any other reader asks shard 0 once.

A first version returned a refused arm request to the caller, which pauses for a second. During a resharding the map is stale again by then, so the attempt is repeated at once.

## Calls on all shards

They carry the epoch of their list, in a header field that is absent at epoch 0. The model also needed a second check of a feed read, after its wait for a batch.
The code does not: a new shard starts above the *applied* clocks of the others, and the read's resolved timestamp is at most the clock of the batch with the epoch.

## The client protocol

The plan was a version 2, with a refusal of connected version-1 clients before the first migration. But no message changes while the map is initial, and version 1 had not been released.
So it includes the rerouting, and there is no old client to refuse.

## Tables by shard

They grow and never shrink, because a logged record or an unfinished attempt can name a removed shard. Sizing them for 4,096 shards would be simpler, but several are visited at every tick.
The transport needed little: added nodes begin above generation 0, so their locations spread like moves. Only members run relays, so none is on a group that is being created or deleted.

## A former owner that is down

It cannot correct anyone. A shard therefore announces each change of its slots to all replicas, and a client or leader that gets no answer from a shard asks others for their maps.
Without that, a transaction was refused although all its shards were reachable.
