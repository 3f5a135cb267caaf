# Versions and tokens from another cluster

**Problem.** A version was a timestamp and a count, and a read token a term as well. All restart or continue from the backup
in a restored cluster. Two new clusters that each commit one put both assign version 1.0 in term 1, so the version and the
`Fetch` token of one passed on the other's data. A page token was the last key, and worked with any prefix and cluster.

The options were compared by reasoning; the rejected ones were not built.

| Option | Why not |
|---|---|
| Start a restored cluster's clocks far ahead | The source keeps running, and two restores of one backup collide. |
| Store a cluster tag in each row | 8 bytes for each of 38 million rows, and a restore must rewrite them. |
| XOR the cluster ID into the timestamp | Collisions are only improbable, and a version of format 1 hashes differently on its retry. |
| Refuse a foreign version or token as invalid | The request may be the retry of one that committed before the restore. An error would read as "not charged". |
| **Add the cluster ID on reads, and make a foreign check fail in the coordinator** | Chosen. |

The session sets `Version.ClusterID` on each row that it reads. A request carries the XOR of that field with the session's ID,
so a node needs no configuration: anything but 0 is foreign. The coordinator computes the request hash, which omits the field,
and then replaces a foreign version with the zero version. No row has that, prepare records keep their encoding, and the
recorded outcome of a retry takes precedence as usual. A purchase sends no additional byte.

A `Fetch` token ends with the cluster ID. The reads of a foreign one become stale, so its commit is a duplicate or a conflict.
A page token holds the cluster ID, the prefix and the last key, and a mismatch is an error, since a scan has no outcome. The SDK's
`StartAfter` stays a key: it is a documented lower bound, with the same meaning in every cluster.

**A wrong first attempt.** Foreign reads were first made stale by zeroing their tokens. The tests passed, but a run from the
released binary through an upgrade and a restore marked an identical retry as `rerun`: its hash had changed. Now one bit of
the term marks them, and the hash ignores it.

**Cost.** A version that a client read from format 1 has no cluster ID, and fails once after the upgrade. Accepting it would
also accept it in every restored cluster.
