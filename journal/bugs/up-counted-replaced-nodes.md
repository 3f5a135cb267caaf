# cluster up on a replaced machine said that its nodes serve

**Found by:** independent test of the operator's tools.

**Symptom.** The nodes exited with status 3, and `up` printed "1 nodes are serving."

**Cause.** The wait follows a moved node to its new host, and the report counted all nodes of the initial file.

**Fix.** `up` reports moved nodes separately. Its status stays 0, because the source of an interrupted move ends in the same way. [Its wait for the timeout](up-waited-for-replaced-nodes.md) was a separate bug.

**Test.** `TestUpOnAReplacedMachineReportsTheMove`.
