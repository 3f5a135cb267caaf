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

## Limits

- A shard is the source of one migration at a time, and each scans it twice. Spreading ten hot slots takes nine in a row.
- Without agents, no host confirms a deletion, so the cluster file keeps listing removed nodes on other machines.
- `erasure_time` does not cover the leftover copy of a cancelled move once its shard is removed.
