# Baseline

Commit **8cd6f11** is the first state in which the full cluster ran the crush end to end. It is an empty commit on top of
d1a09d1, and was measured afterwards. This command works there and on every later commit:

    go run ./cmd/puckett run workloads/crush.yaml --rate-scale 6.25

## Figures

144 nodes, 38M rows, 60 s, 32 vCPUs. Crush runs alternate with e80cb93 on a second machine of the same kind. "Taken" is the CPU
time that the host withheld from the virtual machine during the run.

| workload | commit | p50 ms | p99 ms | CPU us a purchase | load s | peak GiB | taken s |
|---|---|---|---|---|---|---|---|
| crush, 40,000/s | baseline | 23.6, 22.5, 23.3 | 36.0, 33.6, 37.1 | 289, 286, 299 | 13.0, 8.1, 7.9 | 19.7 | 41, 4, 4 |
| | e80cb93 | 20.0, 20.0, 20.5 | 29.9, 32.1, 33.2 | 258, 261, 265 | 18.3, 16.2, 16.6 | 16.7 | 21, 2, 2 |
| crush, 250,000/s | baseline | 31.2, 17,318, 27.0 | 54.6, 22,544, 52.4 | 87, 113, 81 | 11.1, 12.9, 7.0 | 20.4 to 23.8 | 61, 639, 1 |
| | e80cb93 | 11,584, 31.7, 24.0 | 25,248, 59.9, 51.2 | 96, 80, 71 | 16.8, 17.4, 15.6 | 17.2 to 18.6 | 890, 114, 1 |
| normal, one run | baseline | 29.0 | 50.6 | | 10.2 | 19.1 | |
| | e80cb93 | 21.3 | 38.3 | 295 | 15.9 | 16.4 | |

`hot_write_fraction` was 0.51 in all crush runs. Every purchase committed with the verdict `pass`, except in the baseline's second
run at 250,000: 96% committed, and the verdict was `fail`. That run's output did not keep the violated check.

## What this shows

- The design was right before it was tuned: the baseline already carried the goal's rate.
- My tuning used 15 s runs, in which p99 fell from 52 to 39 ms. Over 60 s the gain is much smaller, because the spikes that I
  removed were in the first seconds. The rest of the tail has no single cause in a trace of slow iterations and syncs.
- **Loading became twice as slow** between the two commits. The cause was not isolated. Storage memory fell from 100 to 88 MiB,
  and replication and pacing changed.
- When the host takes a fifth or more of the CPU time, neither version keeps up with 250,000 a second.
