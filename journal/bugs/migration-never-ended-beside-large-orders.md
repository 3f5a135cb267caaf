# A migration never ended beside steady writes of large orders

**Found by** the independent test of limits.

**Symptom.** With 6 MB/s of orders on each of two shards, a migration of 30 MB ended only after the load. A lasting load would have filled the outbox, and repeated the migration forever.

| Cause | Fix |
|---|---|
| Each page read the current rows, so the copy followed the orders and outcomes that UUIDv7 IDs append. | A replica serves all pages from one view of its store. |
| The outbox was pulled at a fixed 6 MiB/s if pulls were slow. | The source, which knows its writes, answers with four times as much, up to 1 MiB. |
| Clients could write faster than any pull. | The source then admits only three quarters of what the target has read. |
| After one timeout, the target read the outbox from a follower for as long as it had a backlog, unseen by the leader. | Each offer directs the pulls to its sender. |
| A paced copy of a large shard could outlast the outbox's 8 GiB. | Pages grow with the outbox, and lose their pause. After an overflow, the next export has half the slots. |

**Cost.** No record or message changes. A view keeps replaced tables during the copy, as a backup does. Requests on migrating slots wait, and may be refused, while
they write more than the target can pull. [The design](../slot-migration.md#convergence) has the figures.

**Test.** `handover_convergence_test.go` in `internal/tester/scenarios`, with five mutations, and `TestExportAfterAFullOutboxHasFewerSlots`.
