# A constructed page token deleted rows without an audit entry

**Found by:** a review of the audit log.

**Symptom.** `DeletePrefix` with a `page_token` that the caller had encoded, or had obtained from another caller, deleted rows, and no log named the caller.

**Cause.** Only a request without a page token was logged, and page tokens are not authenticated.

**Fix.** A server remembers digests of the last 4,096 page tokens that it has returned, with their callers, and logs a request with any other. A signature would need a key that gateways share, and would end the deletions in progress at an upgrade.

**Cost.** A deletion whose pages alternate between servers has up to one entry for each page.

**Limit.** A Go client sends a page to the leaders as a scan and a transaction, which are not logged, like any other.

**Test.** `TestDeletionWithAConstructedPageTokenIsLogged`. `TestRepeatedDeletePrefixRequestsKeepNewerRows` now expects an entry for its malformed page token too.
