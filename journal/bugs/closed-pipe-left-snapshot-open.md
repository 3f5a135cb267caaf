# `export | head` left its snapshot open

**Found by:** independent test of the clients.

**Symptom.** After four such commands, every new snapshot was refused for a minute.

**Cause.** SIGPIPE ended the process before its deferred close. An independent test of the fix found a second case: SIGTERM does not interrupt a write to a full pipe, so a supervisor then sent SIGKILL.

**Fix.** `export` subscribes to SIGPIPE while it has a snapshot, so the write fails instead. After the cleanup it ends by that signal, as before. SIGTERM [ends a blocked write](export-to-full-pipe-ignored-signal.md). Cost: none.

**Tests.** `TestExportToAClosedPipeClosesItsSnapshot`, `TestInterruptedExportToAFullPipeClosesItsSnapshot`.
