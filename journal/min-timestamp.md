# A caller's `min_timestamp`

**Problem.** A shard let clients advance its clock out of a budget of 2^40. Three reads with a large `min_timestamp` moved some clocks further than the
others could follow, the feed reads of a continuous backup were answered as invalid, and the backup ended.

| Option | Result |
|---|---|
| A smaller budget | Rejected. A cut moves the clocks by 2^32, and a caller may pass a timestamp from after it. |
| The leader asks the other leaders, and parks the request | Rejected. It needs a bounded queue in every leader, for a rare request. |
| The session sends a value only if it is at most 1,024 above one that it has seen, and otherwise reads all clocks first | Built. Waiting calls share one round. |
| A spent budget is a refusal that the session retries, never an error | Built, for clients that bypass the SDK. |

A shard that is cut off may have returned the timestamp, and must not block calls to the others. So after 500 ms without its answer a value [near the known clocks](bugs/min-timestamp-on-several-shards.md) is sent unchecked,
under the budget. A client that writes the binary protocol itself can still spend that budget, which [snapshots no longer need](bugs/spent-clock-budget-refused-snapshots.md).

Two other inputs of a caller reached the clocks unchecked: the clock in a `Fetch` token, which `Validate` advances the shards to, and the timestamp in a feed cursor.
The session also took both for timestamps that it had seen, so one damaged token turned its check off for good. The token's clock is now checked like a `min_timestamp`,
and a cursor is compared with the clocks that opening a feed reads anyway.
