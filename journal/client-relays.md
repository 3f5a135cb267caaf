# Clients that send through relays

## Problem

A busy client exchanged a packet with each of 48 leaders in every iteration, and the delay of a real network grows with its packet rate. A host has 4 to 16 of those leaders, and already has a relay.

## Options

| Option | Price |
|---|---|
| The relay is the client's only connection to the host | The relay must carry the role and its revocation. Its failure disconnects the client from every leader, and makes their commits unknown. |
| The client sends everything to one relay, which forwards it to the other hosts | One more hop each way, about 8 ms on our network. Not built. |
| **The relay is a second path of the client's own connection to each node** | Sequence numbers and retained segments at both ends |

The node offers its relay and a random key on the connection, which keeps the role. A relay's failure is invisible above the transport: the unacknowledged segments are repeated on the connection after 300 ms,
or at once if the relay disconnects. The receiver drops duplicates, because a refusal means "no effect" only if no second copy of the request exists.

Only commits and bounds reads take that path, since they may be reordered. A client uses it only if a flush merges frames, so a light client and one that waits in a lock queue pay nothing.
A client on the node's own machine never does: a Unix socket costs less than the relay's wait. The client's loops divide the shards by host, so that each loop reaches few relays.

## Results

Windows of 2 s within one run, as in [pacing](pacing.md), p50/p99 in ms:

| | Direct | Through relays |
|---|---|---|
| 12 servers with much steal time, 400,000/s, four generators | 33-39/71-80 | 30-35/82-85 |
| 3 servers, 70,000/s, two runs | 27.4/43, 27.4/49 | 26.4/54, 25.5/41 |

The p99 of those windows is mostly noise. The median fell by 3 to 6 ms on 12 servers.

## Defects that a review found

- A reset of all connections to a host can report the relay's first. The segments were then repeated on the node's *next* connection, whose receiver knew nothing of them. A commit could thus arrive twice under one request ID,
  and a refusal of the second copy was reported as "no effect" although the first had committed. A path now names its connection, and repeats only on that one.
- A probe through the relay could overtake segments that were being repeated on a slow connection. It was marked as the oldest, so the receiver dropped them as duplicates, and the session sent them again only after 3 s.
  Only a frame on the connection may now skip sequence numbers.
- A node probed a suspended relay only while it sent to other shards, and offered a relay only after a direct request. A client with only bounds reads thus stayed on the substitute, or on direct links, for good.

The fault tests missed these, because each fails the relay alone, for good, and keeps the connection fast. One now breaks random subsets of all connections.

## What it does not help

64 client processes at 100,000/s in all send two or three requests in an iteration, rarely to one host. On 12 servers with much steal time they had a p50 of 37 to 49 ms and a p99 of 72 to 93 ms, against 28 and 52 ms for one process.
Each request and answer is then a packet. The single relay above would cut those to a third, and we estimated that its extra hops would cost as much as that gains. Many small clients should use a gateway.
