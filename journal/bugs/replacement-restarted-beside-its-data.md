# Replaced hosts restarted empty beside their data

**Found by** an independent test of the operator's tools.

**Symptom.** After two `replace-host` commands, `add-hosts` ran in a third host's directory, and its `cluster.yaml` was distributed. At the next start both replacements created `data/0.1-g2` beside `data/0.1`, and 20 of 40 commits were lost.

**Cause.** A replacement keeps its directory through an explicit `data_directory`. Other copies of the file learn only its location, and assumed the default. No start looked for the earlier directory.

**Fix and cost.** A node's status has its `data_directory` and `listen_address`, and each command that saves the file adds those that it lacks for moved nodes. A start is also refused if the machine has the holder's data in another directory; see [Evidence for a start](../evidence-for-a-start.md). A `data_directory` can no longer be changed to an empty one while the earlier one still exists.

**Test.** `TestCommandInAnotherCopyKeepsTheSettingsOfAReplacement` and `TestNodeRefusesToStartBesideItsData` in `internal/ops/cluster`.
