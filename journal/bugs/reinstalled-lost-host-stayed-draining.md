# A lost host stayed draining after its reinstallation

**Found by** the independent test of the recovery's fence.

**Symptom.** After `--lost-hosts` and `invite --reinstall`, the next spare emptied and removed a healthy host.

**Cause.** The recovery marks the named hosts as draining, and nothing undid that.

**Fix.** The controller activates a host that was draining when its reinstallation was admitted, once its agent answers. The first fix used the state at the invitation, which the independent test showed can precede `--lost-hosts`. It records that in the invitation, so a later removal proceeds.
The admission itself cannot do it: the host would become a voter, and the change could need the agent that waits for that admission.

**Test.** `TestReinstallationEndsOneDrain`.

**Cost.** A reinstallation also cancels an earlier `remove-hosts` of that host.
