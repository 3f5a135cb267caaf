# `export` into a full pipe ignored the first signal

**Found by** an independent test of [the fix for closed pipes](closed-pipe-left-snapshot-open.md).

**Symptom.** While its reader was paused, `export` ended only at a second signal, at least 10 s after the first.

**Cause.** A handled signal does not interrupt a blocked write.

**Fix.** Each write to standard output runs in a goroutine, which the command abandons at the signal. It then cleans up, and exits with status 1. Cost: one copy of the output.

`scan` and `feed read` still finish their write. They open no snapshot, and so end with a whole line, which an interrupted `export` never guaranteed.

**Test.** `TestInterruptedExportToAFullPipeClosesItsSnapshot` waits for the exit.
