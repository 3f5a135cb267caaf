# The logs decide which shards exist

**Problem.** Without agents each host and each operator has a copy of `cluster.yaml`. Independent tests lost a shard in three ways: with a copy from before a growth, with a copy that had cancelled a growth which another copy finished, and with two concurrent commands.

| Question | Options | Choice |
|---|---|---|
| What does a command do with an outdated file? | Rebuild the file from the nodes, or refuse | Rebuild it after a shrink, and otherwise refuse. The logs have the shard count, but no data directories. I first refused always, and then the loss of the one machine with the file of a shrink blocked its replacement. `status` and `finalize` write no file, so they follow the groups that the nodes know, and refuse only if the logs have more. |
| Which `next_generation` does a rebuilt file get? | One for each skipped epoch, or that of the nodes | That of the latest file of any node, plus the shrinks that it lacks. I first counted epochs, but a growth has an epoch and no increment, and a cancellation has the reverse. |
| And `up`? | Refuse, or start | It starts the listed nodes of current shards, because those may need them, and then fails. |
| No leader answers | Refuse, or proceed | Proceed, and delete nothing. Otherwise a stopped cluster could not start. But any replica's applied epoch refuses a file that lacks a shard. A shard count without its epoch would let a lagging follower refuse a current file. |
| What excludes a second resharding? | A lease on the nodes, a new log record, or the order of the existing records | The order. A lease can expire under a paused command, so it is no proof, and a record would protect only finalized clusters. |
| Which log decides? | That of shard 0, or that of the highest member | The highest member. Shard 0 was my first guess: it makes the count of an epoch unique, but cannot know of a concurrent retirement. The highest member logs either its retirement or the epoch of a growth, and refuses the other. |
| Does a cancellation fence the new groups in the logs? | Yes, with an epoch, or no | No: it would outdate the file of every host, for a growth of which no shard has heard. So another copy can still finish that growth, and the deletion must ask. So must a node, before it takes the generation of a repeated growth from a file. |

**Evidence for a deletion.** The file has the logs' epoch, and either the leaders of all members omit the shard, or the shard is a member again and a later instance of the same replica has its data. A leader counts only if a majority has its term, and if it is not verifying an accepted loss. The poll is repeated after the processes have stopped.

## Every deletion of a replica's files

| Files | Evidence |
|---|---|
| A node of a removed or never admitted group | As above, with and without agents |
| A former instance, by an agent | All three current replicas report that they have rejoined |
| The source of a move | Its destination has taken over |
| The leftover of a move or a restore | The current instance has rejoined on other files, or the leaders of all members omit its shard |
| A replaced catalog | Its successor has committed a document. Before, the agent's cache sufficed. |
| An incomplete copy, a staged directory of a new node, a catalog without a cluster file | No replica has run on them |

## Limits

- A growth is invisible to the logs until its nodes have started. `remove-hosts` with another copy can finish in that time, and the growth can then still admit nodes on the removed hosts. From then on, every command refuses the first copy.
- A deletion that coincides with the admission of the same group by another copy can remove replicas of a shard that has no slots yet.
- The file of a repeated growth passes while all three replicas of the admitted shard are down, and shard 0 has no leader that knows their generation. It then starts an empty group, which gets no slots, and of which `status` warns. The admitted group keeps its files.
- Commands and nodes of the previous release do not take part in the decision by the highest member.
- If two concurrent growths on loopback addresses share a group, its nodes run in the directory of the command that started them first, which may be the one that loses. Eight pairs of concurrent commands on three shards each left all rows and a working export.
