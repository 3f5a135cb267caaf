# A write token could erase the audit log

**Found by:** review of the open leads.

**Symptom.** Deletions of long prefixes without rows rotated the entries of administrators out of a node's log files.

**Cause.** Each deletion by prefix is logged, and all entries shared one rotation.

**Fix.** With `--log-file`, the other audit entries are also in a file that rotates separately, and so are the deletions of each token. The main log has only a token's first 100 deletions, and then one a minute. A token therefore displaces only its own entries. Cost: up to 32 MiB for each token that deletes, on each node.

**Open.** Standard error is one stream. To bound a token's share of it, a server must omit entries or limit the rate of valid deletions. The first breaks the promise that every deletion is logged, and the second breaks programs that delete a prefix for each rider. Merging identical entries does not help, because the prefixes can differ.

**Tests.** `TestDeletionsDoNotFillTheAuditFile`, `TestDeletionsDoNotDisplaceTheAuditEntryOfAnotherToken`, `TestEveryDeletionIsInTheFileOfItsTokenOrInTheMainLog`. Expected to fail: `TestRepeatedDeletionsWithoutRowsDoNotFloodTheLog`.
