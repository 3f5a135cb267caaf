# Scrub

**Problem.** A damaged block was found only when something read it, so two replicas could lose the same cold rows unnoticed. Checksums also
miss a wrong row that was written correctly, after a bug or a flipped bit in memory.

## Files

Each node verifies its live tables and log frames with `O_DIRECT`, because the page cache would hide damage on the disk. The [repair](repair.md) is a quarantine and a state transfer.

## Rows

| Option | Result |
|---|---|
| Compare the files | Each replica compacts on its own, and the table encoding can change. |
| One digest of a whole snapshot | Pins a snapshot for the whole pass, and starts over after each election. |
| The controller compares digests | Does not work without agents. |
| The leader names a range of keys and a future log index; each replica hashes the logical rows as of that index | Chosen. It needs no log entry, and a round of 1 MiB is short. |

Each replica sends its digest to both peers and judges only itself, so a wrong leader is replaced like a follower. A replica that differs from two equal peers
quarantines its store and keeps its log. If all three differ, nothing is repaired, and an alert pages. The cursor advances only when all three agree.

A state transfer copies a wrong row, so two equal digests may be a single vote. A replica therefore names the source of its last copy until a pass has completed, and such a pair is no majority.
That source was first kept in memory. After a restart or a move of the copy, the only right replica was then outvoted, and replaced by the wrong rows. It is now a flag of the state record, synced before the installation.

The ends of the last passes are in `scrub.json`. Without that, each start drew a new delay of 2.4 to 12 hours. Overdue nodes spread their passes over 2.4 hours.

A digest is labelled with the index at which it was really taken. An earlier version labelled it with the requested index, and needed a further rule against hashing too late.

## Wrong rows that a leader has logged

A bit flips in a leader's copy of a counter, from 100 to 228. A purchase of 30 then logs the put of 198, which replaces the right value on all replicas. No comparison can find that:
the three logs and stores equal those of a correct shard whose counter was 228, once the log is truncated. The buyer has had the answer by then. So only a check before the commit can help. None of these was built or measured:

| Option | What it detects | Why it is no fix |
|---|---|---|
| A checksum on each row in memory | A flip while the row rests | Not one in the lock table, the request, a register or the batch before its checksum |
| Each put has a hash of the previous row, which followers compare | The same, and a wrong row that a bug wrote on one replica | Followers apply after the commit, and read no rows. A check before the acknowledgement puts their apply lag and cold reads into each commit. The new value is still unchecked. |
| Followers execute the request again | Also a wrong computation | The request and the reply pass through the leader alone. A flip in the amount before the log gives three equal, wrong executions. |

Whatever a follower checks, it learns from the leader. A leader that receives "add -30" and holds "add -28" after a flip sends exactly the messages of a correct leader that received "add -28". To tell them apart, clients
would have to authenticate each request to all replicas and compare their replies, which is Byzantine replication and needs four replicas. So the remedy is ECC memory, as the known issues say.
The scrub remains a defence for the rows that no transaction has used since their damage.

## Tests

A quarter of the simulations compare rows. Five mutations of the comparison are detected; two survived until they got tests of their own. Tests on real files flip bytes in cold tables and logs.

## Limits

- A restart begins the interrupted pass of the files again, so a node must run for as long as one pass takes.
- The source of a repair can have damage that nobody has read yet. It then hands over to the third replica.
- The comparison needs all three replicas.
- It cannot find [wrong rows that a leader has logged](#wrong-rows-that-a-leader-has-logged).
- Pebble's manifest is verified only at a start.
- A pass reads 4 MiB/s on a node. With `scrub_interval=20s`, at which all 144 nodes scrub most of the time, one run of `crush` at 250,000 a second had a p99 of 69 ms.
