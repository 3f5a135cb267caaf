# A killed `reshard` blocked feeds, snapshots and backups

**Found by** the independent test of the operator's reports, as the remainder of [an interrupted growth](interrupted-growth-stopped-feeds.md).

**Symptom.** Without agents, SIGKILL or a crash of the command's machine, between the first and the last command of a change of the members, stopped all readers of all shards until an operator repeated it.

**Cause.** Only the command gave a logged epoch to the other members.

**Fix.** The leaders finish an epoch that one of them has logged. A leader that has seen a new epoch for 4 s asks the next member, in a ring, until that has it too. If the leader of that member lacks it,
the first polls all nodes and sends the commands of the same planner (`reshard.PlanEpochCompletion`). It begins no change, migrates no slot and deletes no group, so the rest of the goal still needs the command.

| Option | Result |
|---|---|
| The joining shard activates itself | Rejected. The leftover group of a cancelled growth cannot tell that the epoch admits another. A member knows the highest generation, and each command names it. |
| A new message between leaders | Rejected. It needs a format, and a second copy of the planner's rules. |
| Every leader polls all nodes | Rejected. That is 6,912 requests at each start of 48 shards, against 144 in the ring, besides one request to each host. |
| Only shard 0 polls | Rejected. The highest member logs first, so shard 0 would have to poll without end. |

Without an operator the planner needs more proof. A joining group must have the current slot map, because after a migration it may be the empty replacement of a group that had feed entries. A shrink needs the report of each retired group.

**Cost.** No format or message changes. Each node reads its epoch every 2 s. On a TLS cluster of 2 to 5 shards, an export succeeded 5 to 12 s after SIGKILL, also with one host stopped. The backup has a gap of about that length.

**Limits.** A leader of the previous release completes nothing. After an accepted loss during the change, the slot versions can differ, and the command must be repeated.

**Tests.** `TestNodesFinishTheChangeOfTheMembersOfAKilledGrowth` in `internal/ops/cluster`, the scenarios `TestEpochCompletion...`, and the mutation `completion-activates-a-recreated-group`.
