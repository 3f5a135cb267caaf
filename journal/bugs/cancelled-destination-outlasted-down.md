# The destination of a cancelled move outlasted `cluster down`

**Found by** an independent test of the operator's tools.

**Symptom.** A host with the file of a cancelled plan restarted that plan's destination. The next plan gave its port to another node. `up` then failed even after `down`, and left the host's own replicas stopped.

**Cause.** `down` selected processes only by the current cluster file.

**Fix.** It also stops, and names, each process with a locked PID file in `run/` that listens on the host's address and that the file omits.

**Limit.** `up` alone still reports the port as in use. It stops no such process, because with an outdated file that could be a replica which has moved to the host. `down` still refuses a host that the file omits entirely.

**Test.** `TestDownStopsOnlyItsHostsProcessesThatTheClusterFileOmits`.
