# `transact` reported its own commit as a mismatch

**Found by:** the independent test of the clients.

**Symptom.** In Node.js and Python, a call without a fingerprint committed and lost the response. Its next run threw before its first read, and the call failed with `MismatchError`, which means "no effect". So did a run that returned operations without a read.

**Cause.** Such a run began a new token, and only the retry token has the hashes of the call's earlier requests.

**Fix.** `Fetch` accepts a retry token without keys. The clients use that only while a request may have committed, so a server of the previous release makes that rare case `unknown`, and changes no other.

**Test.** `TestAttemptWithoutReadsRecognizesItsEarlierCommit`, and "a run without a read continues the token" in both clients.
