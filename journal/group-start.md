# The start of all replicas

## Problem

After all hosts lose power, a node needs about 1.5 core-seconds. With a core for each leader, the full rate could return 2 s after the start. It took 7 to 20 s.

The measurements use 12 shards, 9.5M rows and 105,000 purchases a second, on six emulated servers of 2 pinned cores each. That load keeps them 75 to 80% busy. All nodes are down for 2 s, and lose their page cache.

## Where the time went

One run without a slow server, with a status of every node each 250 ms, and a system-wide profile. Times are from the start of the processes.

| Phase | Half of the shards | 90% | Last |
|---|--:|--:|--:|
| A leader is elected | 1.0 s | 1.3 s | 1.3 s |
| It has replayed its log, and serves | 1.8 s | 3.3 s | 3.3 s |
| It has loaded its caches | 3.0 s | 7.3 s | 7.8 s |

The cores were 86 to 99% busy throughout. Of the 60 core-seconds from 0.5 s before the start, applying entries took 11.7, the warm-ups 8.2 (bucket splits 1.8), and clearing new pages 8.2. Four causes made the tail:

1. **Elections are accidental.** The preferred replica may open its files later, or have lost an unsynced entry. One server had four leaders on its two cores, and they were the last.
2. **A leader's warm-up was paced** until its first lookup, so it began to serve with half of its rows. A purchase then costs two lookups of about 45 us, against 0.7 us for a row of the scan.
3. **An iteration of the event loop cached at most 16,384 rows.** Lookups made the iterations last 150 ms and more, so the warm-up slowed down exactly when it was needed.
4. **Followers replayed meanwhile.** They had used 12 core-seconds after 3 s, when the leaders had used 16.

The limits of admission were not a cause: they were at 1,400 to 5,000 as soon as a leader was warm.

## Design

| Change | Rule |
|---|---|
| Early return | A cold leader with more than half of its replay left transfers to the preferred replica at once, if that is cold too. It has no request to finish. |
| Urgent warm-up | A leader's scan never pauses. An iteration applies 256 KiB and caches 8 pages, so both end together. Once lookups wait, it caches up to 64. |
| Deferred replay | A follower applies no backlog while its leader is cold, and then while its host has at most 10% idle time, for up to 5 s. Commits need only its log. |
| A successor | A leader that would leave for its latency, but has no prepared follower, ends the pacing of one. |
| A starved replay | A replay that gets less than half a core is such a reason for 5 s, unless the hosts of both followers are exhausted. |

A returning zone meets warm leaders, so only the successor applies to it, and only under a leader that is an outlier. The two new flags of the header need no new protocol: an earlier build ignores them, and behaves as before.
