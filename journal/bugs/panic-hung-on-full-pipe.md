# A crashed server hung on a full standard error

**Found by:** the independent test of the known issues.

**Symptom.** A node that panicked or got `SIGABRT` while its log collector was stalled never exited, and kept its ports and its directory's lock.

**Cause.** The Go runtime writes its report directly to descriptor 2, which was a blocking pipe.

**Fix.** A server makes descriptor 2 non-blocking if it is a pipe or a socket, and its log waits in the poller. It reopens a pipe through `/proc`, so other writers keep their flags. A socket, or another user's pipe, cannot be reopened and gets the flag itself.

**Cost.** A report loses the part that the destination cannot take at once. Without `/proc`, a pipe stays blocking.

**Test.** `TestPanicEndsAProcessWhoseStandardErrorIsFull`.

**Second case.** The independent test of this fix found the same hang with a pipe that `--log-file` names, such as `/dev/stderr`. That descriptor is now non-blocking too, and the same test covers it.
