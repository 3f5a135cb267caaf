# A burst on hot keys ended as `unknown` without a fault

**Found by:** 10,000 concurrent `Transact` calls in the simulator, each of which reads two of ten keys. From 3 to 795 ended as `unknown` in four runs, and up to 1,600 in earlier ones.

**Cause.** A first attempt reads without a lock, and its commit then waits in the lock queue by age, behind the reruns of older calls. Its read is soon stale, but only the head of a queue is evaluated.
After 3 s the client resent the commit. That copy was evaluated on arrival, and got a conflict at once. The call reran with its first request unanswered, so a timeout 7 s later had to be `unknown`.
A trace of three runs had 1,137 such conflicts. A resent copy also fails validation against the locks of its own first copy, if that waits for a vote.

The other 13 of 120,000 calls got their turn in the last milliseconds, and sent a commit whose response missed the deadline.

| Option | Result |
|---|---|
| The client waits for the first copy's answer | Not built. If that request or its answer was lost, which is why it resends, a call that could commit would become `unknown`. |
| The client keeps listening for that answer during the rerun | Not built. A retry token cannot, so Node.js and Python would gain nothing. |
| Refuse stale commits in the queue as soon as a writer gets the key | Not built. It leaves the conflict with the first copy's own locks. |
| **The coordinator answers a resent commit with reads only after its first copy** | Chosen. The copy never runs, so its refusal is always true. It costs one map entry for each running commit with reads. |
| **`Transact` sends no commit with less than half of its response margin left** | Chosen too. That is at most 50 ms, and a sixteenth of the timeout. The call is refused with `timeout`. |

No call is `unknown` or `unavailable` in 24 runs: six shapes of transactions on 1, 2, 5 and 10 shards.

**Not covered.** The second rule needs the call's whole timeout. The API's `Commit` with a token knows only that of its step, so Node.js and Python can still get `unknown` for a commit in their last milliseconds.

**Tests.** `hot_key_burst_test.go` and `resent_commit_test.go`. The mutations are `resent-commit-overtakes-first-copy` and `commit-is-sent-just-before-deadline`.

One case of `TestReleaseThatLosesARaceReportsTheEndOfItsHold` had never set up its race: the other release waited 9.9 s for the attempt's timeout, and the test passed through a retry of the resent copy in the last 80 ms.
`TestReleaseThatIsWoundedByAnotherReportsTheEndOfItsHold` replaces that case.
