# A reboot while one replica is down

## Problem

A rebooted replica [needs both peers](rejoin.md), because it may have committed with either. With one machine dead,
rebooting a second therefore stopped every shard until an operator acted. `TestZonesRebootWhileThirdIsDead` showed it on
real processes: "a handshake reply is missing from 0.2", until the test's timeout.

## Design

The two survivors stop accepting the third replica's Raft messages. Every commit and election then involves both, so one
survivor's reply covers the other's disk. Each keeps one number in its state record, an epoch and a phase. Epoch `e`
excludes replica `e mod 3`. A phase is reported only after it is synced.

| Phase | Entered when | Meaning |
|---|---|---|
| fenced | The leader finds the third silent for 8 s, or the partner reports it | The third is ignored |
| confirmed | Both have synced fenced, and this term and log cover the partner's | This disk has every commit |
| revoked | The third answered a report | Still ignored, but this disk no longer completes a handshake |
| none, next epoch | The partner reported revoked or later | Readmitted |

One reply completes a handshake if the higher of the two states is *confirmed*. The rule is symmetric, and rests on the
fault model: at most one of the two disks is old. So both survivors can reboot at once, even if one is empty. Any other
handshake needs both peers, and moves the replica past every exclusion that it saw.

Exclusion adds no log entry, and the Raft configuration does not change. The state record has new trailing fields, which a
record of format 1 lacks and which then decode as zero.

## Rejected options

These were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| A Raft configuration change to a learner | etcd raft applies it after the commit, which a follower learns later, so a confirmation is needed anyway. It also needs entry types in the log, and the configuration in checkpoints and snapshots. A rebooted replica would judge by entries that an old disk has with an unknown commit status. |
| Readmission only once the replica has caught up | It lengthens the period in which a second failure stops the shard, and gains nothing: Raft does not count a lagging replica's missing entries, and a replica that answers can answer a handshake. |
| A marker on disk after a clean shutdown | It is restored together with the old disk. It also does nothing for a power loss. |
| Trusting the disk after a timeout | It loses commits with an old disk, and makes safety depend on time. |
| One counter for each pair of replicas | A rejoins with C alone while B is excluded, and keeps a rolled-back counter for the pair A, B. B then returns on an old copy that confirms that pair, and A drops the fence that C relies on. |
| Letting the excluded replica replace a survivor | B and C commit while A, which is down, holds a confirmed exclusion of C. B loses its disk, and rejoins on A's reply. This is why the cost cannot be avoided. |

## Counterexamples behind the rules

A and B are the survivors, and C is excluded.

- **Confirming without the partner's log.** A committed with C while B lagged. A loses its disk and rejoins on B's reply.
- **Readmission in one step.** A readmits C and commits with it while B is still confirmed. A loses its disk.
- **Dropping the fence before that is synced.** This was a wrong guess, which the simulator's monitor found in its first
  run (seed 1484 of that day). I assumed that a leader's disk is part of each of its commits. A leader with a slow disk
  commits on its two followers, reboots in *confirmed* without the entry, and completes the handshake of B, which lost it.
- **Requiring the reply itself to be confirmed.** Safe, but with A empty and B rebooted, B waits for A to catch up, and A for
  B to lead.
- **A handshake with both peers that leaves the partner fenced.** A rejoins without its fence and commits with C. It is then
  restored to a confirmed copy, and B's *fenced* completes the pair. So a request makes B revoke, and A ignores a reply
  that is not revoked.
- **Confirming after a revocation.** A duplicate handshake request made a lagging B revoke, and B then confirmed on a report
  that it had kept. I found this bug while looking for a test of a mutation that had survived.
- **Confirming before the own fence is synced.** The fence lasted while the current or the synced state had it, which
  omits the writes in between. A leader with a slow disk joined, confirmed and ended an exclusion during one sync,
  committed on its followers, and rebooted in *confirmed*.
- **A store that is older than the log.** I assumed that an old disk in *confirmed* has the commits from before its
  confirmation. With an older store the log is discarded, and the state record stays. A lagging B in *fenced* completed the
  pair, and became leader without the commits of A and C. Such a start now returns to *fenced*. Reading found
  this schedule and the previous one. With a fault mix for these rules, 2 of 20,000 simulations then ended with a confirmed
  disk that lacked a commit, and none of 120,000 after both fixes.
- **An empty disk that starts again at epoch 0.** The partner's old confirmed copy is then the higher state.
- **A report without the floor.** A replica that lost its disk has a short log, and still owes the entries up to its floor.

A copy whose state is above the partner's confirmation looks like a current disk beside an old partner, so it waited for
the third replica. That needs a state that no peer knew, an earlier loss of it, and then the copy. Every handshake used to
raise the epoch unknown to the peers, so a few reboots sufficed; now it raises only an active one. An exclusion whose reports
were all lost remained: 24 of 70,000 of those simulations ended in that wait. The partner now records the incarnation that
it confirmed with, which [proves the copy old](bugs/old-disk-with-unreported-exclusion.md).

A replica waits one election timeout for the second reply even when the first suffices. Safety does not need that, but it
saves the data in some cases of two lost disks.

On 12 real nodes under load, with zone 2 off, zone 0 rebooted, zone 1 returned on a disk from before the exclusion, and then
both rebooted. The checker passed, and the longest stall after a fault's end was 1.1 s. The first such run failed, because
[a start waited for a compaction](storage.md).

## When to exclude

Followers exchange no messages, so a new leader would find the other follower silent since the last election. Each header
therefore says whether its sender has recently heard from the third replica. That also prevents an exclusion when only the
leader's link is down. Silence counts only while the process runs, and a stalled sync counts as silence. A leader fences
only on a message of its partner, because a fence without a partner could not be lifted.

## Moving a replica

`excludeReplica` does not need the replica to be silent. Once both survivors have confirmed, the old host's disk has nothing
that they lack, and its messages have no effect. The new host starts empty, takes a higher incarnation, and is readmitted
when it answers. A move needs only to start the exclusion, and to keep the old host's answer from revoking it.

## A disk rolled back with its marker

The marker then matches the old disk, and the first heartbeat panicked with `tocommit out of range`.

| Evidence | Result |
|---|---|
| The heartbeat's commit index | Stops the panic, but a rolled-back leader can still win an election with the lagging follower. Kept for entries of earlier terms. |
| The write sequence, echoed by peers | Rejected. Every start writes, so two restarts without a peer conceal the rollback. |
| *Progress*: the term, the vote and the last index of that term | Chosen. It cannot rise without a peer. |

Every header carries the progress of all three replicas, so that followers have evidence against each other, and peers
save it with their next write. A replica that sees more than it has starts a handshake. A message with less than its
sender reported before is dropped and answered, which also stops a leader whose memory was restored. The simulator does
not restore memory; a test replays an old message instead.

A write that is torn between replaced entries and its state record can lower the progress. That causes a needless handshake.
