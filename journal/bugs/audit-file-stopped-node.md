# A node that could not create its audit file did not start

**Found by:** independent test of the operator's tools.

**Symptom.** With writable log files in a read-only directory, `cluster restart` left a node down.

**Cause.** The [separate audit file](deletions-erased-audit-log.md) was required.

**Fix.** The node warns, and keeps the entries in its main log, which cannot rotate in such a directory.

**Test.** `TestLogContinuesWithoutTheAuditFile`.
