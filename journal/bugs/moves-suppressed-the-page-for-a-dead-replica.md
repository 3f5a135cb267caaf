# Moves suppressed the page for a dead replica

**Found by:** the independent test of the fixes to operations.

**Symptom.** `PuckettReplicasStayDown` did not fire while other replicas moved.

**Cause.** Each down target that disappeared restarted the wait, and a move's source is down just before it disappears.

**Fix.** Only a target that was down for 3 minutes restarts the wait.

**Test.** The case with two moves in `deploy/alerts_test.yml`.
