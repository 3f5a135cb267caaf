# Deletion by prefix

**Problem.** `DeletePrefix` scanned a page and committed unguarded deletes under a random ID. With the ID's shard paused for 3 s, a client retried
on another node, returned success, and put a row. The first commit then arrived and deleted it.

The options were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| A version check before each delete | It stops the late commit, but not a request that is late *before* its scan. A version includes the number of additions, so a hot counter would fail the check forever. |
| A transaction ID from the caller for each page | A repeated request scans other rows and gets a mismatch error. Pages that deleted nothing would need outcomes too. |
| Scan in a snapshot | At most four are open, and they expire. It would still need a guard. |
| **A timestamp in the page token, and `Transact` for each page** | Chosen. |

The first call reads all clocks, advances them durably to one timestamp above them, and deletes nothing. Every later put has a higher version, so
each page may run at any time and any number of times. Released clients already loop until the token is empty, and need no change. The costs are two
rounds at the start, a second read of each row, and that a prefix with a `{tag}` now needs every shard.

A lock queue hands a row to the next reader before its writer has committed, without a version. The page treats that as a conflict. My first test for it was
"the version is 0", which is also true of a row that was stored without one, and would have conflicted forever. It now looks at the read token.

The simulator deletes a prefix in about a sixth of its runs, repeats the pages up to a second later, and compares the deleted and the remaining rows with the real-time
order of the puts. Its only failure was its own: it assumed that one page has all rows.
