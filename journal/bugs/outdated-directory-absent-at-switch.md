# Outdated files passed the start check

**Found by** an independent test of the operator's tools.

**Symptom.** All replicas served from directories that they had left, without the later commits. It took an old directory that was absent at the switch, an earlier copy of it, or its files at the latest path.

**Cause.** The check knew outdated files by one exact frame, which it read from the old path. A lower bound on frames would still miss an original that ran on after the copy.

**Fix.** The first join on another directory or file system raises a number in that directory and in the history. Files with a lower number are refused at any path.

**Cost.** A copy from before a switch can no longer be restored; the node starts empty instead. A copy must include the file `directory-number`.

**Test.** `TestNodeRefusesFilesFromBeforeASwitchAtAnyPath` in `internal/ops/cluster`.
