# Erasure

## The problem

No time could be stated after which a deleted row is gone. On an idle cluster it stays forever, in four locations.

| Location | Why it stays | Remedy |
|---|---|---|
| Log segments | They are recycled without being cleared, and only when the log needs space. | A segment older than one step takes no more frames, and is removed instead of recycled. |
| The last log entry | Recovery needs its term, and it may be the deletion with its key. | The leader logs an empty batch 64 times in the erasure time. That also drives the removal of segments. |
| Tables | A compaction starts only after 9 to 14 checkpoints, and covers only some tables. | A full compaction in each step. |
| Pebble's manifest | It names the first and last key of every former table, and is replaced only at 128 MiB. | `MaxManifestFileSize` of 1. Pebble still waits until the edits exceed a snapshot, and keeps one predecessor, hence two more steps. |

`Compact` over the whole key range is not enough. It never rewrites a table of the last level that nothing overlaps, and an ingestion puts a checkpoint
there, tombstones included. A deletion of range keys, which the store does not otherwise use, overlaps every table and affects no row.

## Options

| Option | Result |
|---|---|
| Wipe each replica in turn, and let it copy a snapshot | Not built. It is complete by construction, but lowers the redundancy and needs an operator. |
| Encrypt each row, and discard its key | Not built. The keys then need the same erasure. |
| Compact only the ranges with deletions | Not built. Replaced values count too, and hashed keys spread over all tables. |
| Every replica rewrites everything periodically | Chosen, and off by default. At a week it costs less than one rewrite a day. |

`TestDeletedDataLeavesAllFilesOfAnIdleCluster` searches every file of a cluster for the deleted bytes. With `erasure_time=3s` they were gone after 1.4 s.

A rewrite takes Pebble's only compaction slot, so checkpoints accumulate meanwhile. The pacing then speeds it up. This is not measured on a store of many gigabytes.

## Migrations

The outbox of a source has every value that its slots get during the copy, and a target has rows that the source has since deleted.

| Option | Result |
|---|---|
| Rewrite the outbox without replaced values | The key of a deletion must stay until the target has it, and so must the target's copy of the row. |
| Read the outbox between the pages, and trim it | Not built. A slow copy could then outlast the limit, but an unreachable target needs the limit anyway. A page must then wait for a replica that has reached the target's offset, and an import that an accepted loss has set back needs the trimmed chunks. |
| The source cancels an export with an outbox after a twelfth of `erasure_time` | Chosen. The files need four sixths and two rewrites of an eighth, which leaves a twelfth. The planner begins the migration again. |
| A target without answers cancels its import | Loses rows: the source may have released the slots, and would take the cancellation for an adoption. |
| It resets its cursor, and deletes the rows | Chosen. The source keeps the rows and the whole outbox until the adoption. |

The age is logged as a wall clock, because frequent changes of leader would otherwise reset it.

## Current behaviour in brief

Checkpoints and rewrites stop yielding to commits as they become late.

A leader's timeout for a state transfer without progress doubles with each installation that outlasts it and completes, until the follower has caught up.
