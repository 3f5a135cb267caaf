# A new catalog had a format that was not finalized

**Found by** a test of `recover-catalog` beside agents of the previous release. It was never released.

**Symptom.** With one upgraded agent of three, the recovered catalog never served. With three, it prevented `upgrade --rollback`. `adopt` creates its catalog in the same way.

**Cause.** An agent initialized the catalog's directories as those of a new cluster, with the latest format of its build.

**Fix.** It uses the format of the host's data, or the finalized one of the document, and at least that of the previous release. A replica on a spare follows the format of its peers.

**Test.** `TestUpgradeRollbackAndFinalization` now recovers the catalog between the upgrade and the rollback.
