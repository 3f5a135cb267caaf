# Node.js and Python ignored a fingerprint until the first read

**Found by** an independent test of the clients and connectors.

**Symptom.** A refund of 900 reused the ID of a refund of 100, with another fingerprint, and threw before it read. The call returned `committed`. Conversely, the retry of a function that read nothing and wrote the time got `MismatchError`.

**Cause.** Only a token carries a fingerprint, and only a read obtained a token. Without one the clients used `GetOutcome` and a plain commit, which compare none. They also accepted any result of `ResolveOutcome`.

**Fix and cost.** A `Fetch` with a fingerprint and no keys returns a token, which `Commit` and `Validate` accept; only the token of a retry still needs reads. A run without a read obtains one, for one more round trip to its node. After `ResolveOutcome` the clients validate again. An invalid first read gets a fingerprint that matches no transaction.

**Rejected.** New fields in `Commit` and `Validate` would save the round trip, but give a fingerprint two paths. A run without a read or a fingerprint stays a plain commit: its hash of all operations is stricter than the Go SDK's default, the written keys.

**Test.** "a fingerprint applies without a read", "an invalid first read matches no recorded transaction" and "a resolved outcome of another transaction is a mismatch", in both clients.
