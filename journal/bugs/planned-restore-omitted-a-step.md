# The restore on each host omitted a step

**Found by** the independent test of the manual.

**Symptom.** After the printed steps, the only directory with `ca-key.pem` had no `cluster.yaml`, so every command failed there.

**Cause.** The plan has that file as `cluster.yaml.planned`, and only a host's restore renames it.

**Fix.** The manual and the plan's output have the missing rename. The plan cannot do it: the hosts get copies of that directory, and the name keeps a node from starting on an incomplete restore.

**Test.** `TestPlannedRestoreNamesTheStepThatYieldsAClusterFile`, which replaces the expected failure of `TestPlannedRestoreLeavesAClusterFile`.
