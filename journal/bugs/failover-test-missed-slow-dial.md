# The Python failover test accepted a slow dial

**Found by:** review of the changed tests.

**Symptom.** After 55b9f6e, a slow wait that succeeded passed `test_discovered_node_replaces_dead_seed`.

**Cause.** The test summed only the scheduler's backoffs and expired timeouts.

**Fix.** It also sums the sleeps and expired `Condition` waits of all threads, disables the periodic refresh, and requires one dial of the live node and none of the seed. It does not measure CPU time or other waits inside C code.

**Test.** That test. It failed with a sleep in the dialer, a `Timer` before it, an `Event` wait before the handshake, and a first dial of the seed.
