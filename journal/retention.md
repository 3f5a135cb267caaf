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
got its lock earlier may still commit, once. Both the check and the sweep use the applied minimum, so a deposed leader cannot reveal or act on one that a
successor lacks. Without retention the check is one comparison with 0.

The sweep bypasses the lock table and the cuts. A backup can therefore lack an outcome that was deleted after its timestamp, so each page reports
the minimum, the manifest keeps the highest, and a restore starts every shard with it.

The minimum cannot fall, so a leader whose clock is a year ahead would refuse all new IDs for a year. Its rise is therefore bounded by the leader's monotonic
time. The first value has no such bound. Taking it from the median of the three replicas' clocks would close that gap, and is not built.

The checker assumes permanent outcomes, so the random simulations have no retention. `TestRetentionNeverLetsAnIDCommitTwice` repeats IDs across
their expiry under the simulator's faults and skewed clocks, and counts their effects itself.
