# Overload

## Admission

A leader runs at most 1,024 transactions and queues the rest in arrival order. A fixed queue length cannot tell a burst of 250,000
buyers, which must be served, from sustained overload, which must be refused. The age of the queue's head can: a burst finds it at
zero and is queued whole. Arrivals are refused once it exceeds a third of their timeout, and a transaction with under a quarter of
its timeout left sends no prepare.

On 32 cores that held: a surge of 500,000 a second committed at 457,000, with a peak of 18 GiB against 17 GiB in the crush. The limits were not tuned.

## What still fails

Admission bounds the work per transaction, not the fixed costs. With 144 nodes on 4 vCPUs (one run each):

| offered a second | committed a second |
|--:|--:|
| 20,000 | 19,700 |
| 40,000 | 6,800 |
| 320,000 | 147, with repeated elections; 6,500 with `election_timeout=5s` |

All five runs from 40,000 a second up broke one check, the 10 s limit for resolving unknown outcomes (11.6 to 34.8 s), and no other.
1,002 nodes on 32 vCPUs broke it too at 10,000 a second. Two earlier `fail` verdicts on starved machines, whose output did not keep
the violated check, were probably the same.

Leads, none of them tried:

- The SDK queues `ResolveOutcome` behind new commits, and can refuse it as overloaded.
- A starved leader looks silent, so its peers probe all three of its replicas and abort their attempts. That adds packets and
  connections when CPU time is scarcest. The pace should probably grow with the measured delay, as the relay timeout does.
