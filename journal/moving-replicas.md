# Moving replicas under load

## Problem

More machines needed a stop and a restore. `replace-host` could give a replica a new address, but only by losing its disk, and only
after `cluster.yaml` was copied to every node and client. A move has to keep three copies, must never let two holders of one replica
vote or acknowledge, and has to survive a crash at any step.

## How the data moves

Only the last option was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| A Raft learner, then a joint configuration | The textbook way. But the replica number is the zone, the index of three fixed arrays, and part of every address. Rejoin and exclusion are proofs about exactly three. It also needs new log records, and the configuration in checkpoints. |
| [Exclude](exclusion.md) the old holder, and start the new one empty | No new mechanism, but two copies for as long as a paced snapshot takes, and a leader change for each move, because the follower has lost entries. |
| Copy a checkpoint first, and start the new holder on it as an old disk | Shorter, but still a loss of data in the fault model: commits that only the leader and the old holder have are on one usable disk. |
| The old holder streams its store and log to a follower of its own | Exact, but a second replication protocol in the core. |
| Copy the files while the replica runs, stop it for good, and copy the rest | Chosen. The new holder has the same disk, so to the group a move is a reboot. There is no new log record or message. |

The cost is a moment with two running replicas. On one machine under load, 0.26 to 0.45 s passed from the seal to the handshake, and the last
round copied one or two log segments. If a peer fails within it, the shard waits for that peer, as after any reboot.

I first planned a checkpoint before the seal, to shorten the log. Checkpoints are paced to take tens of seconds, so the copy takes the live segments instead. Spare
ones, up to 128 MiB, are left out. Files are compared by checksum, and tables by their size and last 64 KiB. Modification times were rejected, because a
write in the same clock tick as the listing would be missed.

## Who may vote

Incarnations already let only one process of a replica count at a time. But the former holder could take the next number, and each such
change would be a loss of data. So each holder has a *generation*, in the high 32 bits of its incarnation numbers. The state record and the messages keep their layout.

| Rule | Mutation | Detected by |
|---|---|---|
| A holder proposes numbers of its generation | `incarnation-omits-generation` | Simulator, seed 218 |
| A new holder needs a handshake, even with a valid marker | `new-holder-trusts-marker` | Simulator, seed 39 |
| A holder that sees a later generation retires | `former-holder-proposes-again` | Simulator, seed 218 |
| So does one that finds it on its disk | `holder-ignores-later-disk` | `TestHolderRetiresOnDiskOfLaterGeneration` |
| A retired holder neither answers nor asks | `retired-holder-answers`, `retired-holder-requests` | `TestFormerHolderNeverReturns` |
| `force-rejoin` cannot revive it | `override-revives-retired-holder` | `TestRetiredHolderSendsNothing` |

The seeds belong to the code of that day. The simulator runs the former holder beside the new one, without the seal and without the transport's check, and sends
each message to either. Its monitor does not count the former holder's later syncs for a commit. The copying itself is tested on real processes only.

**A wrong guess.** I assumed that any number of former holders could run. About 1 seed in 20,000 then elected two leaders in a term: two replicas had moved
within 60 ms, and both former holders returned with disks and markers from before either move. They are a quorum that no message can tell from the past,
like two rolled-back machines. The same holds for one former holder whose disk has a confirmed exclusion, beside a peer that has lost its disk. In a real cluster this
needs the seal removed from the disks, the old cluster file without `cluster.moves.json`, and no node in reach that knows of the move.

## The commit point

| Option | Verdict |
|---|---|
| The command's cluster file | Two operators can have two copies, and a crash of the command would leave a stopped replica. |
| A record in the shard's log | Needs a format version, and the destination cannot read the log. |
| A file in the source's directory | Chosen. The source accepts one reservation, and decides between the seal and a cancellation. |

After the seal the destination needs no command. If the source then disappears, the destination starts empty, but only when both peers have confirmed
the replica's exclusion, which is exactly the statement that each has every commit. A timeout with ready peers would not do: a follower is ready
by the commit index that it knows. `replace-host` adds 2 to the generation, so that it also supersedes a seal that nobody has seen.

**Two destinations had one generation.** A plan after `cancel-moves` reuses the cancelled generation, and a destination that had only *asked* for the seal was allowed to
start empty. A test on real processes showed the cancelled destination running as generation 1 while the source was sealed for the next. Never reusing a number
would need the cancelled one in every copy of the cluster file, and would break the step of 2. So the seal grants the generation: a destination starts without its source only
if it has recorded the source's answer. If the source dies between the seal and that record, the operator replaces the host, as for a death before the seal.

**`replace-host` took any log for data.** A replica that had lost its disk, caught up partly and rebooted passed the check, and the shard restarted from its short log. Its
unreached floor was in the state record all along. The check now uses that, the initialization flag, and a new durable flag for a rollback that a peer, the
marker or an older store has revealed. Refusing every peer that waits for its handshake would be simpler, but would demand `--accept-data-loss` after each power loss of two machines.
That was [chosen later](bugs/replace-host-trusted-unproven-disk.md).

## Finding the new holder

| Option | Verdict |
|---|---|
| Copy the file to everybody | 72 moves would each wait for every client's deployment. |
| Ask a node after a failed dial | A host that is turned off costs the dial timeout, and every failure causes a burst of requests. |
| Number the versions of the whole file | Only the command could announce a takeover. |
| Each replica's location with its generation, merged by maximum | Chosen. The new holder's hello announces it, and nodes pass changes on to everybody that is connected. |

A hello has a digest of the generations, so equal tables cost 8 bytes. Three cases needed more:

- A client whose nodes have all moved dials 8 others after each failed dial.
- A shrink reuses ports, and the SDK took "reached another node" from two replicas for a denial. The refusal now has the location of the node that was dialled.
- An idle client loses its connections one by one. A source therefore tells its clients to connect elsewhere first. My test passed without that at first, because
  the SDK probes for 5 s after its last call.

Nodes save what they learn beside the cluster file. Rewriting `cluster.yaml` would lose its comments, and a deployment tool would undo it. A copy in each
data directory would not help `cluster up`, which has to know which nodes to start.

## Memory

A node divides its host's memory at its start. After a shrink from 24 to 3 hosts, 6 old and 42 new nodes could have had 122% of it. A store cannot
shrink, so the old nodes reopen their files before the others arrive.

## Latency during a resize

All runs go from 6 to 12 servers and back at 100,000 purchases a second, and have the verdict `pass`. [Earlier figures](earlier-figures.md#growing-and-shrinking) has the setup.

The first two had a p99 of 111 and 170 ms. The first had 109 leader transfers and 3,074 suspensions of a relay. The second kept the state of the relays that remain. It had 4,599
suspensions, on noisier machines, so I dropped that change. Four runs of commit 9a79fea then had 121, 245, 199 and 435 ms, and the last had 955 refusals. Other machines were copying
and checking histories meanwhile, and in some phases every other second had a p99 of 300 to 600 ms, even without moves.

The next series used one set of machines, and started from commit 8d4672e. An unrelated test held five other machines until early in run 8. No purchase failed. Runs 1 to 3 also sampled
the nodes' counters and TCP's state each second. The p99 is in ms.

| Run | Change | Seconds | p99 | Worst second | Notes |
|--:|---|--:|--:|--:|---|
| 1 | None | 130 | 134 | 432 | The shrink stopped after 50 moves: my script had not started one host's destinations. |
| 2 | `--moves-per-host 1` | 60 | 129 | 223 | Growth only, in 35 s |
| 3 | Unchanged routes are kept | 105 | 109 | 220 | |
| 4 | The same | 130 | 81 | 200 | Not comparable: the generator started late, and the growth was nearly over. |
| 5 | The same, without moves | 66 | 55 | 78 | See below |
| 6, 7, 8 | Announcements are also spread | 110 | 135, 128, 140 | 253, 235, 356 | The most steal time of a server was 1.0 and 1.4 vCPUs in runs 6 and 7, and 0.7 in runs 1 and 3. |

- **Every move reset every route.** Each leader sent its unacknowledged segments again, and used direct links until its probes returned. In run 1 that was 15,000 to 41,000 segments
  a second at the height of the growth, and a server sent up to 115,000 TCP segments a second in place of 50,000. Now only the links whose route has changed fall back. Run 3 sent
  at most 4,800 segments a second again, and a server still sent up to 104,000 TCP segments.
- **Every leader announced each move to every other at once:** 2,256 packets for 48 shards. The slow seconds of run 3 had tail loss probes on all hosts, which suggested that burst.
  These announcements are now spread over about a second. The runs show no gain from it, but their machines had more steal time.
- **Not leader placement.** All 87 transfers of run 1 were for a move, or back to the preferred leader. A second with only the latter has a normal p99.
- **Probably not the host's side of a move.** Run 5 had phases of 10 s in which every node reloaded the cluster file (4 ms of CPU time), and in which three hosts downloaded 8 MiB unpaced,
  touched 300 MiB of new memory, or deleted 100 MiB, every other second.

The phases of alternating seconds did not recur, so their cause is unknown. A second with seals still has two to three times the normal p99. I took no CPU profile, and did not try
a lower copy rate. Moves run in ascending order of address, and a host's relay is its first follower, so the relay itself moves often: 16 times in the growth of run 3.

## Current behaviour in brief

Connections exchange the locations of the highest generations.
