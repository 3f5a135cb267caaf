# A renamed plan was blamed on another host's restore

**Found by** the independent test of restores.

**Symptom.** `restore --host` refused a copy of a planned directory with "the restore of another host has completed", although none had run there.

**Cause.** It took `cluster.yaml` as evidence of a restore, but the operator also renames that file in the original.

**Fix.** Without a restored replica, the error names the rename and how to undo it.

**Test.** `TestEachHostRestoresItsOwnReplicas`.
