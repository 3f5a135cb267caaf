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

## Finalization

| Option | Result |
|---|---|
| The command writes `active-format`, and nodes follow the file and their peers | Rejected: it reaches only shards with a replica on that machine, and needs a login on a host. |
| It calls every node, which raises its manifest and saves the file | Chosen. Any machine with an admin token can run it. A node that learns the format from a peer saves the file too, so a lost data disk does not admit the old build. |

The check of all builds and the activation are not atomic, and need not be. A node that returns to the old build between them fails its activation, and its shard is not raised without it.
With agents, the catalog's compare-and-swap orders a finalization and a rollback.

An agent copies each installed binary to `bin/DIGEST`, because the next installation overwrites the build that a rollback needs. It executes the target build only after its own nodes serve with it.
Otherwise a build that cannot start would also remove the agents that roll it back.

**Backups** have two versions: `format_version` for the files, and `data_format` for the rows, which the shards report. One number was the first plan, but the previous release's `backup --follow`
must still read its own manifests after a finalization. Only a restore refuses a later `data_format`. A check in `Open` was tried first, and refused the replay of a backup whose entries the build could decode.

## Tests

`tester/upgrade` runs two real binaries. The first has the build tag `previousformat`, and refuses format 6 and its records. A migration under load follows the finalization.
Until resharding was complete, a tag `nextformat` added an artificial format instead, with a record in every batch, an operation, and a version of each protocol. It was deleted, because it needed hooks in the log.
So no test now has an operation that only one shard's format supports, and only the transport's own tests negotiate different protocol versions.
Twelve restarts of hosts and the finalization took 13 to 15 s on a busy machine. The older build's client had no failed call, and the longest stall of a shard was 107 ms.

Since format 7, the first binary is built from the previous release's commit, d58e5dfc, and the tag is deleted. The tests start at format 6 and at format 5, because a cluster of that release may never have been finalized.
For the same reason `MinPeerVersion` stays 5. They run both directions: that release's tester, gateway and `backup --follow` against the changing nodes, with and without agents, and this build's against the old nodes.
The simulator's previous build has format 6, and half of its runs start at format 5.

A quarter of the simulations start on the previous build, switch builds under faults, and may finalize. Both builds run the same code with another `MaxFormat`.
The simulator finds the mutation `replica-accepts-inactive-format` at seed 71. It did not find `format-is-raised-by-followers-alone` within the time limit, because both followers must be activated before their leader. A scenario does.

Golden files have the bytes and the meaning of samples for each version. The last release wrote that of format 4, and today's code gives the same lines.
A wrong first idea was to compare only the bytes of today's samples: one function encodes and decodes a message, so two exchanged fields would pass any round trip.

Most messages between shards have no type, so their samples go to a leader, and their meaning is its answers and its state. A change of that behavior therefore shows as well.
Of the short messages between replicas (acknowledgements of streams, leadership checks, probes), only the numbers of the kinds are covered.

## Current behaviour in brief

`internal/node/testdata` has a killed cluster of each of the formats 1 to 4, and golden files fix their encodings.

An upgrade from formats 1 to 4 replaces the identity in the log's header first, and the store follows with its next checkpoint.
