# A single and a continuous backup could write one directory

**Found by:** independent test of the backup tools.

**Symptom.** Started together, both ran in about 2% of the trials, and one's full copy replaced the other's.

**Cause.** The follower used `flock`, and `FillDirectory` only the file `INCOMPLETE`.

**Fix.** Both take `fileutil.LockDirectory`, as do `restore` and `cluster init`. In a directory that is already mixed, points before the surviving copy are not offered, and a copy before the log can be selected by its time. Cost: none.

**Test.** `TestBackupRefusesTheEmptyDirectoryOfAStartingFollower`.
