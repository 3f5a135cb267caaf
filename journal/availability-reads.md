# Availability reads without a log entry

## Problem

`GetBounds` waited for the leader's next log entry and its two syncs, only to prove that the leader was not deposed. In `full-release`, 120,000 such reads a second
had a p99 of 59 ms against a target of 20 (commit 242fc60). They also ask for the same few rows many times in each iteration of a client.

## The proof of leadership

| Option | Verdict |
|---|---|
| A leader lease | Not built. Its answers would depend on clocks. |
| Confirm leadership first, and then read | Wrong. A deposed leader still hears decisions, so it can return a stale row. |
| Read first, and answer after one follower has confirmed the term | Chosen. A later leader needs the votes of both followers, so none existed when the check began. |

The leader executes ahead of its log, so two kinds of answer still wait for the open batch:

- One whose row has an own decision that is not applied. A crash would undo it.
- One whose timestamp is more than 2^16 above the applied clock. Every later leader starts above that reserve, so it repeats no timestamp that a read has revealed.

Each of these rules has a scenario in `bounds_test.go` and a mutation.

## Shared requests

Calls for one key share a request until it is sent. A request in flight takes no further call, because its answer could be older than that call.
Different keys are not merged, so a row on disk delays no other. `BenchmarkGetBounds` sends 0.52 requests for each call.

## Results

The two changes were not measured separately. With both, 8 s of `browse` on 144 nodes and an otherwise idle machine had a p50 of 6 ms and a p99 of 18 ms for 400,000 reads a second,
beside purchases at 19 and 32 ms (one run, 0.6 stolen cores). Three full-length runs of commit 387e104 had a p99 of 14, 9 and 9 ms, the first with 1.3 stolen cores. The earlier p99 was 21 ms, beside purchases at 36 ms.

Bounds that covered both outcomes of an unapplied decision would need no wait. Omitting that wait altogether lowered the simulated p99 on sold-out rows only from 19 to 17 ms, so they were not built.

Not tried: bounds from followers, and answers that bypass the pace of the leader's writes to clients.

## Current behaviour in brief

`GetBounds`, and the vote of a participant whose guard has failed, usually need no batch and no sync. The leader answers once a follower has confirmed that it still leads.
