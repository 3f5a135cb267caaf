# A refused start recommended an outdated directory

**Found by:** an independent test of the start checks.

**Symptom.** The data was copied to a new volume, which was later absent. The error said to use the original, on which all replicas then started without the later commits.

**Cause.** The check skipped absent directories of the history. So it named an earlier one, and accepted it too.

**Fix.** The history records the last frame of a directory when the node leaves it. Files that end with that frame are refused at any path but the latest. Refusing by path would also have refused the latest files after a move back. A directory that was left under an earlier release has no such record. [Directory numbers](outdated-directory-absent-at-switch.md) have since replaced these frames.

**Test.** `TestNodeRefusesASupersededDirectoryWhileTheLatestIsAbsent`.
