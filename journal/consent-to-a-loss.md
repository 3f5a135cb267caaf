# No loss without consent

## Problem

Two replicas that had both lost data completed their handshakes and began a [recovery epoch](accepted-loss.md) by themselves. That was wrong in both directions.

- Beside a lagging third replica, the shard served without confirmed commits, and only a log line said so.
- Beside a third replica with every commit, it expired all feeds for nothing. A dead host and one inverted byte in a cold table of the leader sufficed: the state transfer to the new host read that byte.

A leader that found a follower's committed entry missing from its own log also began an epoch, and the follower then discarded the only copy of that entry.

## Design

A commit is on two disks. So if A and B have lost data, only the entries that they committed together are at risk. They wait in `awaiting_operator`, unless C provably has those.

| Proof | Why it holds |
|---|---|
| A and C have a [sufficient pair](exclusion.md) of exclusion states | B is excluded, so its disk has no commit that the pair lacks. |
| C's log reaches the *loss bound* of A or of B | Each entry that both committed is then on C, or still on the disk of the one with the bound. |

A loss bound is a position in the state record. A log that reaches it has every committed entry that the replica has lost. New evidence of a rollback clears it.

| Source | Bound |
|---|---|
| A complete handshake | The highest reply. If a peer has rejoined and has a confirmed exclusion, that peer's reply. |
| An empty or older store beside a log that the restart marker proves current | The last entry of that log |
| A [retirement](retirement.md) | Zero: both survivors have everything. |
| Files discarded because their commits were abandoned | The start of the term of the leader that found them. The replica has acknowledged nothing in that term. |

*Consent* is also in the state record: `force-rejoin` sets it, and so does the first start of an instance with `accepted_history` in the cluster file. It covers the peers that still wait, and ends at the next election or the next handshake of a peer.
The consent of an instance that has never joined counts only while [a peer has its data, or is such an instance too](bugs/unused-consent-covers-a-later-loss.md).
A handshake that completes on consent begins a further epoch, in case the consent is older than it looks.

A first start's consent, and the bound of a retirement, come from a file and a flag that a reinstalled machine can repeat. So the instance drops both when a peer knows another incarnation of it.
A replica that relies on either checks the same against the third replica's reply, which the instance may not have received.

A leader that lacks a committed entry of its own epoch records `diverged` and leaves the group. So does the next such leader, and the shard stops with all three disks intact.

## Options

| Option | Result |
|---|---|
| Always wait after two losses | Not built. Every replacement would turn one more lost disk into an outage that needs an operator, and that operator would have to expire the feeds. |
| Only the sufficient pair | Not enough, by reading. The new host's first report ends the exclusion, long before its state transfer meets the corrupt table. |
| A flag "this disk has lost nothing" | The first design for retirements. The bound contains it as zero, and also covers an empty disk that no controller knows of. |
| Infer consent from a peer in an epoch without entries | The earlier rule. An absent replica looks like that as soon as it hears of the epoch, so it would have consented to any second loss. |
| Infer consent from an unused disk, a generation above 0 and an epoch in the cluster file | Built, and wrong: a moved replica's reinstalled machine looks the same. The peers cannot tell, because the absent one may not know of the move. |
| End a consent only at an election | Built, and wrong: the forced replica can miss that election, and then consents to the loss of both peers' disks. |
| Recognize a restart during the first handshake by a part of the nonce | Wrong, by reading: a peer that has adopted the restarted process's proposal hides the other peer's evidence. |
| Store the proposal on the disk, or derive it from the log's ID | Rejected by reading: a machine that is rolled back to its first handshake would repeat the consent unnoticed. |
| Propose no incarnation until both peers have been heard | Chosen, for an instance with a consent. It needs both replies anyway, and a restart meanwhile leaves no trace. |
| Drop the loss bound at every reboot | Not built. A copy from a catch-up would wait, but a complete copy without evidence passes in the same schedule, and every reboot during a catch-up would cost a proof. |
| Delay the discarding of abandoned files until the other follower has caught up | Built, and wrong: both followers can have abandoned entries, and then neither catches up. 7 of 100 seeds failed. The fourth bound replaced it. |

## Log tails

A test with a flipped byte in a cold table of two replicas failed once in CI. The comparison of rows reads the same range on all replicas at once, so both
discarded their stores within 100 ms. Both kept their logs, and the third replica was intact, so nothing was lost. But the third was the lazy follower, which lacks the last 30 ms of entries.
No bound was covered, and the shard waited for an operator, whose only command would have abandoned those commits.

| Option | Result |
|---|---|
| Make the comparison's read errors wait their turn, as those of the file scrub do | Not built. A compaction or a client's read can meet two damaged tables at once too. |
| Copy the third replica's checkpoint outside Raft, and continue the own log from it | Not built. It needs a state transfer without a leader, and a checkpoint inside the log's range. |
| Step the entries into Raft as a `MsgApp` | The receiver would take the sender for the leader of a term. |
| The replica with the log sends the third the entries after its last, and that one restarts Raft on the longer log | Chosen. It only appends, so it is a delayed message of a former leader. The existing proof then applies unchanged. |

Under load, 2,000 of 2,000 simulated losses of two stores at random instants now recover without an operator. Three mutations cover the rule.

## What remains

- No log tail helps a third replica whose last entry was replaced, or precedes the sender's log, and none carries an entry above 8 MiB. The shard then waits.
- A leader whose two followers are emptied at once has every commit unless it had been deposed, which nobody can know any more. The shard waits.
- The bound of discarded files is lost if the process stops before its handshake completes, because an empty disk with that record could be an old copy. With another disk lost at that time, the shard waits although nothing is lost.
- A restart during an instance's first handshake also drops the bound of its retirement, and its consent if both peers had already answered. Beside another lost disk, the shard may then wait needlessly.
- One replacement beside two lost or outdated disks needs `force-rejoin`, even with `--accept-data-loss`.
- Two lost disks that start after a `force-rejoin` of the third replica need another one.
- A copy without evidence of its age counts as current, or keeps the bound of its catch-up: see `TestKnownIssueCopyWithoutEvidenceBesideAnEmptyDiskLosesCommits`.

## Evidence

The simulator fails any run that begins an epoch without an override or an accepting replacement since the last service. `data_loss_test.go` has a schedule for each proof and for its limit, and each rule has a mutation in `loss_mutations.go`.

`TestRandomFaultsBeyondOneDiskLoseNoCommit` takes any number of disks at a time, and requires that the shard waits or has every commit. 6,000 seeds passed. Of 1,000 seeds, 63 failed without the wait,
23 if any reply counted as a bound, and 21 if a lost store ignored its log. None found a bound that survives a rollback, so only a scripted test covers that.
