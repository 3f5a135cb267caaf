# cluster up on a replaced machine waited for its whole timeout

**Found by:** independent test of the operator's tools.

**Symptom.** Its nodes exited within a second, and `up` failed with `connection refused` after `--timeout`.

**Cause.** It waited until some process answered for each moved replica. The new host may be down. It may also be unknown, because only one of the nodes that exit together gets the lock on the file of moves.

**Fix.** `up` waits for a moved node for at most 10 s, as for any other host, and reports it by its exit status.

**Test.** `TestUpOnAReplacedMachineReportsTheMove`.
