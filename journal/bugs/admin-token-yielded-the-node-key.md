# An admin token yielded the node key

**Found by:** review of the agent.

**Symptom.** The holder of an admin token could store its own invitation and redeem it, add a CA to every host, or list any directory for deletion. A revocation undoes none of that.

**Cause.** Only the command checked for `ca-key.pem`. The agent accepted any valid document from an administrator.

**Fix.** A change of the invitations, certificates or paths needs the node key, and so does a new catalog.

**Test.** `TestAdminTokenCannotReachTheNodeKeyOrOtherDirectories`.
