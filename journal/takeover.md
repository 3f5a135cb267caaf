# The time of a takeover

## Problem

On six separate servers, the 24 replicas of a dead one were whole 107 s after `replace_after`. The target is 60 s.

## Where the time went

24 shards on six emulated servers of 2 pinned cores, with agents, TLS, 10M wallets and the catch-up rate of an 8-core server. One host stops, so 12 replicas are rebuilt on one other.
The earlier build needed 9 s for each replica, two at a time, as on the separate servers. The cores were idle for over 40% of the run.

| Step of one replacement | Seconds | Waits for |
|---|--:|---|
| Retirement | 0.7 to 2.2 | Rounds of the controller |
| Start of the process | 0.1 to 2, typically 0.4 | The agent's fetch of the document |
| Start slot of an empty disk | 0 to 3, by the code | A timer that spreads the return of a whole zone |
| State transfer | About 2 | The catch-up rate |
| From its installation to the controller's next round | 1.5 to 3 | The missed entries and the poll; not separated |
| [Reopenings](bugs/growth-reopened-healthy-nodes.md) | About 3, inferred from the first two rows below | |

A start costs about 1.5 core-seconds, so 24 replicas need less than one of 8 cores for 40 s. The limit was the concurrency, and not the hardware.

## Options

| Build | Purchases/s | Replicas | Seconds | Worst p99 of a second meanwhile, ms | Steal |
|---|--:|--:|--:|--:|--:|
| Earlier | 25,000, 40,000 | 12 | 56.4, 54.8 | 262, 305 | 0.7%, 0.1% |
| Budgets lowered in place, with 12 shards and 7.5M wallets | 25,000 | 6 | 18.4, which is 37 for 12 | 89 | 0% |
| **Also four at once, and no start slot** | 25,000, 40,000 | 12 | 17.7, 20.5 | 153, 119 | 0.1%, 1.7% |

One run each, at a load average of 61 to 86 on the shared machine. None refused a purchase, and all passed the checker. The load of the earlier build's runs ended 15 and 7 s before their last replica.
The gains of the concurrency and of the start slot were not measured separately. For 24 replicas the last row extrapolated to 35 to 41 s.
[Six separate servers](six-servers.md) needed 64 and 67 s, because a transfer of 42 MB took 6 s there. With six at once, which is the default, they needed 40 s.

- A higher default of `copies_per_host` would not reach existing catalogs, which store 2, and would also double the moves. Replacements have three times that limit instead.
- Each keeps its catch-up rate, because it transfers for under half of its time, and halves the rate when CPU time is short. Dividing the rate by four would have slowed the only step that does work.
- Polling five times a second during a copy would save about 0.4 s of 6, for five times the status requests. Retiring ahead of a free slot would save 1 s, but retires instances that may yet return. Neither was built.

I first expected the transfer to take most of the time. With stores much larger than these it will, and the [acceleration](large-stores.md) then sets the pace.
