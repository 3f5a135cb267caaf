# Commands took a URL for a directory, and refused a mount point

**Symptom.** `backup s3://b/p` exited 0 after writing to the local directory `s3:`. `backup`, `restore` and `cluster init` refused a new ext4 volume because of its `lost+found`.

**Fix.** One check of all arguments and flags whose placeholder names a path refuses `SCHEME://` and `HOST:/PATH`. `fileutil.ListEntries` omits `lost+found`, so a failed command does not delete it either.

**Tests.** `TestRemoteLocationIsNoLocalPath`, `TestFollowerAcceptsAMountPoint` and `TestFillAcceptsAMountPointAndKeepsItsRecoveryDirectory`.
