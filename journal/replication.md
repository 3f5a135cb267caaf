# Replication

## Problem

144 processes share 32 vCPUs and one disk that completes about 22,000 syncs a second. etcd raft as
shipped costs three syncs and eight messages for each entry, and a tick that wakes every process.

All real-process figures here come from a machine with a load average of 60 to 110 from other work.
Counts per commit are usable. Latencies are only indicative.

## Two eager syncs against three

A commit needs the leader and one follower. The leader sends each append to one follower at once, and
merges those for the other over 30 ms. To Raft that is a network delay, so safety is unaffected. The lazy
follower gets its appends early when a commit takes three times the usual latency, and becomes the eager
one if it then acknowledges first. An empty append that only carries a commit index is dropped.

Simulated, at 250 entries a second (`TestCostPerEntry`):

| | syncs an entry | messages an entry |
|---|--:|--:|
| two eager | 2.12 | 2.25 |
| three eager | 3.00 | 4.00 |

144 real nodes, 100,000 crush purchases a second for 5 s, 1.4M rows, three alternating runs each:

| | p50 ms | p99 ms | follower CPU us a commit | all CPU us a commit | syncs a commit |
|---|---|---|---|---|---|
| two eager (default) | 26.0, 28.9, 28.1 | 50, 48, 54 | 48, 41, 47 | 138, 117, 135 | 0.21, 0.19, 0.19 |
| `three_eager_syncs` | 32.2, 31.6, 38.7 | 69, 55, 77 | 56, 52, 50 | 144, 133, 133 | 0.22, 0.22, 0.17 |
| `proposal_interval=10ms` | 29.5, 28.9, 30.5 | 48, 48, 77 | 41, 41, 42 | 131, 129, 136 | 0.10, 0.10, 0.10 |

I expected three eager syncs to raise the sync count by 40%. It hardly moved: with one proposal in
flight, the log uses whatever the disk gives, so each entry waits longer and carries more. The cost
appears as latency and follower CPU instead. A series at 150,000 a second was too noisy to compare
(p99 from 171 ms to 8.8 s with the same settings).

A least interval between proposals halves the syncs but saves no CPU, because the leader wakes for the
timer instead. It stays off, as a switch for a disk with a lower sync limit.

## The leader applies without its own disk

In its asynchronous mode the library applies only locally durable entries, so a leader with a slow disk
stalls even though both followers have the entry. The replica instead tells the library at once that
entries are stored, holds back only the acknowledgements, and applies from its own log up to the commit
index. A checkpoint can then be ahead of the synced log, which recovery handles like an installed
snapshot. A stalled leader disk costs 13 ms in simulation, and the transfer that follows is not urgent.

That transfer first happened after 1 s of slow syncs. On the shared disk it fired 28 times during one
bulk load, with no faulty disk. The delay is now 4 s. I did not repeat that run.

## Empty appends

The known rule drops an empty append whose commit index exceeds that of the previous one. By inspection it
never recovers a follower with a full window under load: each probe carries a new commit index. Here an
empty append is sent only in answer to a heartbeat response or a rejection.
`TestFollowerWithFullWindowCatchesUpUnderLoad` covers that case.

## Timers

The library is never ticked. Heartbeats, the quorum check, transfer timeouts and elections are deadlines,
and `Advance` returns the earliest. Heartbeats go out every 100 ms, not at all to a follower that is
acknowledging appends, and every 300 ms after a second without proposals. An idle group sends 13
messages a second.

Longest stall in 20 simulated runs for each fault of the leader (`TestFaultOfLeaderStallsShardBriefly`):

| fault | stall ms |
|---|--:|
| process killed (connections close) | 109 |
| power loss, pause, or unable to send | 585 |
| unable to receive (it tells its followers that it resigns) | 700 |
| stalled or slow disk, hand-over | 13 |

With a whole zone of 144 real nodes paused at 40,000 purchases a second, the longest stall was 550 to
591 ms in four runs. Simulated pauses of 100 to 200 ms on random nodes cause no election.

Fixed timeouts were a mistake. With a 600 ms round trip, every new leader resigned before its first
response arrived. Extending only that first wait was not enough at 2 s, where jitter alone exceeded the
timeout. The leader now adds its average commit latency to its own timeout and its followers', and the
election timeout grows with each failed term.

## Log retention and catch-up

The leader announces the index that all replicas have. Entries up to it leave memory once applied, and
leave the disk at the next checkpoint. For a replica that lags, 4 MiB stay in memory and 128 MiB on disk.
During a snapshot the disk limit is eight times that, so the follower does not need a second one.

When a zone resumes after 15 s at 40,000 a second, p99 rises for about a second. I guessed that the
leaders' synchronous log reads caused it, and kept all missed entries in memory. That was no better:

| `cached_log_bytes` | p99 ms in the second of the resume | peak node memory GiB |
|---|---|---|
| 4 MiB (default) | 724, 540 | 11.9, 11.9 |
| 16 MiB | 1,122, 798 | 12.6, 12.5 |

The likelier cause is that 48 followers write and apply their backlog at full speed. Limiting catch-up to a
small multiple of the current write rate was the next step: see `catch-up.md`.

The logs of an earlier such run showed three needless snapshots. A follower answers a queued append of an old
term with an acknowledgement of index 0. If the same node leads again and is still probing, the library
takes that for an empty log. The leader now ignores it (`TestResponseToEarlierTermCausesNoSnapshot`).

## Only one zone reaches both others

Leaders in the two outer zones could not reach each other, and transferred leadership to the middle one. Each preferred
leader then reached the other shard's new leader, took leadership back, and was partitioned again. With 12 simulated shards,
leadership moved 232 times in 33 s (`TestLeadershipSettlesInZoneThatReachesBothOthers`). A replica now resumes only once the
other shard's preferred leader answers too, or that shard's leader reports it down. The 8 outer shards move once each. A
growing delay was rejected: it never settles, and slows the return after the partition.

## Elections at a round trip of seconds

Unrelated changes of timing made `TestRoundTripAboveElectionTimeoutStillCommits` fail, because its limit of 80 s was near
the 97.5th percentile of seeds. The table has the simulated time to 10 commits at a latency of 1 s, over 400 seeds.

| Timeout of a term without a leader | Median | 90% | 97.5% |
|---|--:|--:|--:|
| Linear in the failed terms | 57.5 s | 72.5 s | 82.4 s |
| Plus the last leader's commit latency | 57.5 s | 62.6 s | 78.2 s |
| Doubling three times, then linear | 52.4 s | 68.1 s | 78.2 s |
| Both, which was kept | 52.4 s | 67.7 s | 76.2 s |

The gain is small, and the limit is still near the tail. Unlimited doubling would delay the recovery after a long fault.

## Current behaviour in brief

**Large entries.** Raft repeats an append until it is acknowledged, so every entry must be deliverable. A leader sends an append above 8 MiB in acknowledged fragments, with heartbeats between them.
The simulator fails a run in which any message exceeds the transport's limit of 16 MiB.

For `checkpoint_log_bytes`, entries count as at least 4 KiB on average. For `retained_log_bytes`, an entry counts as at least 4 KiB, except during a catch-up.

A follower waits 45% of `election_timeout` for a leader under load, and up to 9 times that timeout while CPU time is short.

On a busy host, the leader sends to its second follower with every seventh entry.
