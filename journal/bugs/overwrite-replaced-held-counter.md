# `import --overwrite` without `--id` lost held seats

**Found by** an independent test of the clients.

**Symptom.** A hold had 4 of 10 seats. After an export, an edit of another row and an overwrite, its release failed with `counter_replaced`, and 6 seats remained.

**Cause.** The check for additions exempted a counter whose value equals the file's, but the put still replaces it.

**Fix.** Such a counter needs an `--id` if a snapshot shows an active hold on it. If no snapshot can be read, the import fails. Removing the exemption would also have refused each released program that imports its own export of sold-from counters.

**Cost.** One snapshot and a scan of the holds, if the file has such a counter.

**Limit.** Like the check for additions, it precedes the writes, and does not see a hold that begins during the import.

**Test.** `TestOverwriteOfAnUnchangedCounterNeedsAnIDOnlyWithAnActiveHold`.
