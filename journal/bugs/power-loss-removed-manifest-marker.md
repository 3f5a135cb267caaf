# A power loss during a manifest rotation emptied the store

**Found by** an independent check of client histories.

**Symptom.** After an injected power loss, a replica deleted its intact tables and dropped its log, without a warning. With a short `erasure_time`, that took 36 to 132 power losses.

**Cause.** Pebble creates the marker of the next manifest, removes the previous marker, and only then syncs the directory. POSIX lets a power loss keep only the removal. Pebble takes a directory without a marker for a new database.

**Fix and cost.** The store syncs the directory before it removes a marker, which is one more sync for each new manifest. Tables without a marker are `ErrCorrupt`, and are quarantined.

**Test.** `TestManifestMarkerIsDurableBeforeItsPredecessorIsRemoved` and `TestMissingManifestMarkerIsCorruptionAndKeepsTheTables` in `internal/disk/storage`. Real processes then survived 1,656 power losses.
