# Votes that a follower forwards

## Problem

A vote crossed the network three times after its prepare had arrived: to the follower, back to the leader, and on to the
coordinator. Between servers under load, one crossing takes 2 to 4 ms. The follower's answer only tells the leader what
somebody else could act on. A prototype that skipped it took 1.7 ms off the median on three servers, and 4.4 ms on twelve.

## Options

With `h` for a crossing and `s` for a sync, the ordinary path takes `3h + s`.

| Option | Time | Price |
|---|---|---|
| The prototype: the last relay holds the leader's votes until the follower's notice arrives | `2h + s` | The relay must fence incarnations, exclusions and restored leaders, but has no replica state. The simulator has no real relay. |
| The leader syncs first, and sends the votes with the entry | `2h + 2s` | Every commit gets slower by a sync, also the coordinator's intent. |
| **The leader sends the votes to the follower after its own sync** | `2h + s` | One more packet for each entry, and a second copy of each vote. |

Only the third was built. Commit d3efe2d has it behind the test option `forward_votes`. It [lost](#result), and was removed.

The leader still sends every vote when it applies the entry. Without that copy, a follower that died or could not reach one
coordinator would cost each of its transactions the 500 ms of a repeated prepare. With it, forwarding needs no acknowledgement,
failure detector or retransmission, and relays carry it unsequenced. A coordinator drops the second copy of a list by its checksum,
because a vote for a decided attempt makes it repeat the decision.

## Why it is safe

A vote may leave once its entry E, of term T, is committed: it is in every later leader's log. A follower F sends the vote only if

1. the leader L had synced E when it sent the request, led T, and was not fencing F;
2. the request passed F's checks of incarnations, progress and exclusion, as every Raft message must;
3. F was in T and had E when the request arrived, and has synced it since.

That is the leader's own evidence for a commit, with the roles exchanged: the request is L's acknowledgement.

| Hazard | Why E survives |
|---|---|
| An election | Any majority has L or F. Each had E while it was in T, so before it voted in a later term. E is of the current term, so counting replicas is valid. |
| L was deposed before it evaluated the prepare | The successor had the vote of F, which would then have left T. |
| F loses its disk | Its handshake needs the reply of L. If L replied after it appended E, the floor covers E. If before, L addressed E to the new incarnation. |
| L loses its disk | Its handshake needs the reply of F. If F replied after it accepted E, the floor covers E. If before, F refuses E and the request, which are of the old incarnation. A moved replica is the same case. |
| F is excluded, and L rejoins on the third replica's reply | L sent the request before its fence began, so its exclusion report covers E. The third confirms only with a log that reaches that report. |
| L is excluded, and F rejoins likewise | F accepted E before its fence began, so its report covers E. |
| The third replica is excluded | E is on both survivors. |
| L's memory is restored, and it writes another entry at E's position | Its header has less progress than F has seen, so F drops its messages. |

One window grows. A disk that is rolled back *together with its marker* is detected only by a peer that knows of a later write. L now
learns of F's write one crossing after the vote may have left, instead of before. F knows of L's write before, as it did not. The
guarantee was conditional on such a peer already.

The transaction layer sees one new order: a decision can reach a participant before that has applied the prepare. It works in memory
ahead of its log anyway, so the decision's records follow the prepare's in a later batch.

## Tests

Half of the simulator's seeds forward. The fault `interruptForwarding` slows one disk, cuts the leader off at the moment of a forwarded vote,
and then stops it or the follower, with or without the loss of a disk. The replica's own random test counts every forwarded entry as acknowledged.
1,500 seeds passed. Of six mutations, the simulator detected three within 2,000 seeds. Only scripted tests detected a request before the leader's sync, a request to an
excluded follower, and the votes of the wrong batch.

## Result

Servers of 8 vCPUs, with the option switched on and off in alternating windows of 2 s. A cell is p50 / p99 in ms.

| | Off | On |
|---|---|---|
| 3 servers, 70,000 a second | 25.5 / 41 | 25.8 / 41 |
| 12 servers, 400,000 | 23.7 / 39 | 22.6 / 38 |
| The same on noisy hosts | 31.8 / 68 | 29.6 / 83 |
| 12 servers, 800,000 | 39.9 / 82 | 37.8 / 84 |

It takes 1 to 2 ms off the median on twelve servers, nothing off the p99, and sends about 8% more bytes. I expected the prototype's 4 ms. The likely causes, not measured: this
design adds packets where the prototype added none, and the slowest purchases wait for a late follower or relay, which forwarding does not avoid. That does not pay for a second
way in which a commit becomes visible.
