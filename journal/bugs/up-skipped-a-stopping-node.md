# cluster up did not start a node that was still shutting down

**Found by** an independent test of the start and stop of nodes.

**Symptom.** `up` directly after a SIGTERM waited for its whole timeout, and failed with "connection refused".

**Cause.** It decided only once which nodes were running.

**Fix.** While it waits, it starts each of those nodes that exits without having moved, once.

**Test.** `TestUpStartsANodeThatExitsMeanwhile`.
