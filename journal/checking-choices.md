# Checking the store's choices

## Problem

The checker [replays each key alone](checker.md), keeps only a hash of a long value, and describes what an addition accepts as a range of counters.
`claim_bits` and `add_first` break all three: one operation depends on several keys, the model needs the bits, and "no four adjacent seats" is no range.

## Several keys

| option | result |
|---|---|
| Replay all keys of a hash tag together | Not built. A train with its fares would be one sequential unit, and every other check would need a second form. |
| **Divide the operation by key, using its outcome** | Chosen. |

A committed claim becomes a claim of its selected units, because any free ones are valid. A committed `add_first` becomes one condition for each skipped key and an addition.
A rejection becomes one condition for each key that the search visited. Whether a selection fits its request needs no rows, so it is checked once, with the answers of the ID.

This loses precision in one case. A rejection has no selections, so the choices of its earlier operations are unknown. Each key accepts the rejection if some choice
on that key explains it, and the keys need not agree. A transaction with one choice for each train, as in every workload, is checked exactly.

## The order

Two claims commute, and their timestamps can reverse real time as those of additions do. Treating a claim as a write would therefore raise false alarms.
Rules for each pair (claim, release, rejection, skipped key, condition) were the first plan. Instead, the scheduler decodes the step again and runs the model on the state in question.
That happens only when one call overtakes another, and a coach with only claims never reaches the scheduler. A change is kept as an XOR, so backtracking undoes it by applying it again.
A test compares the result with Porcupine on 1,500 permuted histories.

## Holds

The reversal of a hold depends on its selection, which a client may not know when it sends a release. The generator sends one only after the hold's answer.
The simulator sends releases at any time, so it records them at the end of the run.

## Stock that lasts

A train of 1,040 seats lasts a few milliseconds as the hottest of a crush. Loading enough coaches for one departure would make a claim search thousands of them, and a random
departure for each buyer would remove the contention. So a train has as many departures as its demand needs, and all its buyers ask for the current one.
They share the train's hash tag, so the hottest train stays on one shard.

## Watches

10,000 watchers receive too many rows to record. Each compares its own updates, and a digest of its rows with those of the others at the same position. One update a second for each
train enters the history. The lag is that of sampled claims, from the buyer's answer until the watcher has the bits. A probe row would have been simpler, but adds load and is not a seat.

## What the tests found

The simulator found no wrong answer in over 20,000 seeds. Within 1,200 seeds it detected 21 of the 28 mutations of these operations; scenarios and unit tests detect the rest.
The workloads found two causes of overload in the lock table's queues. One was a scan of a queue for each waiter, and is fixed. The other, the repeated search of waiting choices, needed [return groups](return-groups.md); `seat-returns` showed it.

These are the workloads at c1bf8be3, with default settings on 32 quiet vCPUs. All have the verdict `pass`. Only the first was repeated.

| Workload | Goal | Result | Stolen cores |
|---|---|---|--:|
| `seat-storm --shards 4` | One request each, and a p99 within 1.5 times that of unassigned seats | One each. 36, 38 and 47 ms against 25, 30 and 27: missed in one of three | 0 |
| `seat-release` | All answered within 1 s | The last after 1,019 ms, and a p99 of 970. The generator sent the last after 791 ms. | 0.2 |
| `seat-crush`, 15 s at 200,000/s | 70% of the rate of `crush` at 50 ms | p99 44 ms, and no rejection | 0 |
| The same at 280,000/s | | Missed: 2.6% unanswered | 1.8 |
| `seat-bots`, 15 s at 200,000/s beside 50,000 bots a second | No paying buyer times out | Missed: 1.7% unanswered | 0.2 |
| `seat-maps`, 30 s, through four SDK clients | A lag p99 of 300 ms; the buyers' p99 rises by at most 10% | 280 ms. Missed: 45 to 105 ms, but steal time may explain it | 2.3 |
