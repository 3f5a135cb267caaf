# `scan`, `feed read` and `export 2>&1` ignored a signal while their pipe was full

**Found by:** independent test of the [fix for `export`](export-to-full-pipe-ignored-signal.md).

**Symptom.** All three still ran 12 s after SIGTERM.

**Cause.** A signal does not interrupt a write to a pipe. `export` returned, but its error message then blocked.

**Fix.** After a signal, a write of rows, of a feed's batch or of the final error fails once it has blocked for 3 s. A reader that has not stalled still gets whole lines, and a truncated batch is not acknowledged.

**Test.** `TestSignalEndsACommandWhoseOutputAndErrorsShareAFullPipe`.
