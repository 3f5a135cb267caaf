# Outcome retention

## The problem

Every transaction leaves an outcome row, and a rejected one keeps the key that failed. Deleting the row would let a late retry commit again.

## Options

| Option | Result |
|---|---|
| Delete by the time of the commit | Rejected. The ID of a deleted outcome looks like a new one. |
| Keep a hash or a Bloom filter of deleted IDs | Rejected. It still grows, and a false positive refuses a new purchase. |
| A replicated minimum time, for IDs that carry theirs | Chosen. UUIDv7 keys also sort by time, so the expired ones are one range. |
| Delete that range with one record | Rejected. Other IDs sort within it, and the store has no range deletion. The leader scans it and logs each key. |
| Report an expired ID as `refused` | Rejected. Clients retry a refusal until their deadline, and it suggests that nothing was charged. It is an error. |

The rule is checked where a request finds the outcome row absent and locks it: at the coordinator, or at the participant that has the ID. An attempt that
got its lock earlier may still commit, once. Without retention the check is one comparison with 0.

The sweep bypasses the lock table and the cuts. A backup can therefore lack an outcome that was deleted after its timestamp, so each page reports
the minimum, the manifest keeps the highest, and a restore starts every shard with it.

## Wrong clocks

At first the leader raised the minimum to its own clock less the retention, at most four times as fast as its monotonic time. The first value had no such
bound. One clock that was a year ahead then refused all new IDs for a year, and a restore spread that to every shard.

| Option | Result |
|---|---|
| Bound the first value by the newest stored ID | Rejected. An empty shard has none, and a clock that stays ahead still overtakes real time after a third of the retention. |
| The median of the three replicas' clocks | Built. It rides on the pong that replicas already send. It does nothing on one machine, or with one wrong time server. |
| Let the minimum fall | Rejected. A deleted outcome's ID would commit again. |
| Separate a *cutoff*, which follows the clocks both ways, from the minimum | Built. The minimum rises only past an ID that is deleted or reported as expired, in the same batch. It stays near real time whatever the nodes' clocks say, so a correction ends the failures. |

The speed limit stays, on the cutoff, because it keeps outcomes from being deleted when all clocks jump. It needs a record of its own: the minimum of an idle
shard is stale, and one ID from 1970 would have been the base for years. A participant's vote "expired" now waits for its batch. It did not need to while
only the applied minimum was used.

What remains: while two clocks of a shard are ahead, an outcome with an ID from that future raises the minimum for good. [A lookup no longer does](bugs/lookup-during-clock-error-blocks-new-ids.md). A minimum that format 2 raised
too far cannot be lowered either, since nothing records which outcomes it deleted.

## Testing

The checker needs every outcome, also of a transaction that stayed unknown until its outcome was deleted. So the simulator copies each from the first replica that applies it,
and records an expiry as the answer that the call would have had. An ID that expires without an outcome counts as refused, and must have no effect. A sixth
of the random runs has a retention of 0.3 or 1 s, with clocks up to a year wrong. Another twelfth has holds too, whose end rows the simulator copies in the same way.
