# Independent check of the promises

## Problem

The tester shares its model, its checker and its authors with the store, so a wrong assumption could be in both. This check was written from the brief and the manual, by a model that wrote none of the store.
It uses the Go SDK, the API, the command line and the administrative endpoints, and nothing of the tester. It is not part of this repository. [Earlier checks](earlier-independent-checks.md) covered formats 1 to 4.

## Method

A run starts real processes, and records every call while faults overlap and operations run. Calls go through three SDK clients, JSON, gRPC, batches, streams and a gateway, and through new clients that have only the initial cluster file.
They race with duplicates, reuses of their ID, `ResolveOutcome` and short deadlines. The checker replays all commits in timestamp order on its own model, compares every answer with that replay, and requires
conflicts and real time to form no cycle. A wrong timestamp can cause a false alarm, but no pass.

| Dimension | Values |
|---|---|
| Cluster | 1 to 14 shards on 3 or 6 initial hosts. Loopback, or a network namespace for each host, with TLS, relays and the other settings of several machines. With and without agents. |
| Operations | `reshard` in both directions, `migrate`, `reshard --cancel`, `add-hosts`, `remove-hosts`, `replace-host`, replacement by agents, and the rolling upgrade from format 5 to 6. A third of the resharding commands are killed and repeated. |
| Processes | Kills, SIGTERM, pauses, reboots and power losses of a node, a leader, a shard, a host, a zone or all. Killed agents and gateways, paused clients. Hosts that run a fifth of the time. |
| Disks | Wiped, older, corrupt, slow and full. A zone that is rolled back with its markers. Two lost stores beside their logs. |
| Network | Partitions in one or both directions, single links, dropped packets between two hosts, narrow and lossy hosts, resets, and delays between shards only |
| Handovers | A fault that waits for a phase of a migration, and then hits its source, its target or both |

Two configurations run agents, the upgrade, destroyed hosts, resharding, a continuous backup and the faults together. A run counts only if each of its operations has completed, and if the counters that it requires,
such as members of groups, barrier reads or relayed segments, are not 0.

## What is checked

| Promise | Check |
|---|---|
| 1. Serializable and durable | Each exact read, each read of a committed `Transact` and the final scan equal the replay, with their versions. No cycle. The three replicas of each shard end with one digest. |
| 2. Atomic, within bounds | Every guard of a commit holds in the replay. Claims and releases of each bit alternate. A hold has one end, not before its timeout, which reverses its additions, claims and held puts. |
| 3. Refused or resolved | A request that was only refused has no effect. Nothing commits without a majority. `unknown` resolves within 10 s of healing. |
| 4. At most once | All final answers of an ID agree, with their selections, and one is no duplicate. |
| 5. True rejections | The named guard fails at the rejection's timestamp, and can have failed during the request. For a choice, the exact search fails. |
| 6. Isolation | Probes commit while only other shards have an outage. After the first resharding, only while no shard has one. |
| 7. Clocks | The above with wall clocks up to an hour off, in one configuration with `outcome_retention` |
| Choices | A selection fits its request. `add_first` skips only exhausted keys, and result bounds hold, in the replay and in real time. Stored selections equal the outcome's. |
| Scans, bounds | Each row is one that real time permits. Bounds are exact when idle. |
| Snapshots | Rows and holds equal the replay at the snapshot's timestamp, which respects real time. |
| Watches | Positions and versions never decrease, also across servers. Each row is committed, and under a prefix whose writes are totally ordered, so is each state. All readers reach the final state. |
| Feeds | Complete, once, in order and with resolved operations. They continue a snapshot, and an expired one has no gap. |
| Backup | The last restore point, restored onto two shards, has the final rows. |
| Processes | No node, agent or gateway panics or exits by itself. No lock, branch or hold remains when idle. |

## What is not

- Separate machines, more than 14 shards, more than a few thousand commits a second, and runs above a few minutes. The stores are small, so most migrations take a second or two.
- Accepted losses, a lost catalog, and a host that is destroyed while another replica is excluded or rejoining. With agents, no single disk is wiped or corrupted.
- Restore points before the last, the outcomes and feeds of a restored cluster, and object storage.
- Upgrades from released binaries: the format 5 binary is this source with the tag `previousformat`. The rollback by agents.
- The Node.js and Python clients, imports, erasure, tokens, reverse scans, a watch's `staleness`, and latencies below the limits above.
- Reordered packets, because the kernel has no `netem`.

## Results

The whole set has 27 configurations, 15 of them with resharding, and runs eight at a time. It ran twice with real syncs, on a machine of 32 cores that other work kept busy.

| Commit | Load average | Time | Commits | Faults | Violations |
|---|--:|--:|--:|--:|---|
| `101734e1` | 240 to 440 | 393 s | 1,930,534 | 540 | One rejection, five holds that expired over 5 s late, and one refused probe |
| `98908681`, before its last rebase | about 140 | 358 s | 1,970,944 | 541 | None |

No commit was lost or applied in part or twice, and no read, snapshot, watch, feed or backup was wrong. The rejection is the third finding below.
Two late holds were behind a host whose link had 1 or 8 Mbit/s, and three in a run in which the machine's own syncs stalled for 14 s in all. The probe was refused as `disk_full` 6 s after two full disks of its shard
had space again, at about the time of a change of leader. We did not find the causes of those six, and the second run had other seeds.

About 80 earlier runs, on the commits from `bb122947` on and partly with their data in memory, found the first two bugs.

### Findings

| Finding | State |
|---|---|
| A put with selections [crashed the leader](bugs/stored-selections-panicked-on-a-long-transaction.md) if a choice came late in its transaction. | Fixed |
| A rejection had a timestamp [below its `min_timestamp`](bugs/rejection-below-min-timestamp.md). | Fixed |
| A claim was [rejected](bugs/resumed-claim-kept-a-failed-search.md) with `no_candidate` at a timestamp after the release of a seat that fitted. | Fixed before the second run |
| A shrink waits for an instant without an open snapshot on the leaving shards. Overlapping snapshots delay it without limit, and an unclosed one by a minute after each change of leader. | The command says so, and can be cancelled. The load stops opening snapshots 4 s after a shrink begins. |
| Without agents, `replace-host` is refused if the host died while `reshard` created groups, because those have never formed. It advised `--accept-data-loss`. | Fixed: it advises `reshard --cancel`, which worked in a run aimed at that moment. Agents recovered by themselves in another. |

Reading the migration, the rerouting, the feeds' epochs, the barriers, the groups and the log tails found no break. We looked for a write that bypasses the outbox, a purge of adopted rows,
a member's address or a feed's sequence that is reused with a shard ID, a deposed source that answers a barrier read, and a log tail of a lower term that wins an election.

## Can the checks fail?

Each of 41 single changes to a real record fails the check that it targets. Of 22 mutations built into real nodes, 21 were detected: all 12 of migrations and routing, all 5 of choices, all 3 of groups, and 1 of 2 of watches.
One of them, `member-selects-reserved-bits`, also left the cluster unavailable, which alone fails a run. `watch-goes-back-at-lagging-replica` was **not** detected in three runs, so this check is no evidence for that rule.

Six passed their first run. The load and the faults were extended for three of them:

| Mutation | What detected it |
|---|---|
| `scan-ignores-ownership` | New clients with the initial map. A busy client learns of a migration from a commit before it scans. |
| `handover-omits-clock` | Uneven commits on single shards, without barriers. Any other load keeps the clocks together. |
| `cut-ignores-members` | A delay between shards only, so that a client's rounds overtake a decision. It caused one wrong row, in the fourth run. |
| `handover-precedes-last-changes` | The configuration with pulls of 4 KiB. Otherwise the last pull has all changes. |
| `member-reserves-foreign-key`, `removal-ignores-feed` | A second, longer run. One run can miss such a defect. |

## Wrong guesses

- We expected the first bug in resharding. All three are in code of a cluster that never reshards. The crash needed only an unusual request: the tester's transactions are shaped like purchases.
- Seven runs missed time limits at once, and looked like a collapse. Other work had slowed the disk's syncs to 150 to 300 ms, and later to seconds. A run now measures the machine's own syncs, and reports them without excusing anything.
- On that disk, with `exclusion_timeout` at 1 s, replicas excluded each other every few seconds. One run destroyed a host just then, and its shard [waited](../docs/guarantees.md#a-reboot-while-one-replica-is-down) as documented.
  Without its outcomes the replay was meaningless, so that run is inconclusive. Those configurations now use 2 s.
- Holds expired up to 15 s late while a host ran for 100 ms of every 500. The manual promises their time only with CPU time, so such a host now counts as an outage for the time limits.
- The harness itself deleted a replacement's directory, and restarted an agent during a power loss. Both looked like failures of nodes.
