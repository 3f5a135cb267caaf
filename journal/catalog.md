# The catalog, the agents and the controller

**Problem.** A dead machine left its shards with two replicas until an operator ran `replace-host` and copied files. Every token, setting
and certificate was a file to copy, and a host that was down kept accepting a revoked token.

## Membership

| Option | Result |
|---|---|
| Raft configuration changes | They do not detect a rolled-back disk, so the handshake stays and gets harder. They touch every use of the replica count. |
| `replace-host` on a timer | Loses a commit: the old replica returns after the check, commits with one survivor, and that one loses its disk. As the mutation `replace-without-retirement`, it fails 77 of the 100 seeds of `TestRandomFaultsDuringRetirements`. |
| Three fixed voters, generations, and a retirement that both survivors sync before the new instance starts | Chosen |

## Where the document lives

Rows in shard 0 would share its overload, barriers, feeds and backups. The catalog is a second cluster with one shard and one row of compressed JSON, so it needs no
new consensus code and is replaced like any shard. The document of 4,096 shards on 192 hosts fits in that row, which a test checks.

Nodes are not its clients. An agent syncs the document, and then derives `cluster.yaml` and `tokens.json`, which nodes already reload. Commands reach it through the agents,
so an operator's machine needs no route to the catalog's nodes, and no file that names them.

The catalog has the credentials of its cluster, whose ID is in the certificate and in the token list. Its cluster file names that ID in `credentials_cluster_id`.
Each catalog has a directory named by its own ID, so a recovery can prepare the next one beside it.

## The controller is a pure function

`Plan` sees a document, observations and a time. Three things run it: the agent, `add-hosts` on a cluster file, and the simulator. The earlier scheduler of moves is gone.
`ValidateChange` runs inside every store, so no controller, however stale, can reuse a generation, drop a retirement or undo a revocation.

| Question | Decision and reason |
|---|---|
| When is a retirement cancelled? | When the instance answers *and* the survivors no longer both exclude it. An answer alone would restart a node that is cut off from its peers once in each `replace_after`, for ever. |
| When may the old directory get the new generation? | Only if no later generation can have run. A source could durably refuse a cancelled move; instead the document records `may_have_successor` for any dropped move that had begun. That needs no change of the node, and only makes one more retirement uncancellable. |
| What if such an instance returns? | Its agent stops it while both survivors have their data, so that they exclude it again. It starts again if one of them may need it. |
| Are moves planned one at a time? | No: all of a zone at once, with the phase `planned`. A host then lowers its memory budgets once, and a cluster file without agents has the same shape. |
| Does a missed poll restart the timer? | No. Only a survivor that reports no exclusion does, or a busy one could postpone a replacement for ever. |
| Which key does an invitation pin? | The node key. A server does not send the CA's certificate, and a renewal keeps that key. |

## The fence of a recovery

A recovery must not drop a change that the old catalog has confirmed. It cannot ask that catalog, whose loss is its reason, so the agents' caches act as the acceptors of Paxos, with the epoch as the ballot.

- The *voters* are the hosts with a replica of the catalog, and those with a data replica that are not draining. A quorum is a majority in which the zones have equal weights. The first voter breaks a tie.
- A change is confirmed once a quorum has synced its document, without a promise of a later epoch. It is stored only after its predecessor is confirmed, unless it only [revokes tokens](bugs/missing-quorum-blocked-revocation.md). This includes the controller's changes.
- A recovery takes an epoch above every promise that it sees. A quorum syncs that promise to `promise.json`, and answers with its documents. The new catalog starts from the latest.

| Fault | Why no confirmed change is lost |
|---|---|
| A change overlaps a recovery, in any partition or pause | One agent is in both quorums. It stored the change before its promise and returned it, or it did not confirm it. |
| The recovery dies before a quorum has promised | It has no document. The remaining agents may still be a quorum for changes. |
| It dies later, with or without a stored document | The old catalog confirms nothing more. That document may spread at any time, and has every confirmed change. |
| It is repeated, and the first document then returns | The repetition has a higher epoch, and the first catalog can confirm nothing after the repetition's promises. |
| Two recoveries reach different agents | At most one has a quorum for an epoch, because an agent promises each epoch once. |
| The command is killed or paused | An agent performs the recovery, and completes it. |

A document that changes the voters [keeps the previous list](bugs/interrupted-change-of-voters-lost-changes.md) until a quorum of both has it. Meanwhile each change and each recovery needs both.
[Two cases have no fix](bugs/recovery-ignored-evidence-of-running-hosts.md): agents of the previous release, and a wrong `--lost-hosts`.

| Option | Why not |
|---|---|
| A fence in each agent's memory, with a timeout | It [lost changes](bugs/recovery-outlasted-its-fence.md) through a returning agent, and after a pause of the command. |
| A flag in the recovering agent's status, which each change queries for 2 s | It [lost changes](bugs/interrupted-recovery-lost-later-changes.md) when that agent died or was cut off. |
| A fence in the old catalog's row | A lost catalog cannot commit it, and may return later. |
| The catalog's three hosts as voters | The usual recovery follows the loss of two of them, and would always need the operator's word. |
| All hosts as voters | Dead hosts stay listed after their replacement, so successive failures would end the quorum. |
| Equal weights for hosts | The loss of the largest zone could stop its repair. |

Only the first two were built; the others were rejected by reasoning. Without a quorum, [the operator names the lost hosts](bugs/no-command-recovered-two-lost-hosts-with-agents.md).

## What the tests found

- On 12 loopback hosts with 24 shards, TLS, 1,500 purchases a second and `replace_after=10s`, two hosts of different zones were killed in turn. All 72 nodes were ready 26 and 31 s after
  each kill, of which exclusion and `replace_after` are 18 s. The machine was saturated and the shards small, so this says nothing about latency or the speed of a copy.
- With `replace_after=2s`, a new instance that was slow to start inherited the exclusion and was itself due for replacement. It now gets a minute while its agent answers.
- A seeded model with two pausing controllers and late agents found that a retirement which changed its destination ignored `copies_per_host`: one host had 4 copies.
- With a dead peer beside an excluded replica, `Plan` reported nothing, since no rule applied. It now raises an alert for a silent instance that cannot be excluded.
- The simulator's fault first had a controller of its own. With `Plan` it makes 153 replacements in 100 seeds instead of 163, and fails 4 seeds instead of 1 without the rule that a retired instance is not readmitted.
- A wrong guess: that the simulator's undo actions always see time advance. After a failure they do not, and the controller's loop never ended.
- A replacement shared the catch-up rate with every replica of its host, as after a reboot, although only `copies_per_host` run at once. On 12 loopback hosts at 40,000 purchases a second,
  each copy got 1.8 MB/s, and full redundancy took 75 s on a busy machine. `countRateShares` now gives a replacement a larger share, about 14 MB/s there.
- With 8 shards on loopback at 3,000 purchases a second, 6 hosts grew to 12 in 23 s and shrank in 9.5 s, and a revocation reached every node in 0.7 to 0.8 s. No purchase was refused,
  also during 75 s without agents and catalog. Separate machines are not measured.
- `cancel-moves` without agents long kept its own orchestration, because it also ends the moves that other copies of the cluster file have reserved, and two plans can conflict in one document.
  `PlanCancellation` now takes a source's reservation for its move, in a document that is neither validated nor stored. It cannot be the cancellation of `Plan`, which waits for a silent source and leaves the destination to its agent.
- `host-loss` at 250,000 purchases a second on 12 loopback hosts first failed, with 6.8 of 32 cores stolen and 6,664 refusals ([the bug](bugs/agent-restarts-moved-source.md)). Two causes of needless work showed in its logs.
  A replacement with a low address took over its host's relay while it copied, and replacements that ignored preferred leaders were followed by moves. Both were fixed together, so their separate gains are unknown.
- The next run, with 1.1 cores stolen, passed and refused nothing. Full redundancy took at most 42 s from the kill, of which 18 s are the exclusion and `replace_after`. The p99 of each second was 56 to 80 ms
  during the second copy. During the first it exceeded 100 ms in 10 of 20 seconds, with up to 244 ms. Each kill cost one second of about 250 ms.
  A later run with one destroyed host and 0.02 stolen cores had a p99 of 51 ms, and 70 in the worst second of the copy. It was redundant 39 s after the kill.
- Killing the agent and the catalog in the middle of `crush` at 250,000 a second changed nothing: a p99 of 95 to 229 ms a second before and 81 to 169 after, with 6 cores stolen.
