# A write token could erase the audit log

**Found by:** review of the open leads.

**Symptom.** Deletions of long prefixes without rows rotated the entries of administrators out of a node's log files.

**Cause.** Each deletion by prefix is logged, and all entries shared one rotation.

**Fix.** With `--log-file`, the other audit entries are also in a file that rotates separately, and so are the deletions of each token. The main log has only a token's first 100 deletions, and then one a minute. A token therefore displaces only its own entries. Cost: up to 32 MiB for each token that deletes, on each node.

**Standard error** is one stream. To bound a token's share of it, a server must omit entries or limit the rate of valid deletions. The first breaks the promise that every deletion is logged, and the second breaks programs that delete a prefix for each rider. Merging identical entries does not help, because the prefixes can differ.

Two fixes failed on a real gateway, with 200 deletions of an empty prefix, 200 of a row that the same caller had written, and then one of `wallets/`:

| Attempt | Result |
|---|---|
| Log only a page that deletes a row | The 200 deletions of the caller's own row were still logged. |
| Limit standard error as the main log is | The deletion of `wallets/` was not logged, so a flood would hide it at once. |

It now has a token's first 100 deletions and one a minute, and every 10 s a summary of the others with up to 16 KiB of distinct prefixes. So a token adds a few KiB a second at most.
A program that deletes 20-byte prefixes keeps all of them in the log up to about 75 a second. Beyond that the summary counts the omitted ones, so a flood can still hide a prefix of its own token, as the rotation of its file can.
A summary lacks the caller's address, and a crash loses up to 10 s of it.

**Tests.** `TestDeletionsDoNotFillTheAuditFile`, `TestDeletionsDoNotDisplaceTheAuditEntryOfAnotherToken`, `TestEveryDeletionIsInTheFileOfItsTokenOrInTheMainLog`. For standard error: `TestRepeatedDeletionsWithoutRowsDoNotFloodTheLog`, `TestMergedDeletionsKeepTheirPrefixes`, `TestDeletionsOfOneTokenAddBoundedBytes`.
