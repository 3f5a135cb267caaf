# Assigned seats, fares and conditions

Paths are below `internal/core`. [Checking choices](checking-choices.md) has the tester's side, and [grouped prepares](grouped-prepares.md) the members.

## Problem

Most riders ask for "the best four adjacent seats from stop 3 to stop 7". A client had to read, choose, commit and repeat, and all clients chose the same seats.
These figures are from an application on ac32cf6: 1,000 such buyers of one train of 1,040 seats, on 4 shards of a busy machine.

| Method | p99 | Rejections |
|---|--:|--:|
| Control: unassigned seats in counters | 30 to 61 ms | |
| A counter for each seat and segment, best seat first | 12.8 to 14.9 s | about 60,000 |
| The same, with a random seat | 1.2 to 2.9 s | about 850 |
| One bitmap row in `Transact` | 2.0 to 2.3 s | |
| The application's own allocator process, a single point of failure | 46 to 99 ms | |

So the commit path was fast enough, and only the choice had to move into the store. With `claim_bits`, the workload `seat-storm` needs one call for each buyer.
On a busy machine its p99 was 1.2 times that of the unassigned control in the same run.

## The data model

A coach is a bytes row with one bit for each seat and segment. A list of candidate counters would have needed about 5,000 keys for one train.

| Question | Choice | What lost |
|---|---|---|
| Where do the arguments live? | Encoded in `Operation.Value`, with the first key in `Key` | Fields would have grown every operation from 96 to at least 128 bytes, and slices of keys and units need an allocation in each decoding. Routing, byte limits and all code that copies an operation work unchanged. |
| What does an absent candidate do? | It rejects the claim if the search reaches it. | Skipping it hides a misspelled coach until the train sells out. Requiring all candidates needs a lock on each, so one `Transact` on a coach would wait for the whole train. |
| May a hold release bits? | No | Its reversal would be a claim, which can fail, and a permanent release could make the reversal of a claim free another rider's seat. |
| Which rows keep a creation timestamp? | Only bytes rows that have had a bit operation | Every put of a `Transact` would have grown by it, and followers could no longer derive such a row from its prepare record. |

## Escrow by bit

Each holder reserves the bits that it changes, and no two reserve the same bit. One bitmap for each row then suffices, for claims and releases alike: a reserved bit may have
either value, and any other is certain. A claim is granted units that are clear in `value | reserved`, is rejected if none is clear in `value &^ reserved`, and otherwise waits. No step visits the holders.

The table *resolves* a choice at each evaluation, to steps on single keys, and the grant makes the last resolution final (`lock/choice.go`). A holder therefore looks like any other, and
commits, cuts, scans, the prepare record and a new leader's restoration need no knowledge of candidates. Only a rejected `Transact` logs its unresolved steps, because it must lock every candidate.

Rules that I had not expected:

- **A preference must not cause a rejection.** A transaction claims any seat, and then seat 1. If seat 0 is reserved, the first claim prefers seat 1, and the second fails because of an undecided transaction.
  After such a failure the table resolves again without passing over anything, and the request waits if that is uncertain. So every rejection is one of the exact search, which is also what a checker can verify.
- **Younger claims pass a waiter.** Behind an addition that waits for units, all younger ones wait. For bits that would stop a coach for each contested exact seat. They stop only once a drain is strict, and the waiter has lasted through it.
- **Bots cause no wait.** A counter becomes scarce when someone waits for its units. Claims pass over reserved seats, so bots with empty wallets kept the best ones without that signal. See [failing claims](#failing-claims).
- **A claim is in doubt only if all that it waits for is.** Otherwise one unreachable coordinator would refuse buyers whom another coach could still serve.

## Conditions

An addition with `result_min` is granted if it passes at both ends of the counter's range. A later addition may commit before it, so the range must stay above the holder's *floor* until its decision (`lock/condition.go`).
An entry keeps a sorted multiset of floors, and one of ceilings. Holders share a few values, so no release scans them. The limits narrow the headroom, which members of groups already respect.

The design gave the keys that `add_first` skips a shared lock. That conflicts with every addition: a buyer of one seat would wait for all parties of two that have skipped the last cheap seat, and a request would change
queues whenever its choice changes. But "the delta does not fit" is only a `result_max` on an addition of 0. So a skipped key is such a step that writes nothing, in the delta mode. Buyers of all fares run concurrently,
a refund waits only if it is large enough to matter, and drains and restoration were already there.

Several additions to one key needed nothing new: they are [mixed deltas](mixed-deltas.md), and a claim with a condition takes that path.

## The time of a commit

An outcome and a feed entry have the coordinator's wall clock in milliseconds, as a varint of 6 bytes before the variable fields. Neighbouring outcomes share most of them, which the tables' columns remove.
A commit in one round takes it when it logs its intent, so that a recovering leader reports the same time.

## Cost

A purchase with 1.5 legs of 13 coaches, at 40,000 a second on 6 shards of a busy machine, in microseconds of CPU time:

| | Leaders | Followers | Generator | Bytes that leaders send |
|---|--:|--:|--:|--:|
| Counters, as members | 50 | 32 | 10 | 532 |
| Claims, as branches | 83 | 38 | 17 | 1,028 |
| Counters, in two later runs | 48, 64 | 27, 36 | 13 | 504, 540 |
| Claims, as members, alternating with those | 64, 75 | 32, 37 | 17, 18 | 929, 965 |

`BenchmarkClaim` takes 2.1 to 2.8 us there without an allocation, also for a sold-out train. Two fifths of it pin the 13 candidates, which a member avoids. The search tests 8 bytes of units at once, and skips those without a free one.

| Later change | What it gained |
|---|---|
| A choice has the common prefix of its keys once, and the rest of each. A node joins them only for the coaches that it visits. | 13 coaches take 27 bytes after the first, instead of about 170. Validation checks the tag and the encoding of the prefix once. |
| The row cache admits a row of bits when it is written, up to 228 bytes with its key. A new coach is known by its zeros. | Before, a claim that missed its coach became a branch and read all 13. At 350,000 a second that was 1.5% of the prepares, and 7% of the hottest leader's time. |
| A reservation keeps its decoded arguments, and units change as whole words. | Decoding was 5% of the hottest leader's time. |

`BenchmarkSeatPurchase` then took 18.4 us for all leaders together on a busy machine, and `BenchmarkPurchase` 12.0. The difference has no large part: the search is 1.5 us, and validation, compression and the selections about 0.6 each.

## Failing claims

`seat-bots` left 1.7% of the paying buyers unanswered. A row then became scarce after four more aborts than commits, and a claim on it was a branch that voted twice. That had two faults.
The hottest leader evaluated 13 coaches for each bot, and twice for each buyer. And its departures sold out in 8 ms, before the first abort had arrived, so the bots reserved each new one.

| Option | Result |
|---|---|
| A member can vote for a deferral, and the second prepare can be a member. | Not built. It halves the cost, but each bot still reaches the hottest leader, and each row must still learn. |
| **The coordinator scores the slot of a train, and sends its prepares after the other guards' votes** (`txn/commit/failing_claims.go`) | Chosen. It replaced the count of aborts. |

A coordinator sees every failure anyway, also while it postpones, so the protection does not lapse every 500 ms. All coaches and departures of a train share the score. A claim that fails on its own shard resets it, so a sold-out train is asked first.
With 40,000 buyers and 25,000 bots a second on three trains of a busy machine, the hottest leader fell from 53% to 33% of a core, and members rose from 77% to 100% of the prepares. Buyers of such a train pay one more round.

## Long queues

A waiting choice is in the queues of all its candidates, and any change of one may end its wait. Bursts on trains that sell out showed four costs, of which the simulator has none, because its CPU is free.

| Cost | Change | Result, on a busy machine |
|---|---|---|
| Each evaluation searched every coach twice. | A waiter remembers its failed search until bits of that row may have been freed (`lock/search.go`). | A pass over 1,000 waiters: 3.7 to 4.5 ms before, 1.9 after |
| Each delta scanned all older waiters for one with precedence. In a burst nearly none has it, since they await votes. Counters had this too, but a fare that is nearly sold out keeps its queue long. | Those with precedence have their own lists (`lock/unit_order.go`). | A pass over 10,000: 815 ms before, 1.1 after |
| One iteration evaluated every waiter, once for each queue. Votes then took over a second, so reservations lasted longer and the queues grew. | A *sweep* evaluates each once, and at most 256 in vain in an iteration. A participant does not queue a choice that it redirects. | A burst of 47,000 with fares: 7.1 s before, 3.0 after. As holds: 5.5 and 1.1 s. |
| Entering and leaving 16 queues took as many binary searches, a fifth of a leader's time. | The index in one queue is the first guess for the next. | Not measured by itself |

**This was not enough.** `seat-returns`, a burst of journeys on several trains with fare tiers beside expiring holds and refunds, still refused about 87% of its requests on 8 shards of an overloaded machine, where counters answered all within 2 s.
The hottest leader then had 11,000 waiters, most of them older than a second. A third were branches of transactions that are pinned to another train. A quarter needed no units, and so were probably stopped by a drain or a waiter on a fare.
My reading is a convoy: while a cheap fare has an undecided return, the strict order stops every buyer of that train, and those keep seats reserved on their other trains. A smaller burst of that shape takes 63 ms in the simulator, so slow votes are part of it.
[Return groups](return-groups.md) confirmed the convoy and ended it. Its parking replaced the sweeps and the guessed index of this table.

## Evidence

`TestChoicesAndConditionsMatchASerialExecution` compares the lock table with a serial execution, across restorations. The scenarios `TestClaim*` and `TestFare*` have one script for each rule, and `selection_mutations.go` their mutations.
20,000 simulations with the independent checker found no violation. One mutation survived at first: an `add_first` that skipped an uncertain key was still stopped by the condition on that key, until the mutation dropped that too.

Running the older model test of the lock table 20,000 times found a delay from before this work: an addition of 0 stayed behind a waiter that had left, until the next decision on its counter.

## Selections in the order's row

A purchase in one request encodes its order before the store chooses, so only the outcome had its seats, and `outcome_retention` made it impossible to refund.

| Option | Why not |
|---|---|
| The client writes the seats in a second transaction. | A crash between the two leaves the same order, and every purchase commits twice. |
| Outcomes with selections never expire. | Retention and erasure would not apply to a sale of assigned seats. |
| A new operation writes the selections to a row of their own. | One more row for each purchase. |
| **A put appends them to its value** | Chosen. |

Its shard completes the value when it applies the decision, as it does a hold's reversal. So the decision carries the outcome to that shard, no follower derives the row from the prepare record, and no transaction reads it by hand-off.
The line is JSON, which every client's language can parse. The checker keeps only a hash of most values, which is now two CRCs, because those can be extended by the line.

## The workloads on a quiet machine

These are default settings on 32 vCPUs, with the verdict `pass`. The crushes ran for 15 s. Cells are p50 and p99 in ms, with the stolen cores in brackets. Each is one run unless it lists several.

| Workload | At c1bf8be3 | At 139e3b7a |
|---|---|---|
| `seat-storm --shards 4`, p99 against unassigned seats | 36, 38, 47 against 25, 30, 27 | 36, 40, 39 against 27, 29, 27 (at c6c0daaa) |
| `seat-release`, the last answer | 1,019 | 805 (0.05) |
| `seat-crush` at 280,000 a second | 2.6% unanswered (1.8) | 38, 73 (0.8) |
| `seat-crush` at 350,000 a second | | 42, 74 (0.38), at 62 us in the nodes and 9 in the generator |
| `crush` at 400,000 a second | | 30, 45 (0.35), at 51 and 6 us |
| `seat-bots`, 200,000 buyers and 50,000 bots a second | 1.7% unanswered (0.2) | All commit, at 36, 76 (0.61) |
| `seat-maps`, the buyers' p99 without and with watchers | 45, 105 (2.3) | 37, 46 (0.38), and a lag of 156 |
| `seat-returns --shards 8`, the last answer of the burst | A collapse | 1,546, and at c6c0daaa 941 and 1,011 |

Two goals are missed. The crush answers everybody at 350,000 a second, but not within 50 ms, and 280,000 is no faster. Its log is as fast as that of `crush`, and a vote takes 21 ms instead of 14. My guess is the hottest leader, which has half a core of work, or longer epochs; neither is proven.
The buyers' p99 of 46 beside watchers comes from the two seconds in which all join and get 135 KB each: those had 109 and 57 ms, and the other seconds 29 to 47, against 32 to 43 without watchers.

## With memory that was used before

The first use of a new virtual machine's memory appears as steal time, so these runs wrote to most of it first. All had the default settings and the verdict `pass`.

At 9734c84f, with 3M wallets, 280,000 purchases a second and 12 s. Cells are p50/p99 in ms.

| | `seat-crush` | `crush` |
|---|--:|--:|
| All buyers, with the stolen cores | 31/51 (0.25), 30/45 (0.04) | 27/42 (0.03) |
| Those who use the busiest leader | 31/51 | 26/41 |
| Those who use the median leader | 30/50 | 26/41 |
| Cores of those two leaders | 0.48, 0.28 | 0.27, 0.25 |
| All votes; replication | 18/32; 4/11 | 14/24; 4/11 |
| CPU us of leaders, followers and generator | 50, 26, 10 | 43, 26, 6 |
| Time between a leader's syncs, ms | 9.3 | 7.1 |

So the guess of the hottest leader was wrong, and so was that of a wait in the lock table: 99.9% of the prepares were members, and the busiest leader's buyers were no slower than others.
Claims take more CPU time, the relays then run later, and every epoch is longer. The earlier p99 of 73 ms at this rate had 0.8 cores stolen, and that at 350,000 half as much, which probably hid its dependence on the rate.
No function has much of that CPU time. The search for free units takes 6% of the hottest leader's, so I left it unchanged.

At 6e1b7e41, with each workload's own data set unless stated:

| Workload | Goal | Result, with the stolen cores |
|---|---|---|
| `seat-storm --shards 4` | A p99 within 1.5 times that of unassigned seats | Missed in two of three runs: 1.2, 1.9 and 1.6 times (0). One attempt each. |
| `seat-release` | All answered in 1 s | 863 ms (0.07). Two leaders changed. |
| `seat-crush`, 280,000 a second for 25 s | 50 ms at 70% of the rate of `crush` | Missed: 32/52 (0.05) |
| The same, 315,000 for 12 s, 3M wallets | | 38/68 (0.43) |
| `seat-bots`, 200,000 buyers a second for 20 s | No buyer times out | All commit, at 35/71 (0.11) |
| `seat-maps` | A lag of 300 ms, and a rise of 10% | 158 ms. The rise is missed: 13% (0.56). [The joins](watch.md#the-buyers-p99-while-watchers-join) no longer stand out. |

## Current behaviour in brief

A shard *resolves* a `claim_bits` or `add_first` to steps on single keys when it grants their locks (`lock/choice.go`). Its record and its vote have the result. The coordinator
puts that in the outcome, from which the ID's shard builds a hold's reversal. Barriers and feeds see only resolved operations.
