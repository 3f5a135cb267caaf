# Evidence for a start

A shard survives one replica that starts without its data. A wrong address, unit or cluster file affects all machines at once, so it must not look like a lost disk.
A directory's identity cannot show such a mistake: an installation copy has the right one, and an absent directory has none.

## Which host is this machine?

A node needs `--host`, an address of the machine, or a directory that was used on its host. Before its first use of a directory, it also looks for the opposite evidence: a directory of
another host that has log entries. These layouts have such a directory and are right, so they pass:

| Layout | Recognized by |
|---|---|
| One machine has several hosts, as on loopback | Both addresses are local. |
| Containers share a volume, at their first start | The other directory has no entries, since a shard needs all three replicas to begin. |
| The same, later | The directory of a peer of the other replica is used too. |
| The destination of a move | It receives its files from the source. |

Accepting a directory that a running process has locked would be simpler than reading its log. But an address can change while the nodes run, and `cluster up` would then start another host's.
A file that a node writes once its shard serves would be absent in the directories of earlier releases.

## Which directory is the holder's?

Each holder records the directories on which it has joined in `directories/`, beside the cluster file. A start is refused if a later one still has the replica's files for this host.
Each record has a number, which is also in its directory. Files with a lower one are [refused at any path](bugs/outdated-directory-absent-at-switch.md).
An unused directory also yields to one with the replica's name under the cluster's `data_directory`, which covers earlier releases and a read-only cluster directory.
A used directory that is not in the record is a copy that the operator has made, or was left behind under an earlier release. It is accepted only if no recorded one has a later frame of its log, and the latest has no other log.
While the latest is absent, a copy needs a [stop token](bugs/outdated-copy-beside-absent-original.md).
At any path, files without the [last recorded write](bugs/outdated-copy-at-same-path.md) count as a lost disk.

The node could use the directory that it finds. But an operator who has removed a `data_directory` on purpose would then unmount a disk in use.
Instead, the commands that write the file ask the moved nodes for their settings, so that the documented steps do not end in the refusal.

## What no check can see

Without a record of [its mount point](bugs/unmounted-disk-counted-as-lost.md), a disk that is not mounted looks like one that was replaced. A machine without any data has only its address and `--host` as evidence.
