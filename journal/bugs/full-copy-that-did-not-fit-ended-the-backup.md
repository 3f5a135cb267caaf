# A full copy that did not fit ended the backup

**Found by** the independent test of the operator's tools.

**Symptom.** Once the volume had no space for a second full copy, `--follow` exited at every start, with any `--keep`, although the log had space.

**Cause.** A generation without a copy starts one at once, and its error, or that of the log on the volume that it had filled, ended the command.

**Fix.** A lack of space beside a copy that the log does not need deletes that copy and postpones it by an hour. The command reports that, and continues the log on the previous copy. A lack of space without such a copy still ends it.

**Cost.** The log grows beyond its usual size, and so does the time of a restore. Only the command's output shows the postponement.

**Test.** `TestPointsContinueIfANewCopyDoesNotFit` in `internal/ops/backup`.
