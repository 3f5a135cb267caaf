# `export | head` left its snapshot open

**Found by:** independent test of the clients.

**Symptom.** After four such commands, every new snapshot was refused for a minute.

**Cause.** SIGPIPE ended the process before its deferred close.

**Fix.** `export` subscribes to SIGPIPE while it has a snapshot, so the write fails instead. After the cleanup it ends by that signal, as before. Cost: none.

**Test.** `TestExportToAClosedPipeClosesItsSnapshot`.
