# The cost of the restructuring

The typed requests, the tables of methods, records and operations, and the state machines of attempts and branches were to cost at most 3% of the CPU time of `crush`.

`crush --rate-scale 6.25` on 144 nodes and an otherwise idle machine with 32 cores, alternating with ac32cf6. Every verdict was `pass`. The CPU times are microseconds for each purchase.

| Series | Commit | Nodes | Generator and SDK | p99 ms | Stolen cores |
|---|---|---|---|---|---|
| Default settings, 20 s | ac32cf6 | 73.5, 61.6, 66.5 | 8.1, 6.8, 7.4 | 185, 42, 41 | 3.81, 0.01, 0.02 |
| | 500b4dee | 71.0, 67.6, 70.0 | 8.9, 8.3, 8.8 | 48, 44, 47 | 0.05, 0.01, 0.02 |
| `max_proposals_in_flight=8`, 15 s | ac32cf6 | 71.6, 68.3, 66.7 | 7.8, 7.6, 7.5 | 45, 44, 43 | 0.12, 0.08, 0.03 |
| | 0a55da43 | 70.6, 70.1, 69.9 | 8.7, 8.5, 8.5 | 55, 47, 41 | 0.22, 0.05, 0.03 |

The nodes' medians rose by 5.3 and 2.6%, and both lie within the range of ac32cf6. These commits also have the fixes that change behavior, so the restructuring's own share is not known.
`BenchmarkPurchase` rose by 6% in instructions, of which the state machines are 1%. The profile for the compiler was recorded again, on a busy machine, which may count too.

The generator rose by 12 to 19%. In a profile, about 6% of its time is the client's memory of unknown IDs: each call has a pooled object that another core takes, and that has left the cache when the answer arrives.
Looking up the ID only for an answer that is not final would avoid that.

`overload` ran in the second series too. Its surge was answered to 94.2, 99.1 and 100% at ac32cf6, and to 90.2, 96.5 and 95.0% at 0a55da43. The cause is not established; the generator needed 11 to 12 us instead of 9 to 10.

The client now does that, and prefetches a frame's exchanges. In one later run the generator needed 9.4 us in `overload`, and the [whole surge committed](epochs.md#whole-runs). That run also had epochs and grouped prepares.
*Inferred:* the surge of 540,000 a second was at the machine's capacity, so that a few percent of CPU time decided the refusals.
