# A lost disk also loses the join record (open)

**Found by** a review of the start checks.

**Symptom.** C is excluded, and A gets an empty disk. If that disk also had the cluster directory, as a Kubernetes volume does, A counts as reinstalled, and the shard waits for C.

**Why it is open.** In one run, B loses contact with A because A's disk fails. In another, B is cut off, and an operator overrides the exclusion on A, which commits with C and then loses its disk. A and B have the same state in both runs, so resuming would [lose confirmed commits](reinstalled-machine-forgot-override.md) in the second. B cannot record an override that exists because B is unreachable. The restart marker does not survive the reboot, and a time limit on B's silence would make safety depend on clocks.

`force-rejoin` on A ends the wait. A then copies the data of B, which has every commit in the first run.

**Test.** The case `reinstalled machine` of `TestKnownIssueRebootedReplicaWaitsForDeadPeer` is expected to fail. `TestReinstalledMachineLearnsAnOverrideFromItsPeer` has the second run.
