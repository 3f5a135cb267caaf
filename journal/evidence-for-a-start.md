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

## Which directory is the instance's?

By format 4, each bug had added its own evidence: a host file, a directory history, a directory number, a stop token, a token log, a write record,
a restart marker and its origin, and a pattern over the text logs. Fourteen files read them, each with its own predicate, so no table could test the decision.
Now `datadir.CollectEvidence` reads one manifest in the directory and one *machine record* outside it, and the pure `rejoin.ClassifyDisk` decides.

The record has the locations of the instance's joins, and a *write record*: the last acknowledged write, as a lower bound.

| Files | Result |
|---|---|
| They lack the recorded write, at the location of the last join | A lost disk. One replica may be [restored from an older copy](bugs/outdated-copy-at-same-path.md). |
| They lack it anywhere else, or are from [before the last change of location](bugs/outdated-directory-absent-at-switch.md) | Refused |
| They have it, at another path or mount point | Accepted with proof that nothing later was acknowledged: a final frame, or an equal original |
| They are unused, and another directory has the instance's files, or the file system is not mounted | Refused |

The node could use the directory that it finds. But an operator who has removed a `data_directory` on purpose would then unmount a disk in use.
Instead, the commands that write the file ask the moved nodes for their settings, so that the documented steps do not end in the refusal.

### Does the write record subsume the rest?

The guess was that it makes three mechanisms redundant. That held for one.

| Mechanism | Finding | Now |
|---|---|---|
| Token log | Each copy that contradicts it lacks a write that a join or a stop has synced to the record, or else has every acknowledged one. | Deleted |
| Stop token | Not subsumed. After a power loss the record can be a second old, so a copy from that second has the recorded write and lacks commits. The token refused it at any other path. | A field of the write record, the *final frame*. A stop or a verified start sets it, and the synced record of the next join clears it. |
| Directory number | Not subsumed. After a switch to a copy, both logs have one ID and one incarnation. An original that has crashed often before its join can have more frames than the copy. | A relocated directory needs a handshake even with a marker. The incarnation that it gets does the number's work. |

So three files of each node and their syncs are gone, and the orders in which they had to be written. The cost is that a changed `data_directory` needs both peers, or an exclusion, as after a reboot.
The sequence of the state record could not replace the handshake, because a handshake resets it before the incarnation rises.

The first write record had the recovery epoch of the join. It now has the term of each write, which must come from the synced state record: the latest one can be ahead of the disk.
The test of a torn record found a defect of the first version: an update in place overran a record whose text was too short.

The tests of the earlier bugs pass with new file names, and outdated files have one message. The binaries of formats 1 to 4 were each upgraded after a stop, a kill, a kill and
a reboot, a lost disk, a moved directory, and on outdated copies, which waited for their originals.

### Migration

Other hosts' directories on a machine are never migrated, and the check before a restart may change nothing. So package `migrate` converts in memory for every reader, and only a node that has the lock saves the result.
Earlier files take precedence until they are deleted, which is the last step, so a crash repeats the migration. The logged election is read only then, and becomes the record's lower bound.

The owner stays in the log's header and the checkpoint, because a move or a restore copies those without the manifest. Its text is frozen at format 5. The `move` file also stays separate, since a full disk must not prevent its removal.

### A restored virtual machine

Linux uses the ACPI VM generation ID only to reseed its random generator. Its VMClock driver maps a page of the hypervisor, which can have a `vm_generation_counter`.
The marker's origin includes that counter, and the event loop compares it before each iteration and message, which is one load from memory. The page's `disruption_marker` was rejected, because a live migration changes it too.
The seed of a start comes from the kernel, or two restores of one snapshot would propose one nonce. This was tested with a file in place of the device, and not under a hypervisor.

## What no check can see

Without a record of [its mount point](bugs/unmounted-disk-counted-as-lost.md), a disk that is not mounted looks like one that was replaced. A machine without any data has only its address and `--host` as evidence.

## Current behaviour in brief

The field `writes` of a node's record in `directories/` is updated before each acknowledgement, and synced at each join, once a second and at a stop. A log without that write is outdated. The final frame lasts from a stop until the next join, and proves that a moved copy is current.

`directories/` has, for each node, the data directories that it has used on this machine, and a recent write to its log.
