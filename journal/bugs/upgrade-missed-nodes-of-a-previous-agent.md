# An upgrade missed the nodes that an agent of the previous release had started

**Found by:** the independent test of the upgrade.

**Symptom.** A host was down when `upgrade` began, returned, and then received the binary. A repeated `upgrade` reported that all nodes ran the new build, while that host's still ran d58e5dfc.

**Cause.** The [earlier fix](restart-and-upgrade-were-not-verified.md) marked such a start with a file. The agent of d58e5dfc writes none, so the fix could not help the upgrade to this release. Its test used two copies of the new build.

**Fix.** The agent compares the digest of `/proc/PID/exe` with the target build, and the file is gone. It reads each executable once.

**Regression.** With one changed byte in the stored copy, no restart gave a node the target's digest, and the independent test counted 210 starts in 30 s. A node that runs that copy is now current.

**Test.** `TestRestartEndsWithADamagedCopyOfTheTargetBuild`, and `TestUpgradeRestartsTheNodesThatAPreviousAgentStartedWithoutTheTargetBuild`, with the real d58e5dfc.
