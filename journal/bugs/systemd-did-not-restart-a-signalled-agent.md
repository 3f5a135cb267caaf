# systemd did not restart a signalled agent

**Found by:** the independent test of the fixes to operations.

**Symptom.** An agent stayed stopped after `SIGTERM` or `SIGHUP` from another program.

**Cause.** It exited with 0, as after the removal of its host, and `Restart=on-failure` ignores that.

**Fix.** The unit sets a variable with which the agent exits with 75 after a signal, and lists 75 in `RestartForceExitStatus`. With `Restart=always` and a new code for the removal, a removed agent of the previous release would restart forever.

**Test.** `TestUnitRestartsAnAgentAfterASignalButNotAfterItsRemoval` checks the exit codes against the unit. No test runs systemd.
