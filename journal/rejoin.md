# Rejoin after an old or empty disk

## Problem

A disk restored from an older copy passes every checksum. A replica that trusts it can vote twice in
a term, or elect a leader that lacks a committed entry. etcd raft also never lowers a follower's
`Match` within a term, so the next heartbeat panics that follower. Membership is fixed, so the
upstream remedy, a new replica ID, is not available.

The protocol is a handshake with both peers (`internal/core/replica/rejoin.go`). This page records the
choices that its outline left open.

## Choices

**No query round.** A replica proposes one above the number on its disk. A peer that knows a higher
one says so in its reply, and the replica proposes again. An ordinary reboot takes one round trip
and a sync, and a wiped disk takes two. The proposal is not saved until it is accepted, so repeated
crashes cannot push it above what the peers know.

**An incarnation is a number and a nonce.** With numbers alone, a peer cannot tell a retransmitted
proposal from another process's proposal of the same number. It also learns a new number from the
third replica's reply before the request arrives, and would then refuse the request as not higher,
for ever in the worst case. The nonce also makes a reply to an earlier process useless.

**One message type.** Request, reply and notice all carry the three incarnations, and the receiver
merges them by maximum. A Raft message with other incarnations is dropped and answered with a
notice. A replica that learns of a higher incarnation of itself repeats its handshake. That one
rule handles a delayed request of a dead process, and a peer that was absent during an override.

**The marker holds a write sequence, not a log position.** The first plan was (incarnation, term,
vote, last position). Positions do not increase: a leader of term 4 can replace (term 3, index 5) with
(term 2, index 5), and a copy from before that replacement would look ahead of the marker. Every
write now ends with a state record that has a sequence number, and the disk is trusted if its
(incarnation, sequence) is not behind the marker's. Three details followed:

- Each process takes its sequences from a new range. Otherwise a copy with an unacknowledged write
  number 101 could stand in for a later process's acknowledged write 101.
- A handshake first erases the marker, because its own writes would carry an old disk past it.
- A commit index beyond the recovered log shows that the store alone is old. That disk is not trusted.

**A new term only when entries were lost.** The request carries the log's last position. If that
covers the leader's `Match`, nothing changes, so a reboot of a follower costs the shard no election.
Otherwise the leader steps down and campaigns at once, as the target of a transfer does.

**Giving up a vote.** "Never vote in this term" is stored as a vote for the replica itself. A
candidate always starts a new term, so that vote elects nobody.

**The override** completes the handshake with the replies at hand and drops older floors. It is
refused if no replica involved is initialized, because the result would be an empty shard. It begins a
[new history](accepted-loss.md).

## Evidence

Each rule was removed in turn through a source overlay. The table gives the named test in
`internal/core/replica` that failed, and the first failing seed of 2,500 simulator runs.

| Removed rule | Named test | Simulator |
|---|---|---|
| `MsgVote` waits for the sync | `TestVoteRequestWaitsUntilTermIsDurable` | missed |
| Acknowledgements wait for the sync | many | seed 2 |
| A disk needs a marker | `TestUnprovenDiskWaitsForBothPeersUntilOverridden` | seed 31 |
| An old store is not trusted | the same | seed 1296 |
| A handshake erases the marker | `TestHandshakeWritesDoNotSatisfyTheOldMarker` | missed |
| Both peers must reply | `TestReplyOfSupersededIncarnationIsDiscarded` and others | seed 5 |
| The sender's incarnation is checked | `TestAcknowledgementOfEarlierIncarnationIsDiscarded` | missed |
| The receiver's incarnation is checked | `TestMessageForEarlierIncarnationIsDiscarded` | missed |
| A superseded reply is discarded (two variants) | `TestReplyOfSupersededIncarnationIsDiscarded` | missed |
| A peer syncs before it replies | `TestPeerRepliesOnceItsLogIsSynced` | missed |
| The term is raised, without a vote (two variants) | `TestRejoinedReplicaNeverVotesInReportedTerm` | missed |
| No vote below a floor | `TestFloorRefusesCandidateThatLacksCommittedEntries` | seed 118 |
| Floors survive a restart | the same | seed 160 |
| Only a next incarnation lowers a floor | the same | missed |
| No campaign below a floor | `TestReplicaBelowItsFloorDoesNotCampaign` | seed 384 |
| Floors are synced before any Raft message | `TestFloorIsSyncedBeforeFirstRaftMessage` | missed |
| A next incarnation lowers a floor | `TestFloorIsLoweredWhenNextIncarnationReportsLess` | missed |
| Lost entries start a new term | several | seed 2 |

The seeds belong to the code of that day. Random search misses the rules that need a schedule of
five or more specific steps, and those that another rule backs up, so the named tests are their only
protection. The marker test first passed without its rule: the peers' notices repaired the mistake.
It now drops those too. The [progress](exclusion.md#a-disk-rolled-back-with-its-marker) in headers later
masked that rule again, and the one for an old store, so their tests also drop the messages that carry it.

## The marker and other local users

The marker had a fixed name in `/dev/shm`, so another user could create it first, and the node refused to start. Ignoring
a foreign file would have let that user disable the marker. It is now in a private directory with a random suffix, which a
start finds by prefix, owner and mode. A file with a random name was rejected, because a hard link can preserve an outdated
one. A full `/dev/shm` no longer blocks a start either. Ignoring the markers of format 1 stopped every shard in an upgrade
with one machine dead, so a start moves a private one into the directory.

[Exclusion](exclusion.md) lets one reply suffice while a peer is down, and has the rule for a disk rolled back with its marker.

## Current behaviour in brief

Every message carries the known progress of all three replicas, so a peer can still detect a restart marker that was rolled back with its disk.
