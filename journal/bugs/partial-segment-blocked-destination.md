# A partial segment kept a destination from starting

**Found by** an independent test of the operator's tools.

**Symptom.** After a crash during the copy of a move, `cluster up` started no node of that host.

**Cause.** The check for copies of segments also matched the temporary file of the copy.

**Fix and cost.** The check skips a directory that is still receiving its files, because the copy deletes all others. There is no cost.

**Test.** `TestDestinationStartsBesideItsPartialSegment`.
