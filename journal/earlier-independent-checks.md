# Independent checks of formats 1 to 4

## Problem

The tester shares the SDK with the store, and its checker sorts by timestamps that the store supplies. A wrong
assumption could be in both. This check has its own client, fault injector and checker, written from the promises and
the manual. It uses HTTP/JSON only, never sends `min_timestamp`, and does not record commit timestamps. It copies one
piece of logic: the hash from a key to its shard. It is not part of this repository.

The check of format 1 comes first. [Format 2](#format-2) was checked by another program.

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
| 6 | A `min_timestamp` of 2^62 or more moves the clocks to that cap for good. `--base-port 0` means 7400. An empty workload file gives a raw YAML error. | The first is fixed in format 2. The others were not checked again. |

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

## Format 2

A second client and checker were written from the manual, with Go's standard library only. They use HTTP/JSON, send no
`min_timestamp`, record no commit timestamp, and do not compute a key's shard.

### Method

Four shards run as 12 processes on loopback. Transfers, purchases, read-then-write updates and reads arrive in an open
loop at random nodes, beside two sequential writers. Of the transfers and purchases, 30% race with a duplicate, a reuse
of the ID, a `ResolveOutcome` or a deadline of 2 to 31 ms. Each request increments two counters of its own.

| Promise | Check |
|---|---|
| Durability | Every acknowledged commit is in the state after all nodes are killed and lose their markers. |
| Atomicity, at most once | A request's two counters are equal, and sum to at most 1 over the requests of an ID. Final answers never change. |
| Conservation | Each row equals the sum of the applied requests, and is not negative. Every read of all accounts has the same sum. |
| Order of reads | A value lies between those of the commits acknowledged before the read and begun before its end. A read of one writer's 12 rows is a prefix of its commits, and no shorter than an earlier read. No two updates replace one value. |
| True rejections | Committed transactions alone can make the named guard fail. Purchases with an empty wallet keep reserving a row that is never sold. |
| `unknown` | Final within 10 s of the fault's end. The next fault waits for that. |
| `refused` | A request that was only refused is not applied. Such IDs stay unresolved until the end. |
| Backups | Each is restored onto 1, 2 or 3 shards. It has whole transactions and matching outcomes, every commit acknowledged before it began, and none that began after an omitted one was acknowledged. A proxy delays the backup client's requests to one shard by 10 ms. |
| Reboot | With one zone dead for 10.5 s, commits resume within 10 s of a second zone's start without markers. |

A run has 15 faults: kills and pauses of the leaders or a shard, three partitions, wiped disks, old disks with and without
their markers, both kinds of damage beside a lagging zone, and the reboot with a current and with an old disk. It takes
110 s. One phase uses small buffers to force snapshots, and another takes about 30 backups beside one writer.

### Results

The machine had 32 cores and a load average of 50 to 130 from other work.

| Commit | Variant | Commits | Reads | `unknown` answers | Backups | Slowest resolution | Violations |
|---|---|--:|--:|--:|--:|--:|---|
| `23b540a` | default, worst of 3 runs | 43,212 | 23,046 | 857 | 17 | 0.6 s | none |
| `a9ecf5e` | default | 54,265 | 25,064 | 597 | 16 | 0.6 s | none |
| `a9ecf5e` | small buffers | 54,029 | 24,633 | 719 | 16 | 0.5 s | none |
| `a9ecf5e` | upgraded from killed `800296e` nodes under load | 58,074 | 26,747 | 628 | 17 | 0.8 s | none |
| `733f5e8` | default | 61,340 | 25,507 | 495 | 18 | 0.5 s | none |
| `733f5e8` | small buffers | 57,297 | 24,680 | 557 | 16 | 0.5 s | none |

Each run then changes its own record in 18 ways, and each change fails the check that it targets. `800296e` fails the
backup and reboot checks. All 8 mutations that were built into real nodes fail: `ignore-recorded-outcome`,
`sold-out-for-reserved-units`, `report-unknown-as-refused`, `new-leader-forgets-locks`, `read-ignores-prepared-writer`,
`cut-holds-no-answer`, `vote-with-empty-disk` and `trust-old-disk`. The last two fail because nodes panic.

### The known faults of format 1

| Fault | `800296e` | Format 2 |
|---|---|---|
| Backups with a gap | 18 of 64 | 0 of 188 |
| `min_timestamp` of 2^62 | Moves the clock | `invalid_argument` |
| `restore --tls` in progress | 12 sockets; a read needs no token | No socket |
| The source's version, with an equal timestamp, in a restored cluster | 15 of 15 checks pass | 0 of 36 |
| A commit after the backup | `aborted` | With `restore_point` in the API, the command and the dashboard |
| `shard_count` edited from 2 to 1 | Ready, 2 of 6 wallets absent | Refused by directories of both formats, and for a client |
| Cancellation of an absent order | Pays out | Rejected, as for rejected and cancelled orders |
| `GetOutcome` without a majority; an ID reused with other fetched keys | `refused`; `committed` | `unavailable`; `already_exists` |
| A repeated `import --overwrite`; `put --counter` | Resets balances; drops `max` | Writes nothing; keeps both bounds |
| `replace-host` of a running or paused host, or of a second zone | Accepted | Refused |
| 8 files with totals, 4 with rounded keys | All accepted | All refused |
| CRLF in a field; 2^53+1 in JSON; a page token with another prefix | Changed; a number; accepted | Kept; a string; refused |
| The dashboard, with a late response or a trailing space | The wrong outcome | The right one, with its ID |
| One zone dead, and a second rebooted | No commit in 10 s | Commits resume in under 2 s |
| A disk rolled back with its marker | Panic | Rejoins |
| A node certificate that is valid from tomorrow | The node does not start | Nodes, commands and backup work |
| Log writes, by `strace` and `fdinfo` | `RWF_DSYNC` only | The descriptor has `O_DSYNC`. Not run under gVisor. |
| 1,100 idle connections with 1,024 descriptors | The node exits | Ready |
| Two concurrent `cluster up` | No node runs in 2 of 3 trials | All run in 3 of 3 |
| `nohup` and SIGHUP; a marker of another user | Exits; blocks the start | Runs; ignored |
| `cluster restart` with invalid credentials | Stops 2 nodes | Stops none |
| Elections of 6 shards in two periods of 14 s, while only one zone reaches both others | 48 and 48 | 3 and 0 |

An upgrade by the changelog, and a restore of a format 1 backup onto another shard count, both gave an identical export
of 20,001 rows and the same outcomes. An import that format 1 had not finished resumed without resetting a balance.

### Findings in format 2

| Finding | State |
|---|---|
| `cluster status` listed nodes of format 1 as down, but counted them as ready, called their shards healthy and exited with 0. | Fixed: `TestIncompatibleNodesAreNeitherReadyNorServing`. |
| After a restore onto another shard count, an `import --overwrite` that format 1 completed is new, and resets balances. Its markers contain the old shard count, which the restored cluster does not record. | [Since fixed](bugs/format-1-import-misreported-as-repeat.md). |
| A row named `Total` whose amount is not the sum is now imported. Format 1 refused it by its label. | A consequence of detecting totals by value. |

### Wrong guesses in the second check

- **A sequential writer of multi-shard transactions found no gap** in 29 backups of `800296e`. Its successive commits share
  shards, which orders their timestamps. A writer whose commits each stay on one shard finds gaps. Other traffic hides
  them too: `cut-holds-no-answer` passed the fault phase, and fails the phase with one writer in 4 of 31 backups.
- **A damaged zone beside a lagging zone was not enough** for `trust-old-disk` and `vote-with-empty-disk`. Both failed
  after two changes: the old disk is copied after the lagging zone stops, so that zone knows of no later write, and the
  intact zone returns for 150 ms only, which suffices for a handshake but not for an election.
- **The partial partition needs steady cross-shard traffic.** An idle cluster of `800296e` had no election.

## Separate machines

Client relays, substitute relays and faster elections act only between machines and from 12 shards on, so the local checks cannot reach them.
Two TLS clusters shared six servers and three spare hosts, each a VM of 4 vCPUs, and suffered the same faults. Where we sampled it, their CPU time was 75 to 100% used.

| Cluster | Client and checker | Load for 200 s |
|---|---|---|
| 18 shards | `internal/tester/blackbox -cluster` | 600 actions a second, bursts of 10,000, a feed, snapshots, and backups with restores |
| 24 shards | `puckett run --cluster --external-faults` | 17,000 requests a second, 150,000 holds at once, 200,000 purchases a second for 6 s, a feed, audits, backups and restore points |

The fixed schedule pauses and kills the busiest relays, also during the surge, and loses and reorders packets. It partitions a host, a zone in one direction, two zones from each other
and a host from the clients. It sets clocks an hour ahead and behind, pauses a host, erases one host's disk, and cuts the power of one host and at last of all.
`add-hosts` and `remove-hosts` run meanwhile. Its second run also resets the clients' connections and pauses a shard.

| Commit | Faults | API transactions | Restores | SDK operations | Wrong answers, crashes | Resolution within 10 s |
|---|---|--:|--:|--:|---|---|
| `5ac5c1a` | 13, fixed | 478,716 | 9 | 5,098,991 | none | missed after the last power loss |
| `15c121a` | 30, mostly random, with slow disks; 4 hot routes; no moves | 429,799 | 8 | 4,019,919 | none | not checked |
| `a9aa148` | 17, fixed | 465,702 | 8 | 5,245,433 | none | missed after the last power loss |
| `5014a36` | 16, fixed | 494,754 | 9 | 5,281,725 | none | met: 2.7 s for the API, 7.3 s for the SDK |
| `f154ca2` | The same | 494,212 | 10 | 5,326,074 | none | met: 4.9 and 6.8 s |

Each of five changes to the first API record fails the property that it targets: a lost order, a wrong read, a wrong restored counter, a lost delivery, and a commit reported as refused.

### Findings on separate machines

| Finding | State |
|---|---|
| After a relay's replica had moved, a client kept the offer of a leader on the former host. The relay closed its connection as corrupt, 221 times in 18 s. | Fixed in `c730e5f`: the relay drops the segment. The next run had no such warning. |
| After a power loss of all hosts, outcomes stayed unknown for at least 14 s and 10.4 s from the last reboot. Promise 3 allows 10 s. A rebooted shard needs all three replicas, and the slowest node took 9.9 s and 12.0 s to open its files. | Goroutine dumps of two later reboots show the scan of the retained log, 33 to 121 MiB a node in the second, while the CPUs are 1 to 6% idle. Nodes that serve compete with it on equal terms. The log is now [shorter](log.md#the-time-of-a-start). |
| The feed's lag reached 24 s, 18 s and 109 s, and the continuous backup's 25 s, 16 s and 33 s. Neither lost a commit. | The tester's consumer [waited for its acknowledgements](change-feed.md#a-consumer-that-stayed-behind). |

### What this check does not show

- **Both checkers passed the runs that missed promise 3**, because they take the whole load for one external fault. The miss appears only when the saved record is checked again with the real fault times.
- It did not hit the two defects that `cbf5600` fixes, although the first run had them. That run reset no connections.
- Promise 6 was observed but not asserted: while one shard was paused, the SDK committed at least 70% of its previous rate.
- Escrow blocks were seen only in the API's cluster. The SDK's had none, even with 4 hot routes, probably because its exact reads include them.
- We first blamed the slow start on API calls in the same process, because the API's nodes start two to three times slower with logs of similar size. The dumps had under 100 goroutines. The likely cause is that its smaller entries have [more padding](log.md#the-time-of-a-start).

## Thirty minutes with faults

`workloads/endurance.yaml` at 57c6e31 on 3 shards with `memory_bytes` at 64 MiB. Nodes and generator shared two cores, so that the check fitted in memory, and the rate was 9,310 requests a second, half of their peak.
The verdict was `pass`, with 143 faults and 18.9M operations, and the longest resolution took 0.8 s.

We had defined flat memory as at most 15% growth of anonymous resident memory from the middle ten minutes to the last, on the three nodes that no fault restarts. One missed that: the factors were 1.16, 1.01 and 0.97.

| Mean MiB | Minutes 1 to 10 | 11 to 20 | 21 to 30 | Range of the samples |
|---|--:|--:|--:|---|
| Node 0.0 | 139 | 146 | 170 | 124 to 220 |
| Node 1.0 | 126 | 138 | 139 | 102 to 170 |
| Node 2.0 | 129 | 160 | 155 | 97 to 198 |

Node 0.0 still fell to 139 MiB in minute 28, so the samples may only follow its garbage collector and leadership. An earlier run had 1.03 to 1.07. The live heap was not recorded then.
A later run of 30 minutes, with format 4, nine nodes and 143 faults, passed. In it, three series of the live heap rose from 11.5 to 13.3, from 8.9 to 10.1 and from 8.8 to 11.9 MiB, which bounds a leak but does not exclude one.
