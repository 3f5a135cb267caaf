# Two durable rounds against one

## Problem

On a shared disk one commit of a shard takes 5 to 7 ms, and a purchase waits for two in series. Parallel commit removes
the second from the client's path.

## What was built

Commit 8bffc0b has it behind `one_round_commit=true`, and 3d441f3 removes it.

The coordinator logs a staging record with its own share while the participants prepare. Once all are durable the
transaction has committed, at one above the highest vote, and the client is answered before the decision is logged. It passed
6,000 simulator runs, half of them with the switch on. It needed about 300 lines:

- Nobody may hear of an abort until the removal of the staging record is durable, so refusals also wait for a sync.
- A new leader must ask every participant. One that is not prepared logs a fence against earlier terms, or the deposed leader
  could still collect its vote and acknowledge a commit. **12,000 simulator runs did not notice the removal of that fence.**
- While any participant is silent, that new leader can neither commit nor abort, and the locks on all other shards are in doubt.
  With two rounds it aborts at once.

## Results

Three alternating runs each, on 144 nodes. The first row compares d1a09d1 with the same change on top of it.

| | two rounds | one round |
|---|---|---|
| 250,000/s, 15 s: p50 ms | 31.2, 40.6, 30.8 | 33.7, 27.2, 27.4 |
| p99 ms | 61, 98, 86 | 132, 144, 154 |
| CPU us per purchase | 89.0, 87.0, 89.9 | 89.8, 91.9, 93.5 |
| log bytes per purchase and leader | about 420 | about 595 |
| 40,000/s, 8 s: p50 ms | 20.9, 20.3, 20.3 | 16.2, 16.7, 16.6 |
| p99 ms | 33.6, 30.7, 31.2 | 25.0, 26.5, 26.7 |
| `stranded-locks.yaml`, 18 s: reachable p99 ms | 49.3, 53.5, 48.5 | 43.5, 43.1, 40.1 |

## Choice

Two rounds. One round saves 4 ms at the median, but it lost at the headline rate, logs 40% more, and has a safety rule that
the tester cannot see.

I expected it to hurt `stranded-locks.yaml`, and it did not, because that workload has no failover during the partition.

## Repeated without the disk stall

The p99 at 250,000 above was measured before the segment fill was fixed (`cache-misses.md`). These are three alternating pairs of 10 s on an
otherwise idle machine. The binary is 8bffc0b with `internal/wal/segments.go` of 800296e, run with
`--tune max_pace=2ms,proposal_interval=6ms,one_round_commit=true` or `false`. Every verdict was `pass`.

| | two rounds | one round |
|---|---|---|
| 40,000/s: p50 ms | 20.3, 20.2, 20.3 | 15.4, 15.3, 15.0 |
| p99 ms | 27.4, 27.6, 30.1 | 20.1, 19.9, 19.2 |
| 250,000/s: p50 ms | 32.0, 28.0, 30.8 | 55.3*, 25.5, 25.2 |
| p99 ms | 60.4, 45.8, 50.5 | 987*, 53.7, 45.9 |
| CPU us per purchase | 90.0, 88.0, 91.2 | 98.4*, 96.1, 95.5 |
| disk writes, MB/s | 559, 563, 569 | 843*, 909, 899 |

\* The host took 4 cores from this run.

The stall did explain the worse tail. One round lowers the p99 at normal load by 8 ms. At 250,000 a second it has the same p99 for 7% more CPU
time and 60% more disk writes, and those two limit the headline.
