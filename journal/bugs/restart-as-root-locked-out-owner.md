# A restart as root locked out the service user

**Found by** an independent test of the operator's tools.

**Symptom.** After `sudo puckett cluster restart`, the owner's next `cluster up` failed on log segments that belonged to root.

**Cause.** Root passes every check of access, and a node's files are private to their creator.

**Fix and cost.** A start, and the check before a restart, refuse a `log/` or `directories/` of another user. A probe file exempts file systems that map users. To run a user's cluster as root, first change its owner.

**Test.** `TestRootIsRefusedOnTheFilesOfAnotherUser` in `internal/disk/datadir`.
