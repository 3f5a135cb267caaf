# A reinstalled machine forgot an override

**Found by** an independent test of accepted losses.

**Symptom.** A overrode the exclusion of C and committed with it. A was then reinstalled with an older cluster file, and rejoined on the reply of B, which still had the confirmed exclusion. The later commits were lost.

**Cause.** A missing record of the history counted as history 0. Asking C first is not enough, because C may be down.

**Fix.** A machine records that its replica has joined. An unused disk without that record has an unknown history, and needs the replies of both peers.

**Cost.** A new or reinstalled machine waits while the third replica is down, until that returns or is replaced, or until `force-rejoin`. So does an empty disk with a read-only cluster directory, which cannot record a history. An old disk on such a machine [remains open](machine-rollback-goes-unnoticed.md).

**Test.** `TestReinstalledMachineLearnsAnOverrideFromItsPeer`, a reinstallation in `TestRandomAcceptedLosses`, and the mutation `reinstalled-machine-trusts-one-peer`.
