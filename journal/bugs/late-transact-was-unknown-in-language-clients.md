# A late transact ended as unknown without a fault

**Found by:** the independent test of the clients.

**Symptom.** In Node.js and Python, most calls whose function returned in the last 4 ms of 200 ms were unknown.

**Cause.** The commit was sent with any remaining time.

**Fix.** As in Go, a commit with less than a sixteenth of the timeout, up to 50 ms, is refused with `timeout`, unless its ID is already unknown.

**Test.** The tests of a function that returns just before the deadline, in `retries.test.ts` and `test_retries.py`.
