# Snapshots

## The problem

A reconciliation by `Scan` during sales was off by 146,100 cents and 7 seats. A backup's cut is exact, but it needed the admin token, for good reasons. Its client
chooses a timestamp up to 3 x 2^61 and moves every clock there, holds all answers for up to 1 s as often as it likes, can take all four
slots or close another's cut, and reads the outcome rows.

## Options

| Option | Result |
|---|---|
| Multi-version rows | Not built. Every write would pay, and a hot counter has hundreds of thousands of versions a second. |
| A node drives the cut for the reader | Not built. The SDK talks to the leaders, so this needs a second coordinator between shards, and a node would still have to limit its callers. |
| The reader drives the cut, and each leader limits it | Chosen. The session code of backups is reused, and the simulator runs it. |
| Callers at about the same time share a cut | Not built. A close can arrive at any node, so it needs leases that survive a leader change. Readers share by ID instead. |

A reader's cut is one whose timestamp has bit 14 set. That needs no new record, every replica can tell the two kinds apart, and
authorization is a test of the request. The ID of a snapshot is the cluster ID and that timestamp, so no node or gateway keeps state.

| What a reader could do | Limit |
|---|---|
| Exhaust the clocks | Its advance is an ordinary `MinTimestamp`, under the budget of `cuts.md`. The distance is 2^23 instead of 2^32, or 256 snapshots would empty that budget. |
| Hold answers | 250 ms or four vote delays at once, and a token bucket that charges 50 times the duration of each hold. |
| Make replicas copy their write buffers | The same bucket charges 500 ms for each cut. |
| Keep files and memory | Four cuts, a minute without a read, an hour in all. A new leader restarts both times. |
| Block or close a backup | Separate slots and page queues. The read role cannot name a backup's timestamp. |

The older snapshot reads (`snapshot-reads.md`) have no such budget: a reader that arms and advances them without end can delay answers by 20 to 100 ms.

## What turned up

- The short distance leaves 128 timestamps to choose from, so two readers can choose the same one. The loser's cleanup would close the winner's
  cut, so a cut now has an owner.
- "No replica has the cut" cannot be established while one replica is down, and an expired snapshot would look like a timeout. A serving leader whose
  clock has passed the cut knows that it is closed, and says so.
- Followers apply a close up to 50 ms late, and would serve reads after `CloseSnapshot` had returned. The close now goes to them too.
- The rows alone do not balance while holds are active: their seats have left the stock and are in no order. Hence `ScanHolds`.
- A snapshot must be renewed on all shards, or a scan of one shard after another would lose the last.

## Checking

A snapshot has no outcome rows, so the checker takes its timestamp as the claim of which commits it has. It then checks that claim
as for a backup, adds that no commit began after the opening, and compares the rows and the totals. An audit of the full dataset records only its totals.

## Cost

One run of `workloads/audit.yaml` on 144 nodes, extended to 45 s with the audit at 20 s, on 32 cores that other work shared: the audit of the 38M rows and
the orders took 28 s and balanced, beside 249,600 purchases a second. The median of the buyers' p99 in each second rose from 52 to 58 ms, and its mean from 51 to 66 ms.
The second of the opening had 111 ms. That machine's noise is as large as the effect, so this does not establish a bound. `VisitRows` reads four shards at a time;
fewer would trade the audit's duration for latency, and were not tried.

## Current behaviour in brief

A user's [snapshot](../docs/data.md#snapshots) is a *reader's cut*. Because the read role may take it, it has no outcome rows, and each leader limits it.
Any client can advance a clock past the timestamp that a reader has chosen, so a repeated attempt takes the highest threshold of its arm round instead.
A restarted leader may not know a snapshot's age, so a follower asks it to close one that is an hour old.

Followers serve a snapshot once the leader has confirmed that it is open. Once in 5 s, a client's read also renews it on all other shards, and its concurrent reads wait up to 1 s for them.
