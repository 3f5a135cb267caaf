# Fault injection against real processes

## Problem

A pass means something only if the faults happened. Schedules overlap (`chaos.yaml` skews clocks and resets connections
on nodes that other faults have killed or paused), a restarted node forgets its injected faults, and three fault kinds
must stay within the fault model of one replica with lost data per shard.

## Choices

**State is computed, not undone.** The obvious design gives each fault a `do` and an `undo`. It fails on the first
overlap: the end of a short pause would resume a node that a longer one still holds, and a restart would drop the
workload's latency. Each node instead has a list of active injections, and one function brings the process into the
state that the list implies.

**Evidence comes from the node.** A successful call proves only that a setting was stored. The nemesis compares counters
of dropped messages, delayed syncs, failed writes and detected corruption before and during the fault. One node of the
target is enough, because a follower that is cut off from other shards may have no such traffic.

**Reachability is decided when the answer arrives.** An injection enters a timeline before it acts and leaves it after it
is undone, so the answer for a past interval is final. Deciding afterwards would need the shards and times of every
request, about 1 GB for 30 million.

**A refused transaction waits for the whole timeout** in the stall measure. Otherwise a shard that refuses everything
promptly would have almost no waiting time, and its outage would not show.

**The copy for `restore_old_disk` is taken under SIGSTOP,** with hard links for the immutable tables. A copy of a running
node could be a state that no crash produces, and would test corruption instead of a valid old disk. `corrupt_disk`
therefore replaces a file instead of writing into it.

**Corruption must not outlast its recovery.** A damaged table is noticed only when its block is read. If that came after
the shard's next wipe, two replicas would have lost data. Recovery therefore includes a digest, which reads every row.

## Mistakes

- I first kept the nodes of a target connected to each other in every scope. On 6 shards, `random_leaders:6` with
  `scope: other_shards` then cut nothing, and the evidence check made the run inconclusive. On 48 shards it would have gone
  unnoticed as a weaker fault. A scoped partition now cuts each target node from the whole scope.
- `reset_connections` on a node that was still opening its files ended the run. A schedule of 13 overlapping repeating
  faults found that at 39 s.
- An error of the nemesis was reported only after the streams had ended.

## Results

One run each, on a shared and loaded 32-vCPU machine, before the fixes in `bugs-workloads.md` were complete.

| run | verdict | longest resolution after healing | longest stall |
|---|---|---|---|
| `chaos.yaml`, 48 shards, seed 1 | pass | 3.4 s | 3.0 s, after the power loss of all nodes |
| `chaos.yaml`, 6 shards, seed 2 | pass | 1.6 s | 0.9 s |
| `zone-failure.yaml`, 48 shards, full dataset | pass, all 3,594,415 committed | no unknown outcome | 546 ms |
| 13 overlapping repeating faults (221 or 222 in 90 s), 4 to 8 shards, 8 seeds | pass | 1.1 s | 1.7 s |

Four of the last row's runs kept only 200 KB of log, and used backups, TLS, relays, or a fixed concurrency mode.

## Current behaviour in brief

Each fault must show this evidence that it took effect:

| `kind` | evidence |
|---|---|
| `kill` | A process that answered has ended. |
| `pause` | A status request stays unanswered. |
| `power_loss` | As for `kill`. |
| `wipe_disk` | The node reports an empty start. |
| `restore_old_disk` | The node's log had grown since the copy. |
| `corrupt_disk` | The node reports corruption. |
| `destroy_host` | `max_time_to_full_redundancy_ms` |
| `reshard`, `migrate` | It completes. |
| `slow_disk` | Delayed syncs. |
| `slow_cpu` | The node has counted SIGCONT signals. |
| `full_disk` | Failed writes. |
| `partition` | Dropped messages. |
| `delay` | Delayed messages. |
| `packet_loss` | Lost packets. |
| `bandwidth` | Limited bytes. |
| `reset_connections` | Closed connections. |
| `clock_skew` | Shifted clock readings. |
