# Adding and deleting groups

**Problem.** [A migration](slot-migration.md) moves rows between groups that exist. Changing the shard count also needs processes, ports and directories to appear and disappear, with or without agents, and across any crash.

| Question | Options | Choice |
|---|---|---|
| Where is the progress? | A plan with migration IDs and phases in the catalog, or only the goal | Only the goal. The plan was designed first, and dropped before it was built: the shards have all progress anyway, and a stateless planner in `core` runs in the simulator. |
| How does a cluster without agents store it? | A file of its own, or the cluster file | The cluster file has the catalog's `Sharding` value unchanged, so one controller serves both. |
| How do processes learn of new nodes? | A new message, or as moves | New nodes start at generation 1 or above, so they spread as moves do. |
| A shard ID is used again | Never reuse one, or supersede the old group | IDs stay dense. The new generation is above all of the deleted group, so directories, machine records and late commands differ too. |
| Who creates a new node's directory? | The agent and `cluster up`, or the node | The node, by one rename, while the file lists `new_groups`. One path covers all service managers. |
| When may the shards hear of a new group? | At its creation, or once its three replicas have joined | Afterwards. No node may create a directory from then on, and until then a cancellation can delete the group although a host is dead. |

## What the tests found

- The controller's model draws goals among its faults. It found a panic after the group of a retiring replica was deleted, and a deletion that listed an instance which the same round had only just assigned.
- Old nodes must lower their memory budgets before the new ones fill. Two at a time took 40 s on a host of 144 nodes, so one in 16 now reopens at once.
- A resharding is no fault for the checker, since a fault without nodes would excuse every failure. During one, a slot may need either owner, and requires neither.

## Under load

One run each, on 32 cores with 24 shards, two feed consumers and a continuous backup.

| Run | Result |
|---|---|
| `reshard-crush`, 8 migrations at once, all nodes started and deleted together. `pass`, 0.05 cores stolen | 52.5 s to 48 shards, of which 30 s lowered memory budgets, and 47.4 s back. The p99 was 187 ms while the nodes started, and 101 to 143 ms in eight seconds of migrations. While the groups were deleted, 123,559 purchases were refused within 4 s. |
| The same with 4 migrations at once, and nodes started and deleted in turn | No verdict, because my timeout ended it. 79 s, and above 117 s back, which misses two minutes. So the limit is 8 again. |
| Ten hot trains gathered on one shard at 150,000 purchases/s. `pass`, 0.02 stolen | The shard was not overloaded: its p99 rose from about 35 to 75 ms. Nine migrations spread them in 55 s, and the last seconds had 41 to 51 ms. Nothing was refused, and the maximum was 326 ms. |
| The same at 220,000/s. `inconclusive`, 0.15 stolen | The gathering overloaded its target from second 45, and ended only after the load, at 134 s. So the recovery was not measured. `reshard-hot-trains` now gathers the trains first. With 25 s for that, the sale began too early, and the run was `inconclusive` again. It now has 60 s. That run did not end within my timeout of 280 s, so the recovery is still not measured. |

I had suspected the reopenings of the latency, but their seconds stayed below 90 ms. A shrink with few rows has no stall at its deletion, so I infer that 72 simultaneous exits and deletions saturated the memory system or the disk.
Nodes are now deleted in turn. Two more runs of `reshard-crush` had the verdict `pass`, and refused nothing:

| Commit | Stolen cores | To 48; back | p99; maximum, ms | Seconds with a p99 above 100 ms |
|---|--:|---|---|--:|
| ce8e7e14 | 0.87 | 53 s; 200 s | 115; 991 | 12 |
| 762e3eaa, where a retired shard's node stops without a checkpoint | 1.79 | 51 s; 66 s | 81; 273 | 5 |

In the first, each of the 72 nodes waited for a checkpoint, which in a smaller run always took its whole timeout of 3 s. That wait, not the limit of 4 migrations, probably caused the slow return in the first table too.
Why those checkpoints were slow is unknown, and so is the cause of the first run's two seconds near 900 ms.

With one shard throttled to a tenth, each migration into it took 9 to 12 s under overload, including up to two failed drains.

`scripts/run-resharding-chaos` passed on nine of the seeds 1 to 10. Seed 1 ran at a load average near 500, and left 8 of 14,431 outcomes unknown for up to 16 s, against a limit of 10. No answer was wrong. On an idle machine, five at a time, all ten passed at ce8e7e14.
The growth was then reopening nodes for their memory budgets while faults paused or cut off their peers, which the checker does not know. A store that lowers its budget in place would remove that risk, and 30 s of each growth.

## Limits

- A shard is the source of one migration at a time, and each scans it twice. Spreading ten hot slots takes nine in a row.
- Without agents, no host confirms a deletion, so the cluster file keeps listing removed nodes on other machines.

## Current behaviour in brief

The shards' logs decide the shard count: commands add a missing shrink to their file,
and refuse one that lacks a growth, or a second resharding while slots migrate. Of two concurrent changes of the count, the logs admit one. `up` deletes a removed node only once the leaders of all remaining shards confirm its removal.

A new shard starts above the clocks at which all others have logged its epoch.

Each shard count has an *epoch*, and a call on all shards fails with an old one.
