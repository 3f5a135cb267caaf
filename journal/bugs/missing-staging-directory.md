# A missing staging directory made replicas discard intact data

**Found by** an independent test that checks clients' histories.

**Symptom.** A job removed the empty directories below the data directories of running nodes. At its next checkpoint each replica moved its intact files to `corrupt/`, so the shard lost all three.

**Cause.** The store classified every `ErrNotExist` as `ErrCorrupt`, including that of creating a table in `store/staging/`. And a second quarantine first deleted the files of the previous one, which could be the only copy.

**Fix.** The store creates the staging directory for each table. Only a missing file in `store/tables/` counts as corruption; any other ends the node and leaves its files in place.
A later quarantine goes to `corrupt/2`, `corrupt/3` and so on, and the node deletes none.

**Cost.** Repeated corruption uses disk space until the operator deletes `corrupt/`.

**Tests.** `TestCheckpointRecreatesTheStagingDirectory`, `TestMissingStagedTableIsNotCorruption` and `TestQuarantineKeepsEarlierFiles`.
