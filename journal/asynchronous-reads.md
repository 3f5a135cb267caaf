# Reads off the event loop

One `Read` of 4,000 cold keys held a leader for 1.7 s and caused two elections, and a scan over deleted rows did the same.

## Rows

| Option | Result |
|---|---|
| A new verdict of the lock table | Rejected. A request that waits for the disk would sit in lock queues, and delay requests whose rows are cached. |
| Look up every key before handling a message | Chosen for reads. It doubles the lookups, which purchases should not pay. |
| Load after building the claims, before acquiring them | Chosen for transactions. The entries are already pinned, so cached rows cost nothing extra. |

A request is evaluated only once all its rows are in memory, so to the protocol the wait is a network delay. The one new race is a blind
write during a load: the store does not have it yet, and the loaded row must not replace it. The mutation `load-overwrites-later-write` covers that.

A new leader loads the rows of its prepared locks before it serves. One blocking read remains: the old value of an uncached row that a
blind write replaces while a cut is armed.

## Pages

Pebble skips deleted keys inside one call of `Next`, and its limit is a key, not a count. `ScanInternal` exposes tombstones, but needs a
snapshot and internal types. Sleeping in the `SkipPoint` callback paces the skip but does not bound it. So that callback counts keys and
then lowers the limit in place, which Pebble reads again for each key. `TestPageAmongDeletedRowsVisitsABoundedNumberOfKeys` fails if a
later version copies it. A page can then be empty, and the session continues from its next key.
