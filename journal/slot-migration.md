# Slot migration

## Problem

The shard count is fixed, and nothing can separate popular trains that hash to one shard. Both need slots that change their shard while tickets sell.
This entry covers the shards' side. [Rerouting](rerouting.md) covers stale maps.

**Only rows migrate, never a transaction in progress.** Prepare records, decisions, attempt IDs and feed chunks belong to a shard, so two-phase commit and feed cursors do not change.

| Option | Verdict |
|---|---|
| Copy, replay the changes, pause, switch | Chosen. The changes are durable, so no change of leader restarts a copy. |
| Split and merge Raft groups | Each replica is a process with its own store, so a merge or a hot slot needs the copy anyway. |
| Prefix stored keys with their slot | A slot becomes contiguous, but a scan merges 85 ranges on each shard, and every store needs a rewrite. |
| Migrate prepared branches | Needs forwarded decisions and queries. It saves only the wait for a transaction in doubt. |

## The map

Each slot has an owner and a version, which is the ID of its last migration. The shard count has an epoch. Maps merge by the higher of each, so any process can learn from any other.
A merge fails if one version has two owners, because taking either could hide a slot with two.

A map without migrations has no table, and uses the formula of the earlier formats. A table has 8 KiB of owners, which a node that wakes with cold caches would have to load.

A shard keeps the slots that it owns apart from its map. Otherwise a target that merged the source's map would serve slots before it had their last changes.

## The load of a slot

| Option | Result |
|---|---|
| Count where a key's slot is already computed | Not built. It is exact, but needs four call sites, and counts a member twice when it becomes a branch. |
| Take the slot from the lock table's hash | Wrong for a key with a tag, which is the usual hot key. |
| Sample the lock table's lookups | Chosen: one in 64, at random intervals. A fixed interval could select the same key of every purchase. |

## The copy

The store is in key order, so a copy and a purge each read all of it, and filter on the storage worker.
The first filter made omitted rows look like tombstones, whose count starts a compaction. A page also needed a bound on omitted bytes, since its row limit no longer ends it.

Every replica of the source derives an *outbox* of the slots' changes as it applies batches. The target copies pages from any replica, and then the outbox from its start.

| First plan | What was built, and why |
|---|---|
| The source trims the outbox behind the target's cursor | No trimming. The target reads the outbox only after the last page, so it is at its largest before anything could be trimmed. The source cancels at 8 GiB. The first limit, 1 GiB, would have ended every copy of more than 13 minutes at full load (260 bytes a purchase). |
| Chunks have sequence numbers | A chunk's key is its byte offset, so one number gives the outbox's size and the target's lag. |
| One chunk for each batch | A chunk also ends at 128 KiB. A small batch can write megabytes through staged values. |
| A record kind for each step | One record replaces the whole state, and is also its metadata. |
| A purge deletes the migration's slots | It deletes all that the shard does not own, so source and target share it, and a wrong phase cannot delete served rows. |

## Convergence

With orders of 4,000 bytes, [a migration never ended](bugs/migration-never-ended-beside-large-orders.md). Both the copy and the read of the outbox must be finite.

| Option for the copy | Verdict |
|---|---|
| An end key | Orders, outcomes and holds each have their own point of appending. |
| Omit rows with a later version | Needs a logged clock, and still scans the appended rows. |
| One view for each replica that serves pages | Chosen. Any state after the export record is correct, so no message changes, and the event loop no longer copies the write buffer for each page. It closes when idle for 10 s, and after a twelfth of `erasure_time`. |

| Option for the outbox | Verdict |
|---|---|
| A fixed rate, 6 MiB/s | The earlier rule. Any fixed rate has a load that exceeds it. It remains the minimum until format 7, for [earlier sources](bugs/target-never-caught-up-with-an-old-source.md). |
| Always 1 MiB for a pull | Not built: it would delay the target's transactions also after a slow trickle of writes. |
| Four times the writes between two pulls | Chosen. Only the source knows them, and earlier targets accept a larger answer. |
| Freeze in spite of a backlog | The pause would have no bound. |
| Admit three quarters of what the target has read, after a slack of 32 MiB | Chosen as the last resort. It ends 2 s after the target's last progress. |

Two shards on 4 shared cores, with orders of 4,000 bytes, and a migration of 2,001 slots after 5 s. Single runs, at a load average of 60 to 120:

| Purchases/s; seconds of load after the command | Before | After |
|---|--:|--:|
| 5,000; 40 | 10.3 s | 4.1 s |
| 7,000; 40 | 67.0 s | 6.2 s |
| 8,000; 25 | 50.0 s | 27.8 s |

At 8,000 the copy took 5 s, but the target, with its own 16 MB/s, then pulled only 7 to 28 MB/s. 183 of 240,000 purchases failed, and the migration ended after the load.
The throttle needs up to four times as long as the target takes to read the backlog and the slack. Overlapping a pull with the log round gained little there (29.6 and 27.4 s without it).

## The handover

The source freezes the slots in memory, waits until none of their lock entries is in use, and logs the release. That one rule covers branches, members, own attempts, outcome rows, loads and unapplied writes.
Requests on frozen slots are refused, because a queued prepare would keep its locks on other shards. A drain that takes 200 ms ends, and the slots serve for 500 ms before the next.

The target takes the maximum of the source's clock, minimum ID time and delta count gap. Hold clocks allow no maximum:

| Option for a hold's second deadline | Verdict |
|---|---|
| Ignore the source's hold clock | A hold expires early if the target's wall clocks are ahead, and late by a whole timeout if its hold clock has lost time in a restart. |
| Take the higher clock | That shortens the target's own holds. |
| Rewrite the rows | Needs a scan within the pause. |
| An offset for each slot | Chosen. A slot's clock stops during the pause, so holds are only late, and by that much. |

## Who drives it

The first plan had the controller number each migration, store it in its catalog, and call both shards. It was replaced before it was built.

- The source offers its applied export to the target. So the two cannot disagree about the slots, a migration is one command, and it ends without a controller.
- An ID need only rise for each shard and slot, so nobody issues them.
- `reshard.PlanStep` derives the next commands from the shards' reports. The simulator runs the same function with lost reports, deposed leaders and commands that are 2 s late.

Without state, a late command could give one epoch two shard counts. So the count is fixed before any shard hears of it: by the existence of the new groups, or by the retirement of the highest shard. Neither can be undone.
A shard first retired as soon as it had no slots. A removal that then waited for a dead consumer or a snapshot could not be cancelled, and blocked every later goal.

| Option | Verdict |
|---|---|
| Return a retired shard to service | A late command of the removal can still arrive, so that needs a further epoch, and the shard must join the feeds again. |
| A role before the retirement that can be undone | It would differ from an active shard only in deciding no transaction. |
| No shard without slots decides one, and the planner retires none that is still needed | Chosen. The wait takes place among ordinary members, so a cancellation undoes nothing. |

A snapshot or backup that opens between the retirement and the epoch, which is about a second, still delays the deletion, and a cancellation with it.

The plan also had a removal wait until a *remaining* shard had an acknowledgement past the retired one's last entry. Reports from different moments might never show that.
The retired shard now waits only until it has no feed chunk, and the remaining ones inherit its checkpoints.

## Accepted losses

A lost release gives a slot two owners, and a lost adoption none. The plan had `force-rejoin` pass a map to the leader. But a history can also begin by a replaced host, and a command could forget it.
So the first leader of a history asks all other shards for their maps, and serves nothing until they have answered. It then raises its slots' versions, because clients may have a release that no log has.

Random losses during migrations failed 5 of the first 300 seeds. 5,000 seeds found these causes:

| What the loss had taken | Effect | Rule |
|---|---|---|
| The epoch, on the only earlier member | It asked nobody, and kept all slots | It also asks the members of its hint, which comes from the cluster file. |
| A growth and a removal, on the only shard | The next growth reused an epoch, which hints outranked | It takes the hint's epoch. |
| The format record, while the third replica stayed absent | It served in format 5, without asking | A leader in a later history raises the format without that replica. |
| A release that an epoch's map had already spread | The source dropped the slots, and the target canceled | An epoch is logged only with a map whose releases are all adopted. |
| The end of a canceled import, and a later adoption of some of its slots | The purge of that import deleted them | An import ends if any of its slots has a later version. |

The price is that the shard waits for all other leaders, also in a cluster that has never migrated a slot. That stays, because no cheaper proof is safe. Its own log may have lost the first migration,
and a cluster file without `sharding` may be an outdated copy. A flag that all shards log before the first migration would let one answer suffice, but adds a step to every goal for a faster recovery from two faults at once.

Two losses between a release and its adoption need [three more rules](bugs/two-losses-during-a-handover.md).

## Evidence

A model of the protocol had 29 mutations. `migration_mutations.go` has those of the handover and of membership, and `routing_mutations.go` those of stale maps.
Two cannot be written here: own attempts have no drain rule of their own, and a replica that has not applied the export does not know which slots a page needs.

## Cost

Instructions for each purchase of `BenchmarkPurchase` (Cachegrind, 181,000 less 131,000 iterations, without profile-guided inlining),
with no migration running:

| Build | Instructions |
|---|--:|
| Before, 4 runs | 49,335 to 49,426 |
| After, 3 runs | 49,691 to 49,750 |

About 200 of the difference are `Map.GetShard` and `SlotSet.ContainsKey`, which the compiler does not inline, and about 40 the sampling.
Cache misses were not measured.

## Rate

4 to 8 to 4 shards with a sixth of `crush`'s rows at 16,700 purchases/s, which gives each shard the load of 24 shards at 100,000/s. Two migrations ran at once, with two feed consumers and a continuous backup.
Other work kept the machine's load average above 60, so these are single runs, and their latencies are no figures.

| Pause after a page | Growth | Removal, 40 s later |
|---|--:|--:|
| That of a client's large write: 5 times its latency, up to 50 ms | 24.8 s | 57.8 s |
| A fifth of that while no transaction is queued (chosen) | 21.2 s | 24.3 s |

A source may begin its next export once it has deleted its outbox, and one purge then follows the last. That saves one of the two scans of each further migration.

A new shard has no transactions, and never pauses. In the first run, the eight handovers took 9 to 189 ms from the freeze to the applied adoption.

## A saturated shard

A migration into or out of a saturated shard ended only after the load. My guesses were a drain that always timed out, and an outbox that grew faster than it was read.
A trace of six throttled shards (`slow_cpu` at 0.2, 30,000 seat purchases/s) showed neither: the copy took 24 s for 1 MB of rows, in pages that mostly had one row or none.

A page ended once the event loop had copied 128 KiB of the write buffer, *before* the filter of slots. Each page costs a log round, which was 150 ms. So the copy passed about as many bytes a second as the shard appended orders.
The event loop now skips other slots' records, up to 16,384 for a page. A purge had the same limit.

The second guess was a real limit too: one pull of 128 KiB in 150 ms is 0.9 MB/s, and half a shard's slots write 0.5 MB/s at 100,000 purchases/s on 24 shards. Pulls of the outbox now grow with their duration, to 6 MiB/s and 1 MiB.

That run also fell from 30,000 to about 5,000 commits a second, beginning 10 s before its first freeze, while other work had saturated the machine. So it does not show whether a migration contributes to such a collapse.
One freeze took 0.9 s, and the hot slots commit nothing during one.

## Current behaviour in brief

The target copies the rows, and then the *outbox* of their changes. In the handover, the source *freezes* the slots
and logs their *release*, and the target logs their *adoption*.
