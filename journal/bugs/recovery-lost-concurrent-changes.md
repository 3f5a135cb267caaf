# `recover-catalog` lost concurrent changes and added tokens

**Found by** reading the command.

**Symptom.** A catalog whose controller had stopped still confirmed `set` and `token add` while the command replaced it, and the new catalog lacked them. Of two catalogs of one epoch, the tokens that only the one with the lower revision had added were lost.

**Cause.** The command fenced the agents only if it saw two catalogs, and otherwise took their cached documents. It merged only revocations.

**Fix.** Every recovery fences the catalog, and then reads it ([how](recovery-outlasted-its-fence.md)). The command first checks that each zone has a host, because the operator otherwise needs the old catalog to invite one.
If a concurrent recovery has completed meanwhile, the command continues with that catalog. The tokens of two catalogs are merged.

**Cost.** The recovery of a lost catalog waits for one more read, which has a timeout of 5 s.

**What remains.** Two catalogs have no common document from which to merge settings, so the higher revision still decides those, and between two tokens of one name.

**Tests.** `TestOperatorRecoversFromADeadHostBesideARebootedOne`, which now changes a setting throughout the recovery, and `TestRecoveryKeepsTheTokensOfBothCatalogs`.
