# Pacing migrations

**Problem.** A [migration](slot-migration.md) paused only for the queue of its own shard. That was wrong in both directions: a growth took CPU time from a returning zone,
and an overloaded shard slowed the migrations that relieve it.

## Beside a returning zone

A new shard has no transactions, so it never paused. Its leader now also pauses by the least spare CPU time of its replicas' hosts: not at all from 25%, and 100 ms for a full page at 0%. A purge does the same.

| Option | Verdict |
|---|---|
| Always the full pause | Not chosen: it slows idle hosts, and a shard without transactions has none. |
| The leader's host alone | The returning replicas are followers. |
| The busiest of the three hosts | Chosen. Every response of a follower already has its load. |

12 to 15 shards at 105,000 purchases/s, on six emulated servers with 11 cores. A zone is killed for 8 s. At most 0.1% steal time, and nothing refused:

| Build | p99 in the second after the return | Seconds above 500 ms | Cores of the new shards | Migrations begun in 28 s |
|---|--:|--:|--:|--:|
| Before | 827 ms | 3 | 1.3 to 1.6 | 12 |
| After | 391 ms | 2 | 1.1 to 1.65 | 9 |
| After, with later changes to starts and to the choice of leaders | 225 ms | 0 | | |

The other slow seconds of the first two runs had transfers of leadership for late votes. With spare CPU time, a shrink from 3 to 2 shards of a million rows took 5.5, 6.3 and 5.5 s before, and 5.9, 6.7 and 5.1 s after, in alternation.

With `erasure_time` there is no such pause, because it made copies and purges [miss their deadlines](bugs/saturation-pause-missed-erasure-deadlines.md). Ending it after a part of the allowed time was not chosen:
the length of the work is unknown, so a copy that needs the rest of that time would still repeat forever, and the start of a purge is not logged.

## Off an overloaded shard

Ten shards on 12 cores, with 70,000 seat purchases/s, nine in ten of them on ten trains. The three nodes of the trains' shard share one core, which sustains about 55,000.
Its latency was 300 to 600 ms. A trace of one migration, of one slot with 4.3 MB, which took 5.7 to 10.7 s:

| Phase | Before | Cause | Change | After |
|---|--:|---|---|--:|
| Pages with the train's rows | 1.1 s | A log round and a pause for each | No pause, and the next pull overlaps the round | |
| Pages with almost no row | 2.6 to 3.3 s | The store paused three times as long as each page took, waits for the CPU included | No pause | 1.6 to 3.2 s for both |
| Drains | 0.5 to 3.8 s | Their timeout of 200 ms follows the votes of *other* shards. Four in a row failed while holders were finishing. | Each write to the slots restarts the timeout | 0.1 to 1.4 s |
| Until the next export | 1.0 s | Three log rounds, and the command's poll | None | 0.3 to 1.1 s |

A migration counts as one of hot slots if it has at most 16, and at most an eighth of those of both shards. The count alone, my first rule, would have exempted parts of a growth from 48 to 60 shards.
The command knows the purpose, but passing it on needs a new record.

| Build | Result |
|---|---|
| Before, 4.4% steal time | The gathering met the load with its last slots, and ended after 98 s, when the load had stopped. No verdict. |
| With only the view of the rows, 0.1% | Five of nine migrations in 40 s. No verdict. |
| After, 0.1%, gathered before the load | Nine migrations in 34 s, then 70,000/s with a p99 of 42 to 245 ms. `pass`. |
| After, 0.1%, gathered under the load in 39 s | Six migrations in the remaining 50 s, of 5 to 12 s each. `pass`. |
| With the return to followers, 9.1%, gathered under the load in 69 s | Four migrations in the remaining 31 s, of 7 to 9 s each. My timeout ended the check. |

So the target of 60 s is met only while the shard is small. Two more causes showed in these runs:

- **Transfers of leadership.** Each collapse, to as little as 4,000 purchases/s, coincided with one. The overloaded leader got less than 0.7 cores, so it counted as slow, and moved to a replica that had no more.
  A leader with 0.4 cores now stays if both hosts have at most 5% to spare. The shard then had 0 and 2 transfers in 95 and 105 s, against 3 to 6 in about 65 s. The earlier throttled runs probably collapsed so too, but a quota leaves its host idle, and this rule does not cover that.
- **Pages from the leader.** Its followers apply the export late, so the target tried the leader, and stayed. One such migration took 10.6 s, by the followers' idle CPUs. The target now returns to them.

### At full size

`reshard-hot-trains` with its file's flags, on 32 cores at c33f5091. Each run offered 26.4 million purchases in 120 s.

| Stolen cores | Verdict | The gathering ended at | Refused | Unknown | The spreading, without load |
|--:|---|--:|--:|--:|--:|
| 0.5 | `pass` | 129 s | 3,104,321 | 20,647 | 28 s |
| 5.0 | `pass` | 149 s | 6,524,222 | 55,561 | 41 s |
| 8.8 | `inconclusive` | 144 s | 5,900,836 | 81 | 23 s |

The gathering overloaded its target after about 20 s in the first run, and ended only after the load in all three. So the spreading under load is still not measured at this size, and the target is missed: a migration *to* an overloaded shard is as slow as one from it.

## Limits

- The migrations run one after another, and each scans the whole source: 2.3 s for an estimated two million rows without load, and 5.4 to 5.7 s on the overloaded core. That is what stands in the way.
  One scan for several targets would remove it, but needs an export with several targets, and so a new record.
- Requests for the hot slots were refused until the last migrations, since the one core was nearly saturated even with few trains.
