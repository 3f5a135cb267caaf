# A write token could erase the audit log

**Found by:** review of the open leads.

**Symptom.** Deletions of long prefixes without rows rotated the entries of administrators out of a node's log files.

**Cause.** Each deletion by prefix is logged, and all entries shared one rotation.

**Fix.** With `--log-file`, the other audit entries are also in a file that rotates separately. A rate limit would either refuse valid deletions or omit their entries. Entries of deletions can still displace each other, and the retention of standard error is that of its collector.

**Test.** `TestDeletionsDoNotFillTheAuditFile`. Expected to fail, for the known issue that remains: `TestRepeatedDeletionsWithoutRowsDoNotFloodTheLog`, `TestDeletionsDoNotDisplaceTheAuditEntryOfAnotherToken`.
