# A repeated overwrite became a new import after a change of bounds

**Found by:** independent test of the operator's tools.

**Symptom.** `import --overwrite --id X` of an export was a repeat. After `set-bounds` on one row, the same command was a new import, and undid a payment on another row.

**Cause.** An export states default bounds that the first file omitted. Whether that makes a new import was derived from the current bounds each time, and any `--id` turned off the check for additions.

**Fix.** Such a repeat records its own end marker. An `--id` under which the same rows have completed does not turn off the check.

**Test.** `TestLaterBoundDoesNotMakeARepeatUndoPayments`.
