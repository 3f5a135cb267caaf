# The version gate

## Problem

All three upgrades so far needed a full stop, and Go clients failed every call until they were rebuilt. Three things caused that:

- One protocol version covered nodes and clients, and a connection kept no negotiated version.
- A replica advertised the highest format of its build. So the first start of three new builds raised their shard, with no way back.
- No writer tested the shard's format, and no test noticed a changed encoding.

## Design

| Version | Changes when | Gate |
|---|---|---|
| Node protocol | The handshake or the frames between nodes change | Negotiated for each connection |
| Client protocol | The same for clients, or a request or response changes | Negotiated for each connection |
| Format | A stored encoding or a message between nodes is added | A node's active format, and its shard's format |

A release keeps the previous release's highest versions, so it works with its two neighbours.

**Messages decode without a version.** A new version only adds a method, a kind, or a flag with a field behind it. So only senders need a gate.
An old node answers an unknown method or operation as invalid, and names it.

**Messages between shards follow the format, not the connection.** They pass through relays, whose connections may have three different versions, and the two leaders often have no connection.

**A replica stores nothing from a peer with a later active format.** It first asks its node to make that format durable. This covers a replica that returns with an empty or older disk.

| Option for that rule | Result |
|---|---|
| Drop all messages of such a peer | Rejected without a trial: a leader that is activated last would ignore both followers, and they would elect another. |
| Drop only its entries and state transfers | Chosen. If a leader is activated first, its appends wait once for a follower's write of its manifest. |
| Advertise the format of the log, and not the active one | It would save that wait. But a new leader does not know the format of the entries that it has not applied. |

**Writers.** Each record kind, method and operation names its `format.Feature`. A leader refuses a request that needs a later format, and panics before it logs such a record.
That stops one process, whereas the record would stop all three replicas at every start.

## Tests

A quarter of the simulations start on the previous build, switch builds under faults, and may finalize. Both builds run the same code with another `MaxFormat`.
Until a sixth format exists, the two differ only in the format record, which the previous build refuses.
The simulator finds the mutation `replica-accepts-inactive-format` at seed 71. It did not find `format-is-raised-by-followers-alone` within the time limit, because both followers must be activated before their leader. A scenario does.

Golden files have the bytes and the meaning of samples for each version. The last release wrote that of format 4, and today's code gives the same lines.
A wrong first idea was to compare only the bytes of today's samples: one function encodes and decodes a message, so two exchanged fields would pass any round trip.

Not covered by golden files: the messages between the replicas of a shard, and those between shards except votes, decisions and the numbers of their kinds.
