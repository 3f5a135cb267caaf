# Forwarding around a failed link

## Problem

A gateway that reached both followers of a shard, but not its leader, committed nothing there for as long as the fault lasted, and each call waited for its whole timeout.
No leader can see that clients miss it. Between two leaders, a failed link cost a change of leadership, which helps only if one replica reaches everybody.

## Options

| | For | Against |
|---|---|---|
| Clients report a silent leader, which then hands over | No extra hop | One client with a bad link, or a read token, moves a shard for all. Two clients with different bad links move it back and forth. |
| Requests go through the leader's relay | Exists | The relay is on the leader's host, which is what the client cannot reach. |
| A follower runs the request in a session of its own, as for the API | No new message | Two layers of retries, so the client no longer knows which copies may have had an effect. Advisory locks and feeds are tied to a connection. |
| **A follower passes on single messages, in envelopes** (chosen) | One mechanism for clients and coordinators, below every kind of call. Nothing is retained, so nothing is duplicated. | An extra hop, and a second kind of client address. |

Only the last was built.

## Rules

- **Only probes select a path,** and a probe is answered over the path that it took. Other traffic proves nothing under a one-way partition.
- **A stalled leader must cause no switch,** because a switch makes the sender repeat its requests. After a stall a node answers all probes at once, and the follower's connection is often read first.
  So a forwarder must answer a round that was sent 50 ms after its first answer.
- **A narrow link must cause none either.** A probe on another connection passes a large upload, and the repeated upload would then share the same link. A large message therefore explains a silence at 256 KiB/s, [while its connection makes progress](bugs/large-message-delayed-forwarding.md).
- **A node replies through its peer's forwarder** for 500 ms. Those replies request no such path themselves, or the two ends would never return to the direct link.
- **A forwarder names a client by a random connection ID.** Its addresses repeat after a restart, and a late response would reach another client, whose request may have the same ID.
- **Envelopes of clients never use relays,** which can duplicate. A refusal covers one copy of a commit only.

## What the scenarios found

I expected the client to repeat its lost requests after a switch, because a gap in its probes' IDs causes that. But the first message over the new path was a commit's response, which ended the probing.
30 of 600 commits ended `unknown` at a timeout of 1 s. The same happened after any short partition, so such a response now causes one more probe.

The probes also moved the random draws of the scenario with a jump of the round-trip time, which then failed. It failed for three of eight seeds without them too. A vote that answered the first copy of a resent
prepare looked like a delay of 600 ms, the vote limit took that for its base, and the true 1,200 ms for queueing. It then fell from 120 to 12. Without such samples, the last refusal is at most 11.5 s after the jump on all eight seeds, instead of 23.5 s.

## Under a peak

At 4,000 commits a second for each of 12 simulated shards, these faults caused no refusal: a client cut off from one zone in either direction, or from two; two zones cut off from each other, also one way;
a link that fails for 300 of each 600 ms; and the loss of the forwarders' zone. The slowest purchase took 350 to 550 ms at each switch. A client's link that is only slow is kept, whatever its delay.
