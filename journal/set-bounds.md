# Changing only the bounds, or only the value, of a counter

**Problem.** `put_counter` replaces the value and both bounds. Changing a limit during sales overwrote concurrent purchases,
unless it went through `Transact`, and `put KEY 550 --counter` dropped the row's `max`. The options were compared by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Which lock does `set_bounds` take? | Exclusive. Escrow granted each pending addition against the old bounds, so it waits for them. | A delta lock for wider bounds: whether they are wider depends on the row, and an addition that used them would depend on an undecided transaction. |
| Which version follows? | A new timestamp and a count of 0, as after a put. | Counting it as an addition: backups and the checker rely on counted changes commuting. |
| How does a put keep a bound? | `keep_min` and `keep_max` on `put_counter`, the flags that `set_bounds` needs for an omitted bound. | A read and a version check, which starves on a hot row. `Transact`, whose retry with other arguments is not a mismatch. |

Both forms read the existing row, whereas the lock table treated every write but an addition as blind and did not load its row.
`Operation.IsBlind` now classifies each kind in an exhaustive switch. The lock table's brute-force model draws both forms.

The flags use spare bits of the kind byte, so the encodings and request hashes of format 1 are unchanged. Only a prepare record
holds operations, and a participant below format version 2 refuses these.

The simulator detects three mutations of these rules within 18 seeds: a delta lock for `set_bounds`, an unchanged version, and a
blind put that keeps bounds.
