# A missing token or CA file was not a PuckettError

**Found by:** independent test of the clients.

**Symptom.** `connect` failed with a plain `Error` in Node.js, and with `FileNotFoundError` in Python.

**Cause.** Neither client converted the error of the file system.

**Fix.** An unreadable file is an `InvalidRequestError` that names the option, with the original error as its cause.

**Test.** `INVALID_CALLS` in `cluster.test.ts` and `test_cluster.py`.
