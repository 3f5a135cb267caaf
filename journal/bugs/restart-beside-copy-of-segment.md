# restart stopped a node that a copy of a segment kept from starting

**Found by** an independent test of the checks of a node's start.

**Symptom.** With `00000001.log.bak` in a running node's `log/`, `cluster restart` stopped the node, and its start was refused.

**Cause.** Only the opening of a log checked the names of its files.

**Fix and cost.** `node.CheckStart` applies the same check, for one directory listing per node.

**Test.** `TestRestartStopsNoNodeBesideACopyOfASegment` in `internal/ops/cluster`.
