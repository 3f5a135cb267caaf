# A rollback lacked a controller, or the previous build

**Found by:** the independent test of roles and upgrades.

**Symptom.** After an upgrade to a build whose agent exits, no controller ran. After one host had restarted between the installation and the first `upgrade`, `--rollback` refused to change any host.

**Cause.** Only the agent beside the catalog's leader ran the controller, and an upgrade begins with that host. Until the first `upgrade`, an agent kept a build only while one of its processes ran it.

**Fix.** The agent beside the first follower runs the controller after 5 s without an answer of the leader's agent. That beside the second does after 10 s, unless the first reports one.
Until the catalog names a target build, an agent keeps the two latest builds besides the installed one, and `upgrade` takes the only stored one as the previous build if no process runs any. It names each host that lacks that build.
Cost: two status requests a second to the leader's agent, and up to two more binaries on each host. The exited agent itself still needs an operator.
A build that was replaced before any agent ran on the host is still unknown, because nothing has copied it.

**Tests.** `TestControllerRunsWhileTheCatalogsLeaderLacksItsAgent` and `TestRollbackAfterAllHostsHaveRebootedWithTheNextBuild`.
