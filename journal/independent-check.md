# Independent check of the promises

## Problem

The tester shares the SDK with the store, and its checker sorts by timestamps that the store supplies. A wrong
assumption could be in both. This check has its own client, fault injector and checker, written from the promises and
the manual. It uses HTTP/JSON only, never sends `min_timestamp`, and does not record commit timestamps. It copies one
piece of logic: the hash from a key to its shard. It is not part of this repository.

## Method

Four shards run as 12 `puckett node` processes on loopback, under about 3,000 calls a second to random nodes. Of the
commits, 15% race with a duplicate, a reuse of the ID, a `ResolveOutcome`, a disconnection or a deadline of 2 to 31 ms.
Each commit also increments a counter of its own, so the final state shows which request was applied, and how often.

| Promise | Workload and check |
|---|---|
| 1. Durability | Every acknowledged commit is in the state that is read after a last power loss of all nodes. |
| 1. Strict serializability | Additions use distinct powers of two, so a value names its writers. Registers get unique values from transactions that first read them. The graph of dependencies and real-time order has no cycle, and no version is replaced twice. Inserts that require three absent rows exclude each other. |
| 2. Atomicity, stock, money | The final rows equal the sum of the applied commits. No value is outside its bounds. Every read of all accounts has the same sum. |
| 3. Refusal and resolution | A request that was only ever refused is not applied. Nothing commits on a shard without a majority. Unknown IDs are final within 10 s of healing. |
| 4. At most once | One application and one answer without `duplicate` for each ID. Final answers and their failures never change. |
| 5. True rejections | Committed transactions alone can make the guard fail during the request. A quarter of the purchases reserve stock and then fail on an empty wallet. |
| 6. Partitions | Commits on other shards succeed. Those that need the lost shard are refused within 1 s, once the outage is 3 s old. |
| 7. Clocks | Promises 1 to 5 under pauses, and with wall clocks up to an hour off. |
| `Scan`, `GetBounds` | Pages are ordered, hold only committed rows, and omit nothing acknowledged earlier. Bounds contain the value, and are exact when idle. |
| Hot row | `Fetch` and `Commit` keep committing while clients die or stall after their `Fetch`. |

The 22 faults run once each, in random order: SIGKILL of the leaders, a majority or all nodes; SIGSTOP of the leaders
or a shard; four partitions; power loss of the leaders or all nodes; full disks; delays with clock offsets and resets;
a restart loop; and wiped, older or bit-flipped data directories, with and without the restart marker. The hardest
ones leave only a damaged replica and a lagging one running. A second run uses small buffers to force snapshots.

## Results

| Commit | Buffers | Calls | Commits | `unknown` answers | Slowest resolution | Violations |
|---|---|--:|--:|--:|--:|---|
| `0fdb681` | default | 182,197 | 47,630 | 2,427 | 0.7 s | finding 1 |
| `0fdb681` | small | 168,316 | 43,429 | 2,419 | 1.1 s | findings 1 and 2 |
| `ff12b9c` | default | 280,240 | 68,172 | 3,168 | 0.8 s | none |
| `ff12b9c` | small | 268,890 | 67,434 | 3,415 | 1.1 s | none |
| `a02990d` | default | 302,046 | 72,759 | 3,002 | 0.8 s | none |
| `a02990d` | small | 312,854 | 75,717 | 3,467 | 1.5 s | none |
| `e80cb93` | default | 294,964 | 72,840 | 3,189 | 1.1 s | none |
| `e80cb93` | small | 274,605 | 66,597 | 3,353 | 1.8 s | none |

The first two runs had 21 faults and less load. No run lost data or gave a wrong answer. With about 60 dead clients a
run, the hot row's longest gap without a fault was 1.2 s.

The final runs, on `e80cb93`, used an otherwise idle 8-core AMD EPYC virtual machine. All 22 checks passed in both, and
all 19 changed records were detected.

## Findings

Findings 3 to 6 come from trying about 150 bad requests and commands. None crashed a node or left an unexpected process.

| | Finding | State |
|--:|---|---|
| 1 | With one live replica, transactions whose ID was on that shard waited for their whole deadline. The follower's answers kept the shard from counting as unreachable. | Fixed in `cb0aeda`: at most 10 ms. |
| 2 | A transfer to the preferred leader during a partition restarted the 2 s failure detector, and refusals took 2 s again. | Fixed in `cb0aeda`, which postpones that transfer. Other leader changes were not tested during an outage. |
| 3 | `Commit` with a `retry_token` and no new `Fetch` committed unconditionally, and `Validate` answered `valid`. A client that made this mistake lost updates silently. | Fixed: `invalid_argument`. |
| 4 | A 20 KB `Read` that named one 256 KiB row 4,096 times took a node to 5.2 GB. | Fixed: 16 MiB of values for a response. |
| 5 | `cluster restart` on a stopped host waited silently. The error `deadline_exceeded` was undocumented. | Fixed. |
| 6 | A `min_timestamp` of 2^62 or more moves the clocks to that cap for good. `--base-port 0` means 7400. An empty workload file gives a raw YAML error. | Open. |

## Can the checks fail?

Each of 19 single changes to a real record fails the check that it targets. Of 14 mutations built into real nodes, 11
were caught. `scan-ignores-prepared-writer` was caught only after adding scans straight after an acknowledgement, leader
crashes, and open-loop streams: closed-loop clients all block on a paused node within moments.

`read-from-deposed-leader`, `vote-with-empty-disk` and `absent-row-has-no-version` were **not** caught, the first two
even in three rounds of faults aimed at them. This check is no evidence for those three rules.

## Wrong guesses

The check of `GetBounds` was wrong twice, and was relaxed to what the API promises: the interval contains the value.

- It required `lowest` to include every acknowledged addition (42 alarms). A participant that has not heard the decision
  still counts the commit as undecided, so only `highest` includes it. The manual now says so.
- It then read `highest` as a set of bits (3 alarms). In each case the excess was twice the delta of a transaction in
  flight, which fits two undecided attempts of one ID. That only widens the interval.

## What the relaxed `GetBounds` check still requires

Both relaxations removed conditions that `docs/guarantees.md` does not promise. Let `low` be the bits acknowledged before the call, and `high` the
bits of committed transactions that began before its end.

- **A row that exists.** The check requires that `lowest` has only bits of `high`, and that `highest >= lowest | low`.
  Then `lowest | low` is a possible value inside the interval, so the check is at least as strict as "contains the value".
- **A row with `may_be_missing`.** If `low` is not 0, the check requires only that the interval overlaps `low..high`, so
  it could accept an interval that holds no possible set of bits. A separate pass over the two final records required
  such a value in all 40,000 bounds of these rows, 21 of them in this case, and found no violation.
- **Exactness is barely checked.** Only one call must be exact. It reads the stock and account rows after the last power
  loss, which would clear a reservation leaked in memory. During the run, an interval that is too wide passes. The
  evidence for exactness is the tester's `lock_release` check, not this one.

The first relaxation depends on "undecided" meaning that the row's shard has not heard the decision, which is how
`docs/api.md` and `docs/guarantees.md` define it.
