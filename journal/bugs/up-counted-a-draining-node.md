# cluster up counted a draining node as serving

**Found by:** independent test of the operator's tools.

**Symptom.** Within the 7 s after a SIGTERM of a node behind a load balancer, `up` reported success. The node then exited and stayed down.

**Cause.** Only `/readyz` reported the drain. `/admin/status`, on which `up`, `restart` and moves rely, had `is_ready`.

**Fix.** The status of a draining node is not ready, so `up` waits for its exit and starts it.

**Test.** `TestUpRestartsADrainingNode`.
