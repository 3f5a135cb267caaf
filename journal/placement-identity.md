# The shard count in the identity of directories and connections

## Problem

Nothing recorded the shard count but `cluster.yaml`. After an edit from 2 to 1, with the nodes of shard 1 removed, the
cluster was ready, half of the wallets were absent, and a retried order was charged twice, because its outcome row was
looked up on the wrong shard. A client with such a file did the same to a healthy cluster.

## Connections

The plaintext preamble now has the node count. It starts with the lowest supported protocol version, in the byte that
800296e compares with its own, so an old peer prints `the peer has format version 2, expected 1` without any new code. The
highest version follows, and a reader ignores fields after those it knows. A listener reads the whole preamble before it
refuses, since closing a socket with unread input resets the connection.

Tuning was examined and left out. A relayed frame carries its route, and every other switch is local to a process.

## Directories

| Option | Verdict |
|---|---|
| A separate identity file | 800296e ignores it, and would go on to read log records that it does not know. |
| A new version of the log's and the store's layouts | Their layouts have not changed, and the old error would name no count. |
| Extend the identity text that both already compare | Chosen. One atomic rewrite of the log's header migrates a directory, and both releases print both texts. |

## Which count did a directory of format 1 have?

Taking the file's count would make an earlier edit permanent. Asking the operator every time would break an unattended
upgrade, and the operator would read the number from the same file. So the node looks for evidence.

- **Rows outside the shard's slots** refute a count. That misses shard 0 under any lowered count, because its range only grows.
- **Sibling directories** of omitted shards refute it too, but on many hosts there may be none.
- **Peers** usually have the same edited file, so their count says nothing. Their rows do.

The last shard is special. Under a raised count it has no data at all. Under a count lowered to N, at most 1/(N+1) of its
supposed slots can hold rows, and for N > 1 most of its rows are outside them. So the other shards wait until a replica of the
last one is ready, and record nothing before. Without that wait, shard 0 would adopt the wrong count while shard 1 refused, and
restoring the file would no longer help. The cost is one election: 12 nodes with 24,021 rows served 0.87 s after `cluster up`.

The last shard refuses rows that all lie in its first slots, if that has a probability below one in a million. The first
version used the fraction 1/(N+1) for that, and a seeded test over all counts up to 64 found two misses: 25 rows of a
45-shard or 59-shard cluster shared only 19 or 16 slots, too few for the bound although all were in the first 2% of the range.
It now uses the fraction that the rows really span. What remains is a count lowered to 1 with fewer than about 20 slots in use
and no sibling directory. `PUCKETT_CONFIRMED_SHARD_COUNT` overrides the evidence, for a cluster that already ran with an edit.

A log entry that does not decode is a plain error here. As corruption, it would make all three replicas discard their files.

## Swapped hosts

The installation copies the initialized, empty directories of all nodes to every host. With the hosts of each zone swapped in
the file, 800296e started a shard on three such copies and reported it as serving, empty. No identity can show that, since each
copy has the right one. Deleting the foreign copies at the first start was rejected, because hosts on loopback share one
directory. A used directory now records its host, and an unused one refuses to start beside a directory whose host has changed.

## The upgrade, with the real binaries

800296e ran 4 shards on three hosts with TLS, and all 12 nodes were killed during 8,000 transfers a second. A copy was
restarted with 800296e and the original with the new build. Their exports had the same 24,021 keys and counters, and the wallets
their initial sum. With the count edited to 3 and the directories of shard 3 removed, `cluster up` named both counts and
migrated none of the 9 directories. Old nodes, an old command and the old binary on a migrated directory were each refused by name.

With 48 shards, killed after 6 s of `crush`, 144 nodes migrated and served in 4.4 s (one run, on a busy machine).

A node used to read the cluster file again at its first API call, so an edit while it ran broke its API. It now opens its client at the start.

## Current behaviour in brief

A mismatch of these values is refused with an error that names both.

| Checked by | Must match |
|---|---|
| A data directory | The cluster ID, the node ID and the shard count |
| A node's start | Its [machine and data directory](../docs/operations.md#the-right-machine-and-directory) |
| Every binary connection, a client's too | A protocol version, the cluster ID, the shard count, the use of TLS, and the node that was dialled |
| A connection between nodes | Also the dialer's host and generation, which rises with each move of its replica. A higher generation replaces the known one. |
