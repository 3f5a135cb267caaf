# A shrink can close seed ports (open)

**Found by** the independent test of the user's manual.

**Symptom.** After `add-hosts` and `remove-hosts`, the lowest HTTP port of a host can belong to a high shard. A shrink deletes that node, so clients with only those seeds cannot start. `reshard` prints the new URLs.

**Cause.** A moved replica takes the lowest free port, and a shrink deletes the highest shards.

| Option | Why it was not built |
|---|---|
| Give the lowest port to the host's lowest shard | A later move can bring a lower shard, and the seed must not move. |
| Change the port of a remaining node | A location changes only with its generation. Other copies of the cluster file would keep the earlier port. |
| Move a remaining replica to that port | The port is closed from the deletion until the move has copied a whole replica, and the host needs space for it. |
| A second listener in a remaining node | It needs a field in the cluster file and the catalog, behind the version gate, and every allocation of ports must skip it. This is the only option without an outage. |

None helps a host that has no node left.

**Test.** `TestKnownIssueShrinkClosesTheLowestPortOfAHost`, which is expected to fail.
