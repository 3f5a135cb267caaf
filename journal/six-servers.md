# Starts at peak on six servers

## The question

One machine hides the cost of a start, because a cold node can use any idle core, and pinned cores have neither TLS nor real power losses.
Do six separate servers of 8 cores hold 150,000 purchases a second through a growth, a power loss, a zone's return during migrations, and a replacement? One more machine generates the load.

## Method

48 shards, 38M rows, agents, TLS and the default settings, except a short `replace_after`. Each run had a new data directory. A power loss dropped the unsynced writes, the restart markers and the page cache.
The servers are virtual machines on shared hosts, whose traffic goes through tunnels. Set A and set B were different machines, and were not selected. *Stolen* is the mean of the worst server, of its 8 cores.
The earlier build is c78ba2f4. The figures of d58e5dfc are from the independent test that found these bugs, on other machines.

## Results

All of these runs have the verdict `pass`.

| Event | Build, set | Stolen | Refused | Worst p99 of a second, ms: before; during | Other |
|---|---|--:|--:|---|---|
| Growth to 60 shards | d58e5dfc, at 100,000 a second | Over 4 | 678,108 | | 14 of 60 shards redundant |
| | Earlier, B | 2.4 | 2,200 | 537; 2,081 | 8 of 60 redundant; 71 s |
| | New, A | 3.2 | 0 | 115; 160 | No replica stopped; 25 s |
| | New, B | 2.7 | 1,315 | 432; 2,073 | 56 of 60 redundant in one sample; 51 s |
| | New, B | 4.3 | 0 | 352; 1,130 | 58 of 60 in one sample; 47 s |
| A zone loses power for 9 s during that growth | New, A | 1.1 of the other four | 0 | 105; 442 at the loss, 285 after the return | Redundant 24 s after the return |

| Event | Build, set | Stolen | Result |
|---|---|--:|---|
| All six lose power for 3 s | d58e5dfc | | Full rate after 12 s; 349,883 `overloaded` |
| | New, with the agents' wait below, A | 3.0 | 4.5 s; 703 |
| | New, B | 2.6, 1.2 | 3.5 s; 2,216. 3.5 s; 1,585 |
| One server is lost | d58e5dfc, at 120,000 a second | | Whole 107 s after `replace_after`; redundancy fell from 24 to 15 shards |
| | Four at once, A and B | 3.0, 2.6 | 64 and 67 s |
| | Six at once, B | 1.2 | 40 s. No second after the failover had a p99 above 178 ms, and redundancy stayed at 24 or more. |

The time to the full rate runs from the start of the agents to the first second at the full rate. Purchases are also refused as `unreachable` until their shards serve. A report counts its refusals for the whole run, so the few
`overloaded` ones are attributed to the power loss because no second of the replacement fell below 145,000 commits.

- A booting agent waited 1 s for the catalog, whose nodes only the agents could start. It now starts its nodes after 0.35 s.
- In a growth, the new nodes start within 4 s. The long seconds of set B came later, during migrations, and their cause was not traced. That set had such seconds before the command too.

### A surge beside exact reads

`surge-beside-exact-reads` at 0.8 of its rates, without agents or an injected delay. [The analysis](read-pauses.md) has the changes.

| Build, set | Stolen | Verdict | Refused: bystanders; all | Bystanders' p99 from 2 s after the surge, ms |
|---|--:|---|---|---|
| Earlier, A | 2.9 | `pass` | 35,496; 402,708 | 1,036 to 2,073 for 3 s |
| First version, A | 1.7 | `pass` | 0; 0 | 28 to 77 |
| First version at 1.2 of the rates, A | 1.9 | `inconclusive`: the generator lagged by 3.2 s | 9,138; 466,000 | Up to 2,228 for 4 s |
| Final version, B | 2.5 | `inconclusive`: the generator lagged by 5.1 s | 680; 346,000 | 245 to 2,474 |

In the last run the journeys' p99 was already 700 to 2,100 ms before the surge, so that set could not carry the steady load.
A mix of long journeys, refunds and 8,000 exact reads a second refused nothing on set A, through a surge and the loss of a server.

## What stands in the way

- **A p99 of 250 ms during a growth** needs servers without steal time. It held on set A, whose one slow server had lost its leaders. On set B several were slow in turn, so leaders had nowhere to go.
- **No `overloaded` after a power loss.** At most one in 300 of that outage's refusals remains. *Inferred:* a new leader has no earlier rate to compare its first queue with.
